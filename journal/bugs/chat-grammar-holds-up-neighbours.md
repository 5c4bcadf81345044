# A hostile grammar held up its neighbours' tokens for seconds

**Status:** fixed

**How it showed.** Beside a pattern that explodes in mid-answer, other answers with a format waited up to 3 s for a token, and did so three times.

**Cause.** All four processes allowed a step 2 s and a compilation 5 s, and a request had three tries in the same one. A replay of any length also kept its process to itself.

**Fix.** In the four shared processes any call has 250 ms. A request that overruns that, or has filled the process, moves for good to a fifth, with the old limits.
Its neighbours move to a process that is ready, so that they need not wait for a new index of the vocabulary. Replays take turns with others' steps.
On two busy cores, the longest wait is now 0.3 s beside one such pattern, and 0.8 s beside six. 256 tools of eight parameters still compile in a shared process.

**Test.** `test_answers_go_on_exactly_while_a_neighbours_grammar_takes_seconds` in `tests/test_sandbox.py`.

**Attacked.** Eight callers sent 116 slow patterns without a pause, on two cores, beside six answers of 1,500 tokens with a format. All six were exact, and their longest pauses were 1.1 to 2.1 s.

**Cost.** One more process. An honest grammar that takes over 250 ms to compile ends a shared process once, and then has the hostile ones for neighbours.
