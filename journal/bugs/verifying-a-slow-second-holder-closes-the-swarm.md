# A very slow volunteer closes a swarm that worked

**Status:** open (waits)

**Found by** an independent test of the core.

**How it showed.** A second holder joined that needed 13 s for a token. The idle swarm refused a short request as `busy` after 28 s, and gave the next a token every 13 s.

**Cause.** A holder counts as a witness whatever its speed.

**Tried.** A fallback on slowness is ruled out as [one on refusal](verifying-a-stranger-that-refuses-closes-the-swarm.md) is: a liar could keep the honest holder busy.
The speed that a holder itself signs looked safer, but it is fitted to strangers' batches (`health/speed.rs`). In a model of that fit, five prefills whose rows cost 4 or 16 times the forecast raised the signed time of a step
2.1 or 4.4 times. So a liar could sway that too, and it was not built. Left to try: a peer times itself before it serves anybody, and stays out of blocks that have a far faster holder.

**Test.** `a_volunteer_that_joins_a_sole_holder_and_is_far_too_slow_closes_nothing` in `crates/protocol/tests/strangers/public_stalls.rs`, expected to fail.

**Cost.** None.

**Known issue.** A verified answer goes at the pace of a block's only second holder, and a very slow one gets requests refused as `busy`. `--no-verify` gets past it.
