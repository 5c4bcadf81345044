# gpt-oss was shown a result under another tool's name

**Status:** fixed

**Found by** an independent test of the clients.

**How it showed.** After two messages with a call each, both results were shown as the second tool's.

**Cause.** Its template names a result after the latest call, and we paired calls with results only within one message.

**Fix.** For harmony, the assistant's messages that follow a call are joined to it first.

**Test.** `test_harmony_names_each_result_after_its_own_call_though_the_calls_came_in_two_messages` in `tests/test_prompts.py`.

**Cost.** None.
