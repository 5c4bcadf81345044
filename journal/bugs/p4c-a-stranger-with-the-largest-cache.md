# P4c. A stranger that advertises the largest KV cache can get requests with large limits refused

**Status:** open (strangers)

**How it showed.** In an attack on [P4b](p4b-a-limit-that-one-holder-meets.md). An honest holder was idle, and a request's limit fitted only the cache that a
liar advertised. The request was refused as `busy` on each of three tries: within 3 s if the liar said that it was full, after 14 s if it refused otherwise, and
after 28 s if it withheld its rows. So was a verified one that needed the liar as its second large holder. Requests with a smaller limit were served.

**Cause.** Since [P4](p4-growth-starves.md)'s fix, a newcomer reserves its limit if some holder that answers advertises room for it (`Stream::reserve_limit`).
That rules out all smaller holders, and only a session under way ever gives the reservation up. Without the liar, the request would reserve nothing and be
served.

**Tried.** Nothing yet. Left to try: leave out of `Shared::most_room` the holders that have refused or held up this session. An honest large holder that is full
looks the same, so that would let in some answers that later outgrow their holders.

**Test.** `a_request_is_served_though_the_one_holder_with_room_for_its_limit_refuses_everyone` in `crates/protocol/tests/strangers/growth.rs`, expected to fail.

**Cost.** None.

**Known issue.** If a request's `max_tokens` is more than the honest holders' KV caches could take, a peer that advertises a larger cache and does not serve can
get it refused as `busy`. A smaller limit avoids that.
