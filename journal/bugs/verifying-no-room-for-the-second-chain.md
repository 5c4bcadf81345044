# With unequal holders, no room was kept for the second chain

**Status:** fixed

**Found by** an independent test of swarms at their defaults.

**How it showed.** KV caches of 8,192, 8,192 and 2,048 positions let four answers in, and a large holder was killed. Two answers waited under `capacity` for all of the 35 s watched.

**Cause.** `server/reserve.rs` counts the holders' room as one pool. A verified session needs its two places on different peers. And where one of two holders had over twice the other's KV cache,
the smaller kept too little to hold both chains.

**Fix.** The last bit of a rank says whether its session is verified, which its window had already given away. A block's holders share out as many places for those as fit without the two largest
(`server/second_chain.rs`). The smaller of two holders gives them at most half. Only proven holders can lower the count, and sessions with one chain do not count against it.

**Tried.** A field of its own in the demand. Its one byte changed every simulated history, so that the fix's effects could not be told from chance.

**Attacked.** Independently. At first one answer that fitted no smaller holder counted against all later ones, and so closed the swarm. It no longer counts, as
`a_verified_answer_that_fits_no_small_holder_takes_no_place_from_short_ones` in `server/admission.rs` shows. No answer starved in 13 swarms of two or three holders, but one did in 5 of 9
with several small holders. That was [another bug](verifying-both-chains-on-small-holders.md).

**Test.** `verified_answers_that_unequal_holders_let_in_outlive_the_loss_of_a_large_one` in `crates/lab/tests/simulation/public_repairs.rs`, and those in `server/second_chain.rs`.

**Cost.** That swarm takes two such answers where it took four, so a small third holder lowers what two large ones take. To bound that, smaller holders with under an eighth
of the second largest's KV cache do not count, and [no room is kept](admission-no-place-on-the-holders-that-are-left.md) for them.
