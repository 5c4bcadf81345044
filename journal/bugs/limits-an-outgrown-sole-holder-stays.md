# An unverified answer waited for ever on a sole holder that it had outgrown

**Status:** fixed

**How it showed.** The fuzzer: seed 1349 with `--cache-ends --liars --where-possible --drafts`.

**Cause.** A small holder had stood in for a lost one. It gave way only if it failed or refused, and a holder that is too small is never asked.

**Fix.** With all blocks unverified, a sole holder that is too small gives way to the largest that answers.

**Test.** `an_unverified_answer_returns_to_its_sole_holder_once_it_has_outgrown_the_one_that_stood_in` in `crates/protocol/tests/strangers/cache_ends.rs`.

**Cost.** None. Beside verified blocks a sole holder still stays, and an answer that outgrows it ends with the error that names the limit.
