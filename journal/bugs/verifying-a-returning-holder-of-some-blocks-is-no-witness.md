# A second holder of some of a hop's blocks is not the witness again after its restart

**Status:** open (answers)

**Found by** an independent test of verified sessions, on real processes.

**How it showed.** One peer holds all blocks, and another half of them. That one restarts under a long answer, and is still idle 30 s after its return. A fault in one of its blocks on the other peer then gave 236 tokens from the first wrong one.
The blocks had been named as unverified, but a `witness` event named the hop's own peer. A second holder of all blocks is the witness again within seconds.

**Cause.** Once the peer is alone in all blocks, `SoleHolders` joins them into one span, and the session moves to one hop. The rest is by reading: `has_witness_again` in `protocol/src/client/verify/audit/unverified.rs` needs other holders for all of a hop's blocks, and nothing cuts the hop again.

**Tried.** The prototype for [sessions in pieces](verifying-an-answer-hangs-beside-a-holder-of-all-blocks.md) keeps a session's cuts for holders that return.

**Test.** `test_a_second_holder_of_half_the_blocks_confirms_them_again_after_its_restart` in `tests/test_known_pieces.py`, expected to fail.

**Known issue.** If a second holder of only some of a hop's blocks restarts, answers under way can stay unverified to their end.
