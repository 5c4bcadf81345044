# A lost witness makes a sound hop replay its whole context

**Status:** open (waits)

**Found by** an independent test of verified sessions, on real processes.

**How it showed.** The route is one hop, 0..4, with the witnesses 0..1 and 1..4. The second dies. The answer pauses for 21 s at 1,850 tokens, while the hop's own peer computes 1..4 again from the start. The loss of a witness of the whole hop costs 4 s.

**Cause.** A hop gives receipts only for its whole span, and a receipt is exempt only if all its blocks are unverified. So `add_new_witnesses` in `protocol/src/client/pipeline/choices/second_way.rs` makes the hop's peer its own witness, in a new replica with no KV cache.

**Tried.** The prototype for [sessions in pieces](verifying-an-answer-hangs-beside-a-holder-of-all-blocks.md) mends it, by cutting hops from the start where a witness ends. The new replica could also be forked from the hop's KV cache.

**Test.** `test_a_sound_hop_goes_on_when_the_witness_of_some_of_its_blocks_is_lost` in `tests/test_known_pieces.py`, expected to fail.

**Known issue.** If some of a hop's blocks lose their only second holder, a verified answer pauses for as long as their prefill takes.
