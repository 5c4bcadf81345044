# An answer that a new holder has contradicted ends normally

**Status:** open (answers)

**Found by** an independent test of the mended verifier, on real processes.

**How it showed.** A faulty sole holder paused, and an honest successor contradicted its tokens. The answer went back to the faulty holder, and ended normally with wrong tokens. It used to end with an error.

**Cause.** Since [an heir gives its hop back](verifying-a-faulty-heir-keeps-its-hop.md), the first holder is believed. A client cannot tell which of the two is faulty.

**Tried.** 994506a7 takes that rule out, but left two lines of it in `enlist`, did not compile, and was reverted.

**Test.** `no_answer_ends_normally_after_a_contradiction_that_nothing_has_settled` in `crates/protocol/tests/strangers/successors.rs`, expected to fail.

**Known issue.** A faulty sole holder's wrong tokens can end normally although an honest holder has contradicted them. The answer names those blocks as unverified. `--verify` prevents it.
