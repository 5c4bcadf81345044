# A long integer in a tool's schema was shown to the model rounded

**Status:** fixed

**How it showed.** Found while fixing G4. A tool whose parameter has `"default": 94001118992231974228490` was listed in the prompt with `9.400111899223197e+22`.
So was such a number in `chat_template_kwargs`, and in a call that came to `/v1/responses` with an object for its arguments.

**Cause.** Those parts of a request were read as `serde_json::Value`, which makes a float of an integer beyond 64 bits.

**Fix.** Before a request is parsed, `keep_numbers` gives each such object its own text as one more field, if a number in it would be rounded. The template gets its values from that text.
Refusing would not do, since generated schemas often have such a number as a harmless `maximum`. A `strict` tool that has one in an `enum`, a `const` or a bound is still refused.

**Test.** `test_a_long_integer_in_a_tools_schema_is_shown_as_it_was_given` and the two tests after it, in `tests/test_sandbox.py`.

**Attacked.** Forged copies of the kept text, up to 5,000 levels deep, changed no prompt, and 3,000 bodies of odd numbers, escapes and repeated keys got 200 or 400. One form of a call was
still rounded: see `chat-numbers-rounded-in-a-response-s-messages.md`.

**Cost.** Such a schema counts twice against the limit on a request's texts.
