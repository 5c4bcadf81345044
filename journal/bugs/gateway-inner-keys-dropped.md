# Unknown keys inside messages and tools were dropped in silence

**Status:** fixed

**How it showed.** Found by attacking G10f. A message with `text` or `parts` in place of `content` was an empty one, and `toolCalls` no calls. A tool with
`input_schema`, or with `parameters` beside `function`, took no arguments. `"strict": "true"` was false. Anthropic's API dropped `tool_calls` and `input_examples`.

**Cause.** Only ten keys of a message were refused, and nothing looked at the rest, or at parts, calls and tools.

**Fix.** All are walked. An unknown key is named in `Ignored-Fields`. It is refused if it is media, another spelling of a key that is missing, or another
format's name for the content, arguments or schema that is missing. `description` and `strict` must have their types, and count beside `function` too.

**Test.** `test_what_is_not_obeyed_is_refused_by_name` and `test_unknown_keys_inside_messages_and_tools_are_named` in `tests/test_fields.py`.

**Attacked.** Keys that belong to another API's objects passed unnamed, and emptied results and calls: see `gateway-keys-of-another-api.md`.

**Cost.** None.
