# The model's thoughts came back as the user's words, or not at all

**Status:** fixed

**Found by** an independent test with agent frameworks.

**How it showed.** Through `/v1/messages`, Pydantic AI sent thoughts back as a message of the user's. After a stream of `/v1/responses`, LangChain and LiteLLM sent only their id, and we dropped the item.

**Cause.** Pydantic AI takes a block with an empty signature for another provider's. And only an `item_reference` was looked up in the store.

**Fix.** The signature is a constant, which a stream sends in a `signature_delta`. A `reasoning` item with no text is looked up, and passed over if it is not stored.

**Test.** `test_thoughts_have_the_signature_without_which_clients_do_not_send_them_back` and the next test in `tests/test_inputs.py`.

**Cost.** None.
