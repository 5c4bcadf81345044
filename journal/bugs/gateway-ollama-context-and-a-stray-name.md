# Ollama's follow-ups lost their history, and a stray `name` chose the swarm

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** `/api/generate` returned no `context`, so a program that passed it on sent null, and was answered with no history. With `--also`, a body with `"name": 7` went to the first swarm whatever its `model`.

**Cause.** `context` was never written. And the choice of swarm read the body more strictly than the endpoints do, and fell back to the first.

**Fix.** `context` has the tokens of the prompt and the answer. A follow-up adds what the template writes after an answer, so that it equals the whole chat and reuses its KV cache. The choice of swarm reads `model` whatever stands beside it.

**Test.** `test_a_follow_up_by_ollama_s_context_has_the_prompt_of_the_whole_chat` and the next test in `tests/test_inputs.py`.

**Cost.** An answer of `/api/generate` is longer by its prompt's ids.
