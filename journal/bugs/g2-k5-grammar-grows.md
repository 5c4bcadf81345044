# G2, K5. A schema that passed its trial took gigabytes while the gateway sampled

**Status:** fixed

**How it showed.** A pattern that adds 1,000 lexer states a token, and one whose fifth step builds 670 MB, each took a gateway to 3 GB with `n: 16`. A panic in any step would have aborted it.

**Cause.** Only the compilation was tried in a child. Every mask was computed in the gateway, uncharged, and the library looks at its fuel only after a step.

**Fix.** All of llguidance now runs in four child processes (`grammar/pool.rs`), which end at 300 MB. What they hold is only a cache: the gateway keeps each answer's grammar
and tokens, and replays them into a new process. A request fails once a process has ended three times during its own calls. It has 2 s of CPU in store for its steps, and each step adds 50 ms.

Limits on a pattern's size would have closed only these two ways in. A process for each request would need an index of the vocabulary for each.

**Test.** `test_a_pattern_that_explodes_in_mid_answer_fails_only_its_request` and `test_an_answer_goes_on_exactly_when_its_sandboxes_are_killed` in `tests/test_sandbox.py`.

**Attacked.** One and then six exploding patterns ran beside five constrained streams and a plain one. The plain one never waited, the others at most 3 s at a time, and all six were refused within 25 s.
But a request could be blamed for its neighbours: see `chat-grammar-blamed-for-neighbours.md`.

**Cost.** Two round trips through a pipe for each constrained token (about 0.3 ms in all), and up to four indexes of the vocabulary (70 MB each for DeepSeek's). With more than four such requests at once, some share a process,
and a hostile one holds its neighbours up: see `chat-grammar-holds-up-neighbours.md`.
