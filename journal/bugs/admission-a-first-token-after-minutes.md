# A first token can come after minutes, with no refusal

**Status:** open (admission)

**Found by** the fuzzer.

**How it showed.** Seed 610149 gave a first token after 108 s. Seeds 234, 3741 and 5545 are alike. Seed 630433 with `--drafts --liars --where-possible --patient` took 251 s under `capacity`, and was not traced.

**Cause.** In 610149 the prompt was long by itself, and had been begun when its blocks lost their last holder. Such a prompt is [seen through](a-hole-ends-a-long-prefill.md), as a running answer is.
It was told `no_holder` throughout, and had its token 1.6 s after a holder came.

**Tried.** It used to be refused at 28 s, which threw long prefills away just before their holes closed. At that time a client cannot know how long a hole will last.

**Test.** `a_long_prompt_that_meets_a_hole_is_served_or_refused_in_time` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail. Seed 610149 shows it in only 1 of 16 draws.

**Known issue.** A long prompt whose blocks lose their last holder after it has been begun is not refused. It waits for up to `--stall-timeout`, and is told why.
