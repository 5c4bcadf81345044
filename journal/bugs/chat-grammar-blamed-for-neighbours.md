# A small grammar was refused for what its neighbours took

**Status:** fixed

**How it showed.** An answer ended with "it takes too much time or memory to follow; simplify it" once its process had ended three times during its steps, whoever had filled or killed it.

**Cause.** Each ending counted against the request whose step happened to be running, for as long as it lived.

**Fix.** Each request is charged with what its own calls add to the process. An ending is not counted if that was at most 75 MB, and the step then succeeds in the next process.

**Test.** `test_a_modest_answer_outlives_any_number_of_sandboxes_that_end_during_its_steps` in `tests/test_sandbox.py`.

**Attacked.** Five modest streams beside one and then six exploding patterns were never refused, and had the reference's tokens. They were held up: see `chat-grammar-holds-up-neighbours.md`.

**Cost.** Modest requests that together overfill a process are replayed again and again, and so slow down, where some of them used to fail.
