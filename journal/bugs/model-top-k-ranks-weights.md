# `top_k` kept the lowest ids at a very high temperature

**Status:** fixed

**How it showed.** At a temperature of 1e30, `top_k` did not keep the likeliest tokens.

**Cause.** Tokens were ranked by their weights, which such a temperature rounds to one value.

**Fix.** They are ranked by their logits, as in transformers.

**Test.** `top_k_keeps_the_likeliest_at_any_temperature` in `crates/model/tests/sampling.rs`.

**Attacked.** `top_k: 1` and a tiny `top_p` gave the greedy tokens at temperatures from 1e-38 to 3e38.

**Cost.** A pick can differ from an earlier build's where two different logits had one weight at the edge of `top_k` or `top_p`.
