# S12. One advert took two thirds of a peer's room

**Status:** fixed

**How it showed.** An invented holder with twice the KV cache of all the others made each keep 67% in reserve for its loss. A peer took 5 sessions
instead of 15.

**Cause.** The reserve was worked out from adverts alone.

**Fix.** A holder with over a quarter of a block's KV cache counts only once the peer has heard from it, and is probed until then (`unproven` in
`server/reserve.rs`). A stranger that answers is [another matter](peer-a-poser-raises-reserves.md).

**Test.** `one_advert_does_not_take_two_thirds_of_a_peer_s_room` in `crates/protocol/tests/strangers/false_adverts.rs`.

**Cost.** One ping for each large fellow holder, which counts towards the reserve about 5 s later.
