# A prompt whose peer slows down has neither a token nor a refusal in 30 s

**Status:** open (admission)

**Found by** an independent review of a changed test.

**How it showed.** A prompt of 6 s whose only peer becomes ten times slower has its first token after 58 s.

**Cause.** A prompt that advances steadily, and holds no running session up, is never refused. That is wanted, and it conflicts with the 30 s.

**Tried.** Such prompts used to be refused at 28 s, and so idle swarms refused long prompts again and again.

**Test.** `a_lone_prompt_of_six_seconds_that_is_held_up_has_a_token_or_a_refusal_in_thirty` in `crates/lab/tests/simulation/known_issues/admission.rs`. It is the earlier test, with its limit and its world.

**Known issue.** A prompt whose peers turn out far slower than they advertised may have its first token after more than 30 s, with no refusal. It shows its progress.
