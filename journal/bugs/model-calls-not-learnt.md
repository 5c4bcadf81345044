# A call in GLM-4.7's format was not returned as a call

**Status:** fixed

**How it showed.** GLM-4.7 leaves out the line breaks of GLM-4.6's calls. Its template's list of tools was replaced with ours, and its calls were not read.

**Cause.** The probe wanted some text between a name and its arguments, to know where the name ends. And any model whose format was not learnt could still write its own
calls, which came back as text.

**Fix.** A name may end at the next tag. Where a format cannot be learnt, the probe still takes the tag or fence that its calls begin with. That then opens a call as
`<tool_call>` does, and the grammar leads the model through the rest.

**Test.** `crates/chat/src/grammar/tests/call_formats.rs`.

A format with no marker at all, such as `[f(a=1)]`, has [an entry of its own](grammar-pythonic-call-comes-back-as-text.md).
