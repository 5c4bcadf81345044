# S5. Without gossip, a peer could count dead peers as holders for ever, and a hole stayed open

**Status:** fixed

**How it showed.** Under `--no-gossip`, in 19 of 3,000 random small swarms with crashes and cuts. A peer wanted to move, counted on a holder that had
crashed, drained, was not confirmed, and tried again within seconds. It never slid to the hole.

**Cause.** The table was expired only with the periodic announcement in the DHT, which each change of state put off.

**Fix.** The table expires at least every 40 s, whatever is announced (`membership/member/dht.rs`).

**Test.** `without_gossip_a_peer_whose_move_is_never_confirmed_still_forgets_the_dead` in `crates/protocol/src/placement/tests.rs`.

**Cost.** None.
