# One peer that said it was full could get a request refused

**Status:** fixed

**How it showed.** In about one of 5,000 random worlds a verified request ended at once with `busy`, beside two idle holders of every block, and in one of
12,000 an ordinary one did. With a peer that always says so, it was more than one world in 300.

**Cause.** A newcomer was refused as soon as every holder that one chain could use at that moment had said that it was full. The others had been
taken by the second chain, or had just missed an answer.

**Fix.** While at most two peers have said so, and the other known holders would do, a newcomer goes on trying for 5 s
(`Verifier::has_untried_holders`, `protocol/src/client/verify/disputes.rs`). In that time the silent are probed, and the holders shared out anew.

**Test.** `one_peer_that_is_always_full_gets_no_request_refused`, `a_peer_that_says_it_is_full_does_not_get_a_verified_request_refused` and
`nor_an_ordinary_one` in `crates/protocol/tests/strangers/random_worlds.rs`. The random worlds no longer excuse such a refusal.

**Attacked.** Independently, on 6,000 fresh random worlds with a peer that is always full. No request was refused.

**Cost.** Where a block's one or two live holders are really full, and another has lately gone, the refusal comes after 5 s.
