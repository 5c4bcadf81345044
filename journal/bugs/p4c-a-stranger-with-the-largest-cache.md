# P4c. A stranger that advertises the largest KV cache can get requests with large limits refused

**Status:** open (strangers)

**How it showed.** In an attack on [P4b](p4b-a-limit-that-one-holder-meets.md). An honest holder was idle, and a request's limit fitted only the cache that a
liar advertised. The request was refused as `busy` on each of three tries: within 3 s if the liar said that it was full, after 14 s if it refused otherwise, and
after 28 s if it withheld its rows. So was a verified one that needed the liar as its second large holder. Requests with a smaller limit were served.

**Cause.** Since [P4](p4-growth-starves.md)'s fix, a newcomer reserves its limit if some holder that answers advertises room for it (`Stream::reserve_limit`).
That rules out all smaller holders. A gateway would have cut the limit to their size, had it not been for the liar's advert.

**Tried.** A session now gives the reservation up if the only holders that could meet it deny their blocks, or have a hop stuck for 2 s (`Stream::reconsider_limit`), and is then served. No holder that is merely busy does either.

For a liar that says that it is full or backlogged, no rule will do. An honest large holder that is full sends the same advert and the same refusal. There the request must be refused: on a smaller holder an answer
that reaches its limit would starve, which is P4. Here it should be served. The client sees no difference, so it errs towards the refusal, which is explicit and which a smaller limit avoids.

**Test.** `a_request_is_served_though_the_one_holder_with_room_for_its_limit_refuses_everyone` in `crates/protocol/tests/strangers/growth.rs`, expected to fail. The test before it holds the part that is fixed.

**Attacked.** Independently, by reading only. Nothing was found beyond the cost below.

**Cost.** A request whose one large holder is stuck for 2 s goes on without a reservation, and can [outgrow its holders](admission-answers-without-a-limit-outgrow.md).

**Known issue.** If a request's `max_tokens` is more than the honest holders' KV caches could take, a peer that advertises a larger cache and says that it is full can
get it refused as `busy`. A smaller limit avoids that.
