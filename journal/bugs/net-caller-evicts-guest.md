# A caller that did not read could cost a relayed peer all its circuits

**Status:** fixed

**How it showed.** By reading the fix for [N3](n3-k5-unread-memory.md), and then in a test of one session.

**Cause.** What a relayed peer answers waits at its relay, in the peer's own connection, until the caller takes it. So 255 circuits that are not read
put over 64 MiB on that peer's address and almost nothing on the caller's. With four such peers the budget was full, and the relay dropped the honest
connections.

**Fix.** A connection that must make way first resets only its streams with more than 16 KiB unread, and is counted again. It ends only if it has no
such stream. A stream that was reset gives no later bytes.

**Test.** `a_session_that_must_make_way_loses_only_the_streams_that_nobody_reads` in `crates/net/src/transport/yamux/session/tests.rs`.

**Attacked.** Only by reading. Circuits that keep under 16 KiB unread are not shed, and put at most 8 MiB on their guest. To make that the largest share of a full budget takes over 30 addresses that each hold less.
The guest then loses its connection, and dials again. That was not run.

**Cost.** An honest circuit that has a backlog at that moment is reset too, as it was before.
