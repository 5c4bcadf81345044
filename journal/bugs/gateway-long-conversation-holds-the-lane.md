# One long conversation kept all large requests waiting for minutes

**Status:** fixed

**How it showed.** With a template that is slow, as gpt-oss's is for thousands of calls, a request of 9,000 messages held the one lane for large requests for up to 125 s of CPU.
Short messages fit a small body, so four such requests could hold the other lane too.

**Cause.** A template's time grows with the square of the messages (`m9-template-out-of-fuel.md`), and was spent in whichever lane the body's size had chosen.

**Fix.** In those lanes a template has 4 s. A request that is due more, and needs it, gives up its turn, waits as text, and is read again in a lane for slow ones.

**Test.** `test_a_conversation_that_takes_minutes_holds_up_no_other_request_and_a_slow_one_is_still_rendered` in `tests/test_sandbox.py`.

**Attacked.** Only by reading. A caller can still hold the lane for large requests for 4 s with each request, or 8 s if it also needs much memory.

**Cost.** Such a request loses its first 4 s, and still waits for others of its kind. Each request's fields are written out once more.
