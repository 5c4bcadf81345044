# Markup that a model only quoted was read as markup

**Status:** fixed

**Found by** an independent test of the APIs, with real templates and a scripted model.

**How it showed.** gpt-oss's answer ended where it quoted `<|start|>`, with `stop`. Qwen3's quotation of a `<tool_call>` came back as a call, and one of `</think>` made the rest of its thoughts the answer.

**Cause.** The grammar and the reader saw only bytes. A model is shown such spellings in a tool's result as plain tokens, and copies them so.

**Fix.** In the grammar, each marker that has a token of its own gets a flag before it, in the rules and in that token alike. The reader puts a wedge into a marker that spans tokens, and takes it out of what it gives out.

**Test.** `crates/chat/src/grammar/tests/quotations.rs`.

**Attacked.** Independently. The flag counted as a letter of a bounded string, and `tool_choice: "none"` forbade a quoted marker. Both are mended.

**Cost.** A model that spells a marker out although it has a token for it makes no call. Markers with no token, such as Gemma's `<tool_call>`, still cannot be quoted.
