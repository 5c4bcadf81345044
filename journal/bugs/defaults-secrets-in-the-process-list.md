# Any local user could read an invitation in the process list

**Status:** fixed

**How it showed.** After the printed `relay serve INVITATION`, `/proc/PID/cmdline` held the swarm's key for as long as the peer ran. So it did an `--api-key`, and a model's URL with
a password or a signature. `relay up` passed that URL to its peers as an argument even when its user had given it in `RELAY_MODEL`.

**Cause.** Arguments are public on Unix, and the variables were only advice.

**Fix.** The printed and documented commands use `RELAY_JOIN` and `RELAY_API_KEY`, `up` gives its peers `RELAY_MODEL`, and the service's file of variables is made for root alone.
A process that is given a secret as an argument executes itself again with that argument in a variable (`relay/src/arguments.rs`), so older commands work and leak for milliseconds.

Rejected: refusing such arguments breaks released commands; overwriting them in memory needs unsafe code for each system and has the same window; a file for the invitation
is readable by all under the usual umask.

**Test.** `crates/relay/tests/swarm/secrets.rs`, and `test_no_documented_command_has_a_secret_among_its_arguments` in `tests/test_readme.py`. The first version missed an
invitation with a line break in its first 22 letters.

**Cost.** One more `exec` for such a command. Nothing can clear the arguments of a `sudo` or `docker run` that wraps it.
