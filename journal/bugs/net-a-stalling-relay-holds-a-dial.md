# A false relay that never answered could keep a peer from dialing a node for good

**Status:** fixed

**How it showed.** Found by attacking [the fix for false relays](net-a-late-true-address-waits-for-relays.md). A stranger named a relay of its own for some node. That greeted and sent messages, but no heartbeat. An honest
message with the true address came 3 s later, and had not been delivered after 30 s.

**Cause.** A circuit is asked for at the relay's first heartbeat, and any frame counted as a sign of life. So the attempt never ended, and an address that is named late waited for its end.

**Fix.** Until a relay has sent a heartbeat, only its hello counts, so the connection ends within seconds. And a late address is put off only for a dial that goes straight to a socket, which always ends.

**Test.** `a_relay_that_stalls_keeps_no_peer_from_dialing_the_true_address` and `nor_does_it_keep_messages_waiting_for_ever` in `crates/net/src/node/tests/strangers.rs`.

**Attacked.** Independently, with a false relay that does send heartbeats, and opens no circuit. The true address was dialed, and the waiting messages were given up.

**Cost.** None.
