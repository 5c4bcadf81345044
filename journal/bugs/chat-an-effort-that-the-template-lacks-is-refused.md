# Claude Code's default effort was refused with Qwen3.8's template

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** That template raises an error for any effort but `low`, `medium` and `xhigh`. A request with `high` got 400 in every API.

**Cause.** The caller's word went to the template as it was.

**Fix.** The template is tried on a conversation of one message, with each effort in the order of nearness, and gets the first that it takes. Of two that are as near the
greater comes first, since `high` is the most that many callers can name.

**Test.** `test_a_template_that_refuses_an_effort_gets_the_nearest_that_it_takes` in `tests/test_fields.py`.

**Cost.** One more small rendering, where a request names an effort and its template reads one.
