# S12. One advert took two thirds of a peer's room

**Status:** fixed

**How it showed.** An invented holder with twice the KV cache of all the others made each keep 67% in reserve for its loss. A peer took 5 sessions
instead of 15. Five that said they were full did nearly the same, through the reserve for replays.

**Cause.** The reserve was worked out from adverts alone.

**Fix.** A reserve of over a quarter holds only as far as the holders that have passed a [challenge](s10-posers-move-the-last-holder.md) call for it. A peer
whose table calls for more challenges the largest (`Reserve` in `server/reserve.rs`). An earlier fix only pinged large holders, which any poser could answer.
A stranger who has a block is [another matter](s12b-holders-boast-of-their-cache.md).

**Test.** `one_advert_does_not_take_two_thirds_of_a_peer_s_room` and `only_holders_that_compute_make_a_peer_keep_over_a_quarter_of_its_room` in
`crates/protocol/tests/strangers/false_adverts.rs`.

**Attacked.** Only by reading. Eight posers with larger caches would take all the turns for challenges, and so hold an honest reserve to a quarter. One advert of a huge cache
could lower it further already.

**Cost.** Where a block has few holders, each computes two positions once for each of the others. A new holder counts in full 2.5 s later than it did,
and one of an older build never.
