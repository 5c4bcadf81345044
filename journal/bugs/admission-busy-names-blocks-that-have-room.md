# `busy` can name blocks that have room

**Status:** open (notices)

**Found by** the audit, in `comeback`. It also once saw `capacity` beside ample room in `streams:1412`, and `busy` in `taps`, both on machines that were short of CPU. Those two were not reproduced.

**How it showed.** In the test's world only blocks 3..5 are short of room. Of 714 refusals on three seeds, 30 named only other blocks.

**Cause.** In the case that was traced, the holders of 3..5 had said eight times that they were full. Those of 5..8 had sent the request away as `Backlogged`, as they do while a session starves.
A refusal names whatever its last plan lacked (`lack` in `protocol/src/client/pipeline/replan.rs`), and the rests of the full holders had just ended.

**Tried.** Nothing yet. It could name the blocks that were most often called full.

**Test.** `a_refusal_names_the_blocks_that_lack_room` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Known issue.** While sessions starve, `busy` sometimes names other blocks than those that are full. `relay status` shows which those are. Machines that are short of CPU can also say `busy` or `capacity` beside free KV cache.
