# G9. A running answer was ended as `busy`, while new requests were let in

**Status:** fixed

**How it showed.** Later uploads filled the budget, and an answer that was not streamed got 503 at its 1,646th token. Of eight honest chats with 20
alternatives, two were ended so.

**Cause.** It was charged token by token, to the budget that newcomers fill, and for the JSON that it would become only at its end.

**Fix.** Requests are charged in full before they start. Answers grow in a budget of their own, at what they really take, and are turned into JSON one
at a time. At half of that budget, newcomers whose answers could be long are refused. If it still fills, answers wait, and one at a time has a reserve, so that one always goes on. Reserving each answer's limit was rejected: a chat with no limit would take 16 MB, and a gateway would serve 32.

**Test.** `test_a_full_budget_refuses_new_activations_and_ends_no_running_answer` in `tests/test_limits.py`. The test in
`crates/gateway/src/growth.rs` has the order.

**Attacked.** Seven honest chats that filled the budget together broke it: see `gateway-answer-ended-while-waiting-for-memory.md`.

**Cost.** A gateway may hold up to 384 MiB of answers beside its 512 MiB of requests.
