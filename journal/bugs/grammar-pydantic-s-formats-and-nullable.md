# Pydantic's formats were refused, and `nullable` was passed over

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** A `response_format` with a `path`, `uuid4`, `binary` or `password` got a 400. Under `"nullable": true`, a model that wanted null was overruled.

**Cause.** The library refuses a format that it does not know, and no reader knew OpenAPI's keyword.

**Fix.** The versions of `uuid` are enforced, the other formats allow any string, and `nullable` adds null to the types, for the grammar and the validator alike.

**Test.** `test_the_words_of_pydantic_and_openapi_are_understood` in `tests/test_meant_calls.py`.

**Cost.** None.
