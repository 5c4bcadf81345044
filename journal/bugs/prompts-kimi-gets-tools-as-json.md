# Kimi K2.5 is shown its tools as JSON

**Status:** open (answers)

**Found by** a review of the documented limits.

**How it showed.** It has not been run. Other engines give this model's template its tools as TypeScript, in the variable `tools_ts_str`. Without that, the template lists them as JSON.

**Cause.** The TypeScript is made by Python code beside the checkpoint, which also sorts the tools' keys. We run no such code.

**Tried.** No fix. That code and the template could not be fetched from the Hub, so a port could not be held to them. The JSON has every fact about a tool.

The same review named vocabularies that had never been checked. Qwen3.5's own, of 248,044 tokens, now has been: `scripts/check-tokenizers.py` finds the ids of tiktoken.
Those of GLM, Kimi and MiniMax could not be fetched, and GLM-5's template is unchecked too.

**Test.** `test_kimi_is_given_its_tools_as_typescript` in `tests/test_prompts.py`, expected to fail.

**Cost.** None.

**Known issue.** Kimi K2.5 is shown its tools as JSON, where its own code writes TypeScript, so it may choose its calls less well.
