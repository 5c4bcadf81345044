# K4. One idle token at a second address let a stranger starve for ever

**Status:** fixed

**How it showed.** A stranger had one token computed for a second address, and only renewed that lease. It then said every 3 s that it starved for the whole
KV cache. An idle peer refused 20 of 20 newcomers.

**Cause.** Any active replica of another address counted as work that was in the claimant's way, even one that had stopped or whose lease had ended.

**Fix.** Others' replicas bear a claim out only if one of them runs, or if they hold an eighth of the KV cache (`has_others_at_work` in `server/intake.rs`).
Any other claim draws on the allowance of 10 s. A stranger that keeps its second session running [is still believed](k4-crying-starvation.md).

**Test.** `a_stranger_with_one_token_at_a_second_address_does_not_starve_for_ever` and
`sessions_that_have_stopped_bear_out_a_claim_to_starve_only_if_they_hold_much` in `crates/protocol/tests/strangers/claims.rs`.

**Attacked.** Only by reading, which found no cheaper way than those that are [still open](k4-crying-starvation.md).

**Cost.** A session that needs over seven eighths of a peer, and is kept out only by stalled ones, holds newcomers off for 10 s, and then again as soon as one runs.
