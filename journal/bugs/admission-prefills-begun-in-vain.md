# A prompt can be refused at 28 s with most of its prefill done

**Status:** open (admission)

**How it showed.** [P7's fix](p7-k15-w6-late-first-tokens.md) brought it. Of the fuzzer's seeds `0..10000`, 15 now fail with `needless_refusal`, where one did.
Nearly all have prompts that are forecast at 4 to 10 s, on peers or links that several such prompts share. Some were 85% done.

**Cause.** The queue that peers quote, and the forecast, leave out much of what such a prompt then meets: later prompts that take turns with it, and
thin links. So it is let in with no chance of a token in 30 s. It used to get its token late, which broke promise 7, and which the fuzzer excuses in a slow world.

**Tried.** Only traced. P7's fix stays, as the old bug was worse: requests waited for up to 170 s, with neither a token nor a refusal. Left to try: have the
quote count the prefills that will share a batch with the newcomer, so that it is refused before it has a chain.

**Test.** `a_prompt_that_cannot_be_in_time_is_refused_before_it_is_begun` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a slow and busy swarm, a request can be refused as `busy` after 28 s, although its prompt was nearly done.
