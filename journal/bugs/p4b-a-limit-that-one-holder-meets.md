# P4b. An idle swarm refused a request whose limit only one holder could meet

**Status:** fixed

**How it showed.** Since [P4](p4-growth-starves.md)'s fix, in a swarm with one large KV cache and one small. A verified request with a limit between the two was refused as having no
witness, on every try. So was an ordinary one, as `busy`, once the large holder had died and for as long as its advert was remembered.

**Cause.** A request reserved its limit if any known holder of each block was large enough, dead or alive, and however many chains it needed.

**Fix.** It does so only if each of its chains can have a holder that answers and is large enough (`Stream::reserve_limit`). Otherwise it asks for room as it grows, as before.

**Test.** `a_verified_request_is_served_though_only_one_holder_has_room_for_its_limit` and the test after it in `crates/protocol/tests/strangers/growth.rs`.

**Attacked.** Independently, with ordinary and verified requests. They are served if the large holder dies before or after the first token, ignores specs, or is
one of six that are dead. With 31 dead ones an ordinary request was refused after 26 s, and served on its second try. A large holder that answers and will not
serve [still gets them refused](p4c-a-stranger-with-the-largest-cache.md).

**Cost.** Such a request can outgrow its holders, as [one without a limit](admission-answers-without-a-limit-outgrow.md) can.
