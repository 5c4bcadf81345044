# What is left to do against liars

**The problem.** [One liar](bugs/k1b-a-hop-computes-wrongly.md) can change unverified blocks, and [two](bugs/k1c-two-peers-collude.md) can change verified ones. Neither has a full fix, but both were cheaper than they had to be.

## A witness at another address

Two processes on one quick machine used to get both chains. Now a holder at the address of a peer that a chain must not use is priced ten times dearer, where there are holders elsewhere
(`client/pipeline/neighbours.rs`). That covers the other chain's peers, and convicted liars. Both the advert's address and the one that it has answered from count.

| two quick peers, beside two at a quarter of their speed | chains that they get, of 2 |
| --- | --- |
| on one machine | 1, where it was 2 |
| on two machines | 2 |
| all four on one machine | 2 |

| rejected by reading | why |
| --- | --- |
| demanding another address | friends behind one router could not verify |
| leaving neighbours out while any other holder has room | one slow stranger would be every session's witness |
| the same price in a failover | a repair of 2 s would give way to one of 20 s. Standbys do pay it, so most repairs land elsewhere anyway |

So the price of collusion is now a second address, or being ten times quicker than all honest holders. It costs an honest rig with several GPUs one of the two chains, and its sessions the pace of the next best machine.

## A second holder first

[Placement now does that](bugs/placement-a-third-holder-before-a-second.md). The guess was that many swarms had such blocks. With gossip few do: of 100 simulated swarms of 24 peers that lost a third, none had a sole holder two minutes later, before or after.
The gain is against a stranger who arranges it, and [without gossip](bugs/placement-without-gossip-a-block-keeps-one-holder.md).

## Two larger designs, not built

**The client computes sole blocks itself**, from weights that it checks by their hashes. That is a full fix for one liar. These figures are arithmetic, for a 70B of 80 blocks at about 0.5 GB each, and the CPU of `scenarios/cpus.toml`
(10 ms a block for a step, 2 ms for a position):

| unverified blocks | memory | fetch at 100 Mbit/s | computing for each token | and for a prompt of 2,000 |
| --- | --- | --- | --- | --- |
| 1 | 0.5 GB | 40 s | 12 ms | 4 s |
| 20, one peer's | 10 GB | 13 min | 240 ms | 80 s |
| all | 40 GB | 53 min | 960 ms | 320 s |

A block becomes unverified 4 s after a crash, and a session must resume within 10 s, so even one block comes too late. And whoever has that memory gets the same by running `relay serve --blocks` as the second holder, which also serves others.

**Private swarms verify in spare room.** Verifying by two chains cost 11% more time for a token, 33% more for the first, and 2.1 times the traffic and 2.2 times the KV cache. So a swarm has spare room only while it is under 45% full.
A member who lies can fill it with sessions of its own, and so chooses when nobody checks. That leaves a guard against faulty machines, which the test at loading and `--verify` already give, at a cost to every idle swarm of friends.

## Suspicions that were no wrong answers

| seen | what it is | shown by |
| --- | --- | --- |
| In `crowd:1113`, a verified token came 7 s after its witness had died | A chain may be five tokens ahead of the other. If the route is late, the dead witness's outputs still confirm those, and no more come | `late_tokens.rs` holds the route back for 8 s |
| In that run, a peer changed sides in two sessions | Both chains start anew from the tokens once a side has lacked holders for 4 s, as the manual says. With timers 1.8 s late, live holders can be suspects for that long, which the story's judge does not allow for. This is inferred: the run was not kept | `take_agreed` asserts at each token that the sides have never shared a peer, and no node died in that run. `confirmed_prefixes.rs` has such a new start |
| In `drawn:888`, two tokens came 3 s after a peer of their route had died | A ring may be 32 tokens ahead of its client, whose outputs then wait on the last hop's link. The judge allows one | `late_tokens.rs` checks that the dead peer had computed each |
| The manual said that a `route` can come some tokens early | It was out of date. A route has been held back until the token that is being picked since dbbf40ff | the simulator [follows each token's rows](bugs/notices-a-token-sooner-than-its-route.md), with no allowance |
| A restarted holder counts for new clients for only 240 s | A holder that loads confirms nothing, and sessions now go on without it after 4 s. This is the one liar's known issue. The user is told before the first token, and `--verify` refuses | `long_reloads.rs` |

Those tests are in `crates/protocol/tests/strangers`.

Both worlds were run again, on three cores of a crowded machine. `crowd:1113`, with timers up to 3.6 s late, broke thousands of promises of time and notice, and none of its 99,519 tokens was wrong. No peer changed sides.
One session got a token 8 s after its witness's first hop had died, once its route had been repaired, and no other until it had a new witness. Ten routes were judged false. The one that was looked at named a restarted peer 4 s before the audit read its `serving` event.
`drawn:888` had 12 waits of up to 15 s, and no token under a route with a dead peer.
