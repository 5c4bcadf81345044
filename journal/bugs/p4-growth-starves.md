# P4. With no fault, admitted answers outgrow the KV cache and starve

**Status:** fixed

**How it showed.** Seven requests for 3,000 tokens were all admitted to a cache of 8,000, and four then waited up to 52 s. Requests that name no limit are
[another matter](admission-answers-without-a-limit-outgrow.md).

**Cause.** `Progress::expected_length` (`protocol/src/client/progress.rs`) asks for only `GROWTH_POSITIONS`, 1,024, beyond the present length, unless
the session `is_sure_to_last`. That is false for every model with an end token, and for a request without a limit (`client/session/stream.rs`).
Admission goes by that forecast.

**Fix.** A newcomer asks room for the limit that it names (`Stream::reserve_limit`), so those for which there is none are refused as `busy`. A limit
that would fill the largest cache of some block counts as none: the gateway cuts a chat's limit to that, and such chats would run one at a time. A
repair that is refused goes back to asking for 1,024 positions more, so it waits no longer than before.

**Test.** `answers_that_were_let_in_have_room_for_their_limits` in `crates/protocol/tests/strangers/growth.rs`. The two after it hold what must
not be lost.

**Attacked.** With holders of unequal size, and with a dead one. Both made an idle swarm [refuse requests](p4b-a-limit-that-one-holder-meets.md), which is fixed.

**Cost.** Callers that name a large limit and stop early are refused sooner. A cache of 65,536 positions takes two short prompts with `max_tokens`
30,000 at once, where it took about sixty.
