# A stranger's false address kept a peer from replacing a silent connection

**Status:** fixed

**How it showed.** Found by attacking [the dial beside a silent connection](net-a-client-s-router-is-renumbered.md). With a false address named for the node just after the cut, the connection stayed for 8.3 s, as before that fix.

**Cause.** The dial went to whichever address had been named last, and any client can make a peer name one, as a source in a spec.

**Fix.** The address that the node gave in its own hello is dialed too, if it is another. A peer behind a router gives none, so a connection to such a peer can still be made to wait for its time-out.
A client is not exposed: nobody else names its addresses.

**Test.** `a_false_address_that_was_named_last_does_not_keep_a_silent_connection_in_use` in `crates/net/src/node/tests/silent.rs`.

**Attacked.** Independently, with a new lie every 20 ms: closed ports, false relays, and text that is no address. The connection was replaced before its time-out each time
(`nor_do_ever_new_ones_of_any_kind`). Both tests fail without the fix. A peer behind a router was not tried.

**Cost.** A second dial where the two addresses differ. It counts against the silent node's own address.
