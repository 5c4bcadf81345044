# A chat was refused for good once it outgrew a small swarm's KV cache

**Status:** fixed

**How it showed.** With a holder of 1,915 positions, even "Hi" was refused once the conversation had 900 tokens.

**Cause.** The chat forgot exchanges, and shortened `max_tokens`, only for the model's context.

**Fix.** When a request is refused as too large, the chat fits it to the room that the refusal names, and asks again.

**Test.** `a_chat_goes_on_in_a_swarm_with_less_room_than_the_model_has` in `crates/relay/tests/swarm/commands.rs`.

**Attacked.** Only by reading. Each retry has a smaller limit than the last, so it ends, and a question that still fails leaves the conversation as it was.

**Cost.** None.
