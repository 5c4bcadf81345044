# What a tool said in two places, and a result's `tool_name`, were dropped in silence

**Status:** fixed

**How it showed.** Each key that any object knows was put into every object of four APIs' requests. A chat's `tool_name` changed nothing and was not named. Nor was a tool's second
`description` or schema, or `tools` inside a function.

**Cause.** All forms of a tool [still had one list of keys](gateway-keys-of-another-api.md), and only Ollama's reader took `tool_name`.

**Fix.** Every chat's message reads `tool_name`. A tool's key that another overrules is named in `Ignored-Fields`, and an `input_schema` that differs from its `parameters` is refused.

**Test.** `test_what_a_tool_says_twice_is_named_or_refused` and `test_a_result_s_tool_name_is_read_in_a_chat_too` in `tests/test_fields.py`.

**Attacked.** The readers of the four APIs were compared with the lists of known keys. [Seven keys still passed unnamed](gateway-keys-that-a-neighbour-reads.md).

**Cost.** A chat with `tool_name` has another prompt under a template that writes names.
