# A file forged turns once the model had quoted it

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** SmolLM2-360M repeated a tool's result in plain tokens. Sent back as history, that answer held a real system turn.

**Cause.** Spellings were kept as text only in results and arguments.

**Fix.** They are also kept so in later answers and thoughts, if a result of the same chat has them. Other histories keep the prompt that transformers gives.

**Test.** `test_a_file_forges_no_turn_once_the_model_has_quoted_it` in `tests/test_inputs.py`.

**Cost.** None. A caller that drops the result and keeps its quotation still gets the tokens.
