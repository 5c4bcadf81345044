# One holder's word gets an honest one convicted

**Status:** fixed

**Found by** an independent test of the client's record of peers, on real processes.

**How it showed.** A faulty newcomer contradicted an honest sole holder's answer. The honest one was named a liar, and the next answer ran on the faulty one alone, and ended normally with wrong tokens.

**Cause.** A peer in question was convicted, when its answer ended, if any of its blocks had a known answer. One wrong weight leaves the other blocks agreed.

**Fix.** It takes two rivals and a known answer for each block, and the peer must be silent. One that answers is judged by its answers.

**Test.** `one_word_against_another_convicts_nobody_although_the_two_agree_on_some_blocks` in `crates/protocol/tests/strangers/successors.rs`.

**Cost.** None.
