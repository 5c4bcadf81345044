# A gateway that was short of processes could make another prompt

**Status:** fixed

**How it showed.** When a child could not be started for a moment, for lack of file descriptors, a conversation with calls got a prompt with `<tool_call>` tags in place of the model's own.

**Cause.** The probe that learns how a template writes calls took any failure to mean that it writes none. The next rendering then had its process, and succeeded.

**Fix.** Once a rendering has had no process, all later ones for that prompt fail too, and the request gets `busy`.

**Test.** `test_a_prompt_is_the_same_or_refused_when_processes_start_only_now_and_then` in `tests/test_sandbox.py`.

**Cost.** None.
