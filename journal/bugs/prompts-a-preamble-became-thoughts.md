# gpt-oss was shown what it had told the user as its private thoughts

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** The words before a call came back in the analysis channel.

**Cause.** Its template refuses a call with both thoughts and text, so we joined the two as thoughts.

**Fix.** They are joined by the markup of a commentary, as the model wrote them. A call that has text and no thoughts is left as transformers has it: the template tells callers that they may put the thoughts there.

**Test.** `thoughts_come_back_in_under_any_of_their_names` in `crates/chat/src/grammar/tests/mod.rs`, which had expected the joined text.

**Cost.** None.
