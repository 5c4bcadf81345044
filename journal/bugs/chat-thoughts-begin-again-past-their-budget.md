# gpt-oss could begin its thoughts again past their budget

**Status:** fixed

**Found by** a review of the grammars.

**How it showed.** With tools, a model that wanted to think on opened one empty message of thoughts after another, until `max_tokens`. No answer came.

**Cause.** The budget closes the thoughts and leaves the next header to the model, since that may be a call's.

**Fix.** Once the budget is spent, that header cannot name the channel of thoughts.

**Test.** `test_harmony_s_thoughts_do_not_begin_again_once_their_budget_is_spent` in `tests/test_thoughts.py`.

**Cost.** None.
