# A long integer in a tool's schema is shown to the model rounded

**Status:** open (answers)

**How it showed.** Found while fixing G4. A tool whose parameter has `"default": 94001118992231974228490` is listed in the prompt with `9.400111899223197e+22`.

**Cause.** A request's tools and `chat_template_kwargs` are read as `serde_json::Value`, which makes a float of an integer beyond 64 bits.

**Tried.** Nothing yet; G4's fix covers only a call's arguments. The same way is open here: `quote_arguments` could keep each schema's text beside its value,
and the template could be given that. Refusing would not do, since generated schemas often have such a number as a harmless `maximum`.

**Test.** `test_a_long_integer_in_a_tools_schema_is_shown_as_it_was_given` in `tests/test_sandbox.py`, which is expected to fail.

**Cost.** None.

**Known issue.** An integer of 20 digits or more in a tool's schema is shown to the model rounded, and the model may copy it so. Give such values as strings.
A `strict` tool that has one in an `enum`, a `const` or a bound is refused.
