# N20c. Errors repeated an invitation

**Status:** fixed

**How it showed.** One case of N20. It was printed in full when given to `--join` in backticks, to `--swarm-key`, twice, or to `relay up`.

**Cause.** Only the invitation's own parser took care. Other errors, and clap's, quote what was typed.

**Fix.** Every error, warning and usage text has invitations blanked out, and also the pieces of one that a line break has cut in two.

**Test.** `no_error_repeats_an_invitation` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** A founder, a member and a client ran with `--log trace`. The key and the invitation were in no log, and in no file but the founder's `swarm.key`, which only she can read.

**Cost.** None.
