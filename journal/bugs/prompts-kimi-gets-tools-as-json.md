# Kimi K2.5 was shown its tools as JSON

**Status:** fixed

**Found by** a review of the documented limits.

**How it showed.** Other engines give this model's template its tools as TypeScript, in the variable `tools_ts_str`. Without that, the template lists them as JSON.

**Cause.** The TypeScript is made by Python code beside the checkpoint, which also sorts the tools' keys. We run no such code.

**Fix.** `chat/typescript.rs` writes it, for any template that names that variable. It was held to Moonshot's encoder, as PaddleFormers ships it, on drawn schemas. Where that encoder gives up, so do we, and the template gets sorted JSON. We also give up at a reference to `$defs` that are not at the top. The model itself has not been run.

The same review named vocabularies that had never been checked. Qwen3.5's own, of 248,044 tokens, now has been: `scripts/check-tokenizers.py` finds the ids of tiktoken. Those of GLM, Kimi and MiniMax could not be fetched.

**Test.** `test_kimi_is_given_its_tools_as_typescript` and the next test in `tests/test_prompts.py`.

**Cost.** As with Moonshot's code, the model is not shown keywords such as `format`. They are still enforced.
