# `thinking.budget_tokens` was neither obeyed nor refused

**Status:** fixed

**How it showed.** Found by attacking G10. With a budget of 20, a model thought until `max_tokens`, and gave no answer.

**Cause.** Only the `type` of `thinking` was read. Anthropic's clients must send a budget, so it cannot be refused.

**Fix.** The sampler writes the end of the thoughts in time for them to fit, under a grammar too. `relay reference` does the same for `thinking_budget`.
Other keys of `thinking` are named in `Ignored-Fields`.

**Test.** `test_thoughts_end_at_their_budget_and_the_answer_follows` in `tests/test_thoughts.py`. gpt-oss's markup was tried by hand.

**Attacked.** 252 answers with budgets of 0 to 20, a closing tag of one token or of eight, and a schema, a forced call or neither. All thoughts ended. Under a grammar, 28 of 168 ran up to three
tokens over, as a letter of several bytes must be finished first.

**Cost.** With a budget under `max_tokens`, the gateway picks the tokens, which adds a network leg to each.
