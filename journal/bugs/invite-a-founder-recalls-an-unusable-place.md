# `--invite --data --model` went back to a `--listen` that no friend could call

**Status:** fixed

**Found by** an independent test of [an earlier fix](invite-a-founder-forgets-her-place.md).

**How it showed.** After a trial on loopback, the invitation named 127.0.0.1. After a change of address, the founder waited for the old one.

**Cause.** Any saved `--listen` went before an inviting founder's default.

**Fix.** One who names her model, or had no private swarm, goes back only to an address beyond loopback that the machine has.

**Test.** `a_founder_who_names_her_model_invites_nobody_to_loopback_or_to_a_lost_address` in `tests/test_comebacks.py`.

**Cost.** If that command starts before the network, it listens on all interfaces, as it did in 9d86995d.
