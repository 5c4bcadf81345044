# A template that was saved on Windows put carriage returns into every prompt

**Status:** fixed

**Found by** an independent comparison with transformers.

**How it showed.** With SmolLM2's template in CRLF, five of five chats had another prompt and another greedy answer.

**Cause.** Python's Jinja turns each line end of the source into a line feed, and minijinja does not.

**Fix.** The source's line ends are replaced as it is rendered. Where a model has a second template for tools, the last line end of each is dropped in any form.

**Test.** `test_a_template_may_have_any_line_ends` in `tests/test_prompts.py`.

**Cost.** A model that has two such templates gets a new identity. No other does.
