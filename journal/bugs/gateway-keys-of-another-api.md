# A key that one API reads was dropped in silence by the others

**Status:** fixed

**How it showed.** A chat's `{"role": "tool", "output": "42"}` was an empty result, and so was a response's `function_call_output` with `content`, and Anthropic's `tool_result` with `text`.
A call with `arguments` beside its `function` had none. No header named any of them.

**Cause.** One list of known keys served all kinds of message, one all parts, and one a call and its function.

**Fix.** Each type of item and of part has its own list. Such a key is refused where the object would be empty without it, and is otherwise named in `Ignored-Fields`.

**Test.** `test_a_key_that_only_another_kind_of_object_has_is_not_dropped` and `test_such_a_key_is_named_where_the_object_lacks_nothing` in `tests/test_fields.py`.

**Attacked.** Eighteen keys were put into every object of four APIs, in 537 requests. No result or call was emptied in silence, but [some keys of tools, and `tool_name`, passed unnamed](gateway-what-a-tool-says-twice.md).

**Cost.** None.
