# P4b. An idle swarm refused a request whose limit only one holder could meet

**Status:** fixed

**How it showed.** Since [P4](p4-growth-starves.md)'s fix, in a swarm with one large KV cache and one small. A verified request with a limit between the two was refused as having no
witness, on every try. So was an ordinary one, as `busy`, once the large holder had died and for as long as its advert was remembered.

**Cause.** A request reserved its limit if any known holder of each block was large enough, dead or alive, and however many chains it needed.

**Fix.** It does so only if each of its chains can have a holder that answers and is large enough (`Stream::reserve_limit`). Otherwise it asks for room as it grows, as before.

**Test.** `a_verified_request_is_served_though_only_one_holder_has_room_for_its_limit` and the test after it in `crates/protocol/tests/strangers/growth.rs`.

**Attacked.** Not yet.

**Cost.** Such a request can outgrow its holders, as [one without a limit](admission-answers-without-a-limit-outgrow.md) can.
