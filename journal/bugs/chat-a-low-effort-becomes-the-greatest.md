# With GLM-5.2 and 5.3, a low effort became the greatest

**Status:** fixed

**Found by** an independent test of the model families.

**How it showed.** `minimal`, `low` and `medium` gave GLM-5.2 `Reasoning Effort: Max`, while `high` gave `High`.

**Cause.** An effort counted as taken if the template raised no error. These templates take any word that they do not know for their default.

**Fix.** The template is also given a nonsense effort. One that gives the same text is not taken, unless only that text names it. A default that has no name, as DeepSeek V4's, counts as `medium`, or a low effort would become its `max`. A word that is no effort of any API is refused where it would fall back.

**Test.** `test_each_effort_gives_the_prompt_of_the_nearest_that_the_family_has` and the next test in `tests/test_family_prompts.py`.

**Cost.** One more rendering of a single question for a request with an effort, and eight more if the template lacks it.
