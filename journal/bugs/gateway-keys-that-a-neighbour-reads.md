# Some keys that only a neighbouring object reads passed without being named

**Status:** fixed

**How it showed.** [An earlier fix](gateway-what-a-tool-says-twice.md) left five: `tool_name` in Anthropic's messages, `data` beside its `thinking`, `function` in its tools, `function` within a function, and the
`namespace` of a response's result. So it was with `name` in Anthropic's messages and in such a result.

**Cause.** The list of known keys was shared by objects of which only one reads them.

**Fix.** Each is named in `Ignored-Fields`.

**Test.** `test_a_key_that_only_a_neighbouring_object_reads_is_named` in `tests/test_fields.py`.

**Attacked.** 25 known keys, each with eight forms of value, were put into every object of four APIs' requests, 7,800 in all. The seven are named. [Others still passed](gateway-known-keys-in-another-form.md).

**Cost.** None.
