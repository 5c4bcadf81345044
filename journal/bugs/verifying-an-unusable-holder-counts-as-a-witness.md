# A holder that no plan can use still counts as a witness

**Status:** fixed

**Found by** independent tests of a running cluster, of swarms at their defaults and of the core, and a review of the design.

**How it showed.** At a public swarm's default, answers stopped and requests were refused with `no_holder`, although every block had a live holder. It lasted 240 s when one of two holders crashed,
when a sole holder came back under a new key or was replaced, and when a peer died as it started again. Without gossip, a missed farewell did the same. It had no end while a
volunteer's announced address could not be dialed, or while a restarted download went on.

**Cause.** The census counted a holder until its advert had expired, and the planner would not use it. So the session wanted a witness that it could not have.

**Fix.** Where plans can use only one of a block's holders, the census calls them all. One that leaves those calls unanswered for 4 s, or signs for that long that it is loading, is away, and
the survivor serves as a sole holder. The survivor must itself have answered meanwhile, and must not have lied or been in a dispute. [The options](../verify-by-default.md#when-the-second-holder-is-away).
A peer with a wrong address is still of no use, and is not told so.

**Test.** `crates/protocol/tests/strangers/survivors.rs`, and `so_it_does_when_one_dies_freezes_or_is_cut_off` in `crates/lab/tests/simulation/sole_holders.rs`.

**Cost.** While the other holder is silent or reloads, a liar goes unchecked after 4 s and not 240 s, with a notice. That widens [K1b](k1b-a-hop-computes-wrongly.md).
A new client, or one that has been idle for a minute, waits those 4 s again.
