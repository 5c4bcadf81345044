# A holder whose link comes and goes counts as away

**Status:** fixed

**Found by** the audit's world `two_holders`, on seeds 1 and 4.

**How it showed.** A holder was cut off for 2 s of every 3. Answers went on unverified, although it was never out of reach for 4 s. In one log a gateway had no answer for 7.9 s, in which the link was up for 1.3 s and for 0.9 s.

**Cause.** TCP tries again once a second at best, so the old connection and the dial beside it could both miss a spell in which the link was up. And a new connection was not used if the old one had just had any
packet, though the TCP of one side was still holding the questions or the answers back.

**Fix.** A dial that has had no answer tries two more sockets, a third of a second apart (`net/src/transport/staggered.rs`). A client keeps the old connection only if something has come in on it, and all that it sent is acknowledged.
With the first condition alone, one run of three still broke the promise: old rows came in while the questions were held back.

**Test.** `a_dial_gets_through_a_link_that_is_up_only_between_two_of_tcp_s_syns` in `crates/net/src/transport/tests.rs`, and
`a_client_asks_again_on_the_new_connection_if_the_old_one_acknowledges_again_and_has_brought_nothing` in `crates/net/src/node/tests/silent.rs`. `tests/test_audit_defaults.py` now holds both its worlds to promise 86.

**Cost.** Up to 32 more sockets in a process, and their SYNs. A link that is up for under a third of a second can still be missed. The simulator models neither change.
