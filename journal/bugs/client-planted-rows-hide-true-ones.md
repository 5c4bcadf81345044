# Rows planted in an honest hop made the client drop all that hop's outputs

**Status:** fixed

**How it showed.** A liar gave the last hop rows far ahead, and left. A verified session then got no token in 60 s.

**Cause.** The fix of [C11](c11-rows-beyond-the-session.md) dropped a whole message that ends too far ahead, with the awaited row in it.

**Fix.** The client checks the message, and keeps its rows as far as a ring may run ahead.

**Test.** `rows_that_an_honest_hop_has_been_given_far_ahead_do_not_hide_those_before_them` in `crates/protocol/tests/strangers/random_worlds.rs`.

**Cost.** None.
