# An adapter in a model's folder was ignored

**Status:** fixed

**How it showed.** A folder with a base model and its LoRA adapter ran the base model, with no warning. transformers with PEFT adds the adapter.

**Cause.** `adapter_config.json` was never looked for.

**Fix.** A folder that has it and an adapter's weights is refused. The settings alone, which merging can leave behind, are let in.

**Test.** `an_adapter_beside_the_weights_is_refused` in `crates/model/tests/checkpoints/folders.rs`.

**Attacked.** Both of PEFT's names for the weights are refused. An index of shards or a `.pt` file beside the settings is let in; PEFT is not known to write either.

**Cost.** A folder with merged weights and their adapter is refused too, as nothing tells it from the other. One more request on the web.
