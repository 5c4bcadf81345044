# M9. gpt-oss refused an agent's conversation from its 669th call on

**Status:** fixed

**How it showed.** With 21,486 of 131,072 tokens used, the answer was "engine ran out of fuel", which no agent takes as a reason to shorten its conversation.

**Cause.** The template looks through all later messages at each call, and its fuel was fixed.

**Fix.** Fuel and CPU time grow with the square of the number of messages, up to 9,000, which is more than that context holds. A long conversation that still costs too much
gets `context_length_exceeded`.

**Test.** `test_a_long_agents_conversation_is_rendered_and_a_far_longer_one_is_called_too_long` in `tests/test_sandbox.py`.

**Attacked.** Whoever may use such a gateway could keep the lane for large requests busy for 125 s with each: see `gateway-long-conversation-holds-the-lane.md`.

**Cost.** With such a template, a conversation of thousands of messages takes seconds: 9 s for 2,000 calls and 24 s for 4,000, in the dev profile on a busy machine.
