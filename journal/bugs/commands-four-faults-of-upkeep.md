# `--help` showed a password, and three other faults of upkeep

**Status:** fixed

**Found by** an independent test of restarts and upgrades.

**How it showed.** `--help` printed `RELAY_MODEL` with its URL's password. `relay up` added no peer once its binary had been replaced. Keys from a pipe stopped working after 3 s. On a full disk a peer exited if `swarm.json` had to change.

**Cause.** In that order: clap shows variables' values unless told not to; `current_exe` names the deleted file; a pipe reads as empty the second time; and every failed write was fatal.

**Fix.** The values of `RELAY_MODEL`, `RELAY_DRAFT` and `RELAY_GATEWAY` are hidden. `up` starts `/proc/self/exe`. Only an ordinary keys file is followed. A `swarm.json` of the same swarm may stay, with a warning.

**Test.** `tests/test_upkeep.py`.

**Cost.** On Linux, `top` calls the peers of `relay up` `exe`. Their command lines are as before.
