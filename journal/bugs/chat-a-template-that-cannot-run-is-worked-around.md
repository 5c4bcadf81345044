# A template that our Jinja could not run was worked around in silence

**Status:** fixed

**Found by** trying other projects' bug reports.

**How it showed.** Where a template called `rsplit`, `partition` or `removesuffix` on the system message, that message became the user's. Where it did so on a call, the model's format gave way to `<tool_call>`.

**Cause.** Every error counted as the template's objection to the conversation, so the next layout was tried. With the methods added, `rsplit` still did that: it cut off the mark at the message's end, by which we tell that a message is shown.

**Fix.** An unknown filter or test, an argument too many, and a method or function that Python has and we lack now end all renderings of that prompt, probes included, and it is refused by that name. A method that Python lacks too, such as `items` of a string, stays an objection, since the probes learn from those. `chat/methods.rs` has the usual methods, and strings have `%`. `title`, `indent` and `escape` write what Python does, and `groupby` and `pprint`, which did not, are refused. The system's and the user's messages have a mark at each end.

**Test.** `test_a_template_that_we_cannot_run_is_refused_by_name_and_not_worked_around` and the next test in `tests/test_family_prompts.py`, and `test_expressions_are_computed_as_in_python` in `tests/test_prompts.py`.

**Cost.** None.
