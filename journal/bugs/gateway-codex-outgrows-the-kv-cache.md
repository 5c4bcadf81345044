# Codex was stuck for good once it outgrew the swarm's KV cache

**Status:** fixed

**Found by** a check of what other projects' users report.

**How it showed.** A swarm had 19,723 positions, of a context of 131,072. Codex's sixth turn failed, and so did every later one. Told of the limit, it shortened its conversation in time.

**Cause.** The gateway published only the model's context.

**Fix.** `/v1/models` has what the swarm can hold as `max_model_len`, as vLLM does, and `/api/show` as `num_ctx`. `examples/codex.sh` passes it on.

**Test.** `tests/test_usable_context.py`, which does not run Codex itself.

**Cost.** None. The number is that of the last survey, and does not allow for a sole holder whose blocks alternate with verified ones.
