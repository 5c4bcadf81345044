# P4. With no fault, admitted answers outgrow the KV cache and starve

**Status:** open (admission)

**How it showed.** Seven requests for 3,000 tokens were all admitted to a cache of 8,000, and four then waited up to 52 s. Six that name no limit wait
for minutes.

**Cause.** `Progress::expected_length` (`protocol/src/client/progress.rs`) asks for only `GROWTH_POSITIONS`, 1,024, beyond the present length, unless
the session `is_sure_to_last`. That is false for every model with an end token, and for a request without a limit (`client/session/stream.rs`).
Admission goes by that forecast.

**Tried.** Only traced. Reserving a named `max_tokens` in full is simple, but refuses the many callers who name a large one and stop early. A request
without a limit needs one that can be reserved, such as a fair share of the cache, so that several chats still run at once. It would then end with
`length`.

**Test.** `sessions_that_were_let_in_have_room_to_grow` in `crates/lab/tests/simulation/known_issues/admission.rs`, expected to fail. It uses requests
without a limit, since the simulator's model has no end token.

**Cost.** None.

**Known issue.** Several long answers can together outgrow a peer's KV cache. The newest then waits, told `capacity`, until an older one ends.
