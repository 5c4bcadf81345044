# `relay reference` picked tokens from a NaN, for `hashed:N` with a bias

**Status:** fixed

**Found by** an independent test of sessions under load.

**How it showed.** With steering that gave a NaN, and a `logit_bias`, the reference answered where the swarm rightly failed.

**Cause.** With a bias or a penalty only the logits are checked, and that model made finite ones of any bits.

**Fix.** Its logits are NaN unless the activation is finite. That also covers grammars and scores.

**Test.** `the_hashed_model_picks_no_token_from_a_nan_whatever_the_settings` in `crates/model/tests/sampling.rs`.

**Cost.** None.
