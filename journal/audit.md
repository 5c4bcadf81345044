# The audit's runs

[audit/README.md](../audit/README.md) says how to run it, how it judges, and what it does not check. Numbers are those of [the promises](../audit/PROMISES.md),
and ids those of the files in [bugs/](bugs). The newest run is first. A finding was given its id by how it showed, and was not traced again.

## 9f09fc59, at a public swarm's defaults, seeds 1 to 5

Four new worlds deal ordinary faults among honest peers, with no flags. In them **no token or digest was wrong.** All ran on dev builds, up to nine at once on two cores, so many were `SHORT OF CPU`.
The last column is of a build with the later fixes of verifying. Seed 1 of the first had ten single faults and reached a world's limit of 225 s, so there are now eight.

| world | before those fixes | with them |
| --- | --- | --- |
| `one_holder` | held on seeds 1 to 3 | held on 1 |
| `two_holders` | held on 1 to 3 | held on 5. On 1 and 4, 86 broke beside a holder that is cut off for 2 s of every 3 |
| `three_holders` | held on 1. On 2 and 3, six waits of up to 12.9 s (B3) | held on 2 |
| `unequal` | on 1 and 2, 26 waits of up to 16.6 s (B3). On 1 also two `context_length_exceeded` for requests that fit the sound swarm (2), two `capacity` with ample room (5), and a session that gave up its witness though two blocks still had two holders (86) | on 2, eight waits of up to 16.1 s |

- **`unequal`'s longest waits are under `capacity`,** while the large holder is away. They look like those of a small third holder that bars the fallback, but were not traced.
- **The flapping holder** was later [traced to TCP's back-off, and mended](bugs/verifying-a-flapping-holder-counts-as-away.md). The judge was not loosened.
- `public:1` and `returning:1` showed K1b: 12 answers were wrong or failed, each after naming its liar's blocks as unverified. `public:1` also had two waits of up to 11.5 s, and a follow-up that reused nothing (88).
- `sole`, `reloading`, `cramped`, `growth`, `unborn` and the eight older worlds of CI held under the stricter judge. The stories and the other worlds were not run with it.

**Two checks were wrong.** `"lacks":"holder"` was called false if the answer later named the block as unverified, although the block had one holder: 22 times in `two_holders:1` and `three_holders:1`.
It is now held to two holders, as the README says. And a sole holder that was killed counted as present for as long as nothing else changed, as if the client had been cut off.

## f9cb6766 and bba992c4, with drafts on by default, seeds 1401 to 1414

The seeds were named beforehand: 1401 and 1402 for the new worlds' first runs; on bba992c4, 1403 with the default drafter and 1404 with `seeded:2`; on f9cb6766, 1411 and 1413 with the default, and 1412 and 1414 with `seeded:2`.

Both are optimised dev builds. **No token, digest, score, embedding or hidden state was wrong, no batch lost or repeated an answer,** and no node died.

| | runs | broke nothing | `SHORT OF CPU` | sessions | tokens | faults | other answers compared | right and wrong drafts | `capacity` excused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f9cb6766 | 33 | 24 | 28 | 6,303 | 683,407 | 413 | 2,230 | 71,754 and 147,902 | 101 |
| bba992c4 | 22 | 17 | 17 | 2,736 | 173,297 | 292 | 2,747 | 41,388 and 85,922 | 33 |

Up to nine ran at once, on three to six cores of a crowded machine. **So they show exactness, and little of time.** Those that were short are marked * below.

| drafter | worlds on f9cb6766 |
| --- | --- |
| both | `taps` on two seeds each; `apis`, `departed`, `pairs`, `twice`; the new `streams` and `steering` |
| the default | `cold` and `drafts` on two seeds; `verified`, `calm`, `stored`, `liar`, `heal`; the new `batches`, `turns` and `untold` |
| `seeded:2` | `far`, `ragged`, `public` |

The stories, the intruders, `storm`, the worlds of scarcity and those with SmolLM2 did not run, among others.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| **not proven, no test:** copies are missing on a busy machine | B3, 3, 80; B4; 6 | 11 to 16 waits a run, of up to 21 s, at every loss. One `busy` with room | `taps`: 1403*, 1404*, 1411*, 1412*, 1413, 1414 |
| a loss between two turns, and perhaps the same | 81; B4, 9 | a follow-up waited 13 to 23 s at all nine losses. On 1413 two answers also waited up to 14 s | `cold`: 1404*, 1411*, 1413 |
| **new, not proven, no test:** confirmations are dropped | B3, B4, 3, 23 | 5 waits of up to 41 s, and 4 of up to 43 s, among overlapping faults | `drafts:1411`*, `far:1412`* |
| not traced | 5 | one `capacity` beside ample room | `streams:1412`* |

**`taps` broke in all six runs whose timers were 12 to 37 ms late** (the median of each second's worst), **and held in the three with 4 to 6 ms,** with waits of at most 5.0 s. Those three were on seed 1403, and ran together: bba992c4 with no drafts, and, outside the totals,
a slightly earlier and a slightly later build with the default. It has not held on f9cb6766. In `taps:1403` about half of the sessions replayed from their start, through the thin uplinks. A client whose event loop is overloaded opens no standbys (`pause_worth_a_standby`), which would explain it.

**The confirmations.** Short sessions said `replaying` with no row done for 8 to 14 s, after several changes of route. By reading, the fix of K1g can do that. A peer repeats its words for the rows ahead at each poll, under a new serial, so the
client's list of 128 fills while no token comes. If that replica then gets another source, the word for the awaited row is dropped. Both seeds were run again to get logs, within the totals, and held, so the logs show nothing. `far:1412` also held on bba992c4.

**Two of the five findings on bba992c4 were the new worlds' own faults.** `batches:1401` took the count of lines that were done, which includes a bad one, for that of answers. `steering:1401` did not know that requests for `n` choices or scores leave KV cache too.

### Tests that were changed since 3971e88f

They were read, and not run.

| test | as strict? |
| --- | --- |
| `false_adverts.rs`, `liar.rs`, `random_worlds.rs`, `test_drafts.py`, `test_client.py`; W2b's, with the same 20 runs and limit; those that only gain an argument | yes |
| `overstatements.rs` | stricter, since K18's case has a limit. K18b's expected failure stops at its first case, so only the harness's 90 s bound its three |
| `test_terminal.py` | nearly: it allows the documented "a trip", and never demands it |
| `test_reuse.py`, `test_metrics.py` | the same counts, but **no longer under the default** |
| the unit test of `server/load.rs` | **no.** It held a full uplink to between 0.5 and 0.75. Its successor in `uplink.rs` asks only that copies lower admissions |
| that of `placement/seams.rs` | it went with the design that it tested |
| `slow_bridges.rs`, and those of steering and of one pass | new, and sound |
| `delays.rs` | new. Its limit was raised from 7 s after a failure. 10 s is the promise, and the old code's 18 s would fail it |
| W2b's burst | new. **Its downlinks were widened after a wait of 10.6 s,** which broke a promise, and now has no test |

## 680bf713, seeds 1311 to 1322

An optimised dev build with drafts and alarms. **29 runs, 12,386 sessions, 833,070 tokens and 472 faults. No token or digest was wrong,** and no node died. 24 runs broke nothing.
Five ran at once on five cores of a crowded machine, and 23 were `SHORT OF CPU`. Clients counted 67,173 right drafts and 126,772 wrong ones. The stories and most other worlds did not run.

| drafter | worlds |
| --- | --- |
| `seeded:2` | `far`, `twice`, `departed`, `verified`, `liar`, `homes`, `public`, `chats`, `ragged`, `growth` and `pairs` on 1311; `drawn` and `taps` on 1311 and 1312 |
| `lookup` | `storm`, `overload`, `handover`, `impostor`, `intruder` and `heal` on 1321; `drawn` on 1321 and 1322 |
| both, and the swarm's own model | the new world `drafts`, on 1311, 1312 and 1321 |
| none | `calm` on 1311; `taps` on 1311 and 1312 |

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| **not traced, no test:** thin uplinks after a failover, worse than before | B3, B4, 3, 80; 5, 6 | see below. Also three false `no_holder`, and one `busy` with room | `taps`, in all four runs |
| **new, not traced, no test:** a verified follow-up reuses nothing | 88 | in a calm swarm it chose another peer for one hop of its witness, and had no cached tokens | `public:1311` |

| `taps` | waits of over 10 s within an answer | the longest | the longest for a next answer, if over 10 s |
| --- | --- | --- | --- |
| affa3736, seed 1311, outside the totals | 0 | | 14.2 s |
| no drafts, 1311 and 1312 | 3 and 4 | 14.2 and 20.2 s | 26.0 s on 1311 |
| `seeded:2`, 1311 and 1312 | 22 and 3 | 20.0 and 19.5 s | 14.2 and 28.1 s |

The run with 22 broke the limit at all three losses, and had the least CPU. In the other three, the waits of the reports are at the third loss. So drafts are not needed for it, and one run of affa3736 is too few to say which change is.
`capacity` was excused 324 times, 113 of them for a wait of over 10 s, 111 of those in `overload`.

The intruder's frames lacked the new fields of `Demand`, `Load` and `Status`, and now have them. On 3d1cd806, outside the totals, `thief:1301` and `drafts:1301` held.

### Reading the drafts' protocol

Two faults were found by reading, shown by `strangers/draft_streams.rs`, and fixed by 4501639a.

- **A stale draft hid a committed row.** A new first hop sent both in one message, which a hop that had run past the draft dropped whole. So the row was never confirmed, and honest hops were blamed and replayed, in 6 cases of 8.
- **Drafts were outside the ration.** 1,000 subscriptions drew 15,000 rows from a log of 16.

`strangers/draft_orders.rs` sends a peer drafts, corrections and commits in any order, and found nothing on 3,000 seeds. A guess that drafts overrun a session that fills the swarm was wrong.

**One doubt is left, and has no test.** A new source's committed row that replaces an inherited draft counts as confirming that position, while the draft may still lie further down the chain.
To change a token it would take a forged draft with the true prefix, a wrong token from a ring's last hop that has also left, and the loss of both the correction and the first hop's report of the mismatch.
A second reading found that no message need be lost, only outrun. That is [K1g](bugs/k1g-a-correction-confirms-a-forged-draft.md).

## 31e4ad4f, seeds 1201 to 1212

An optimised dev build, once a restarted holder says that it returns. These are the worlds of restarts, copies and verifying by default, and three seeds of `drawn`; **the other worlds last ran one fix earlier**, as below.
**29 runs, 10,360 sessions, 712,368 tokens and 647 faults. No token or digest was wrong,** and no node died. **27 runs broke nothing.** A full CI shared the cores, and 24 were `SHORT OF CPU`.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| **new, not traced, no test:** thin uplinks after a failover | B3, 3, 80 | 2 waits of up to 11.5 s within an answer | `taps:1209` |
| **new, not traced, no test:** a loss between two turns | 81 | at two of three losses, a follow-up waited up to 14.4 s for its first token. Within answers no wait at a loss was over 2.3 s | `cold:1209` |

`reloading` held on two seeds, and so did `returning`, whose holder chooses its own blocks and also loses power, its address and its disk.
`capacity` was excused 192 times, 62 of them for a wait of over 10 s.

## 13e4deb5, seeds 1201 to 1205

All worlds but `crowd`, `seventy` and the later `returning`, 16 at once on 12 cores beside a full CI. **78 runs, 26,796 sessions, 2,158,061 tokens and 948 faults. Among honest nodes no token or digest was wrong.**
66 runs broke nothing, and three more showed only faults of the check. 65 were `SHORT OF CPU`, among them all below but the story, which does not say.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| **new**, fixed by 31e4ad4f | 86, 21, 1 | **wrong tokens under the default.** While the honest one of two holders loaded its blocks after a restart, 11 new clients fell back on the liar. They were told `unverified`. So were 11 on seed 1202, outside these totals | `reloading:1201` |
| K1b; the cost of C8, K2 | B1, 1; B3, 3 | 5 wrong digests, 4 with wrong tokens, with verifying off; one wait of 16 s | `deceived:1201` |
| thin uplinks after a failover | B3, 3 | the move to the copies took 0.3 s. Sessions then went to and fro between the two thin peers, and 3 waited for up to 11 s, until the wide peer was back. Timers were at most 15 ms late. A guess: the bulk of new copies makes those peers look silent | `taps:1202` |
| a loss between two turns | 80, 81 | at 4 of 12 losses, a follow-up waited 10.7 to 13.1 s for its first token | `taps`, `cold`: 1201 and 1202 |
| P6 | B3, 3 | 3 waits of up to 17 s; 3 of over 10 s | `heavy:1201`, `slow-friends:1201` |
| not traced | 5 | one `no_holder`, 13 s after those blocks were held | `storm:1201` |

`capacity` was excused 559 times, 148 of them for a wait of over 10 s.

- **Promises 80 and 81 ask more of a follow-up than the pages do,** which give any first token 30 s. Every one above came within that.
- **`sole:1201` and `1202` were the judge's fault.** It counted a killed run of a peer as a second holder after a later run had taken its leave. Mended, it passes both records, and still reports `reloading:1201` and `public:1101`.
- `churn:1201` again drew one folder for two peers, as on seed 901.

## While the new worlds were written, seeds 1101 to 1113

The machine was saturated, so **these runs count for exactness, and their timing was disturbed.** On a build with verifying by default, before 932f9733: 24 runs, 7,674 sessions, 355,568 tokens and 401 faults.

- **`public:1101` had a wrong answer under the default.** Two honest holders restarted, and as soon as they said that they were loading, waiting sessions fell back on the third, which lied.
  932f9733 mended that for clients that had seen them serve: the seed then held. `reloading:1102` and `1103` still gave 22 new clients wrong tokens (3 runs, 268 sessions, 17,678 tokens, 20 faults).
- In `cold:1101` five follow-ups waited 12 to 16 s while their whole histories crossed a thin uplink. Perhaps the copy's peer refused them as newcomers.
- `crowd:1113`, on three cores with timers up to 1.8 s late, was exact, and broke many promises of time and of notices. Also, a peer changed sides in 2 verified sessions, and one got a token 7 s after its witness had died. It has not run since.
- `slow-friends:1112` had 10 waits of up to 20 s (P6).
- **`cramped:1101` was the judge's fault.** It called room ample although only the route's holder had any. A witness must now have some too.
- The intruder's statuses lacked the wire's new `has_tap`. With it, the five worlds that speak the protocol held.

To see the new worlds fail, three ran on 4fe21244 (605 sessions, 31,527 tokens, 18 faults). `taps` had 26 waits of up to 21 s, and `cold` waits of up to 23 s at all three losses.
**`departed` holds there too, so it does not show K1e or K1f.** Only a forgery shows that its check can fail. No world checks that a peer keeps its side from turn to turn.

## Five fixes that were undone

At 913d11d3 all tests passed, but the gate failed: `chats` refused 3.7% of its sessions, where 2.6% is allowed. It had passed at 7f485e4. Five fixes had changed the histories of honest large swarms, and which of them
is to blame was not traced, nor whether they only reshuffled the seed. So all five were undone: [K1e](bugs/k1e-a-replay-s-last-step-runs-over.md), [K1f](bugs/k1f-a-bridge-outlives-its-route.md),
[P9h2](bugs/p9h2-a-cut-between-very-distant-peers.md), [P9p](bugs/p9p-a-bridge-sends-all-rows-again.md) and [K14f](bugs/k14f-holes-on-the-worst-links.md). K1e should be the first to come back.
**The runs of 913d11d3, c586f497 and f9954d7d, here and in [fuzzer.md](fuzzer.md), had some or all of those fixes.**

At 913d11d3, on seeds 971 and 972, 37 of 39 runs broke nothing, and among honest nodes none of 1,068,526 tokens was wrong. `deceived` showed K1b and a wait of 16 s beside the liar, and `drawn:971` three waits of up to 12 s.

The main job as 700 processes, on seeds 601 to 603. Timers were 37 to 94 ms late, so these scores do not count.

| | broken | `pace_p99`, ms | `pause_p99`, s | near misses | CPU a token, ms |
| --- | --- | --- | --- | --- | --- |
| 7f485e4 | 0, 1 (a false `no_holder`), 0 | 536, 469, 360 | 3.7, 4.5, 3.2 | 10, 20, 15 | 7.6, 6.5, 6.0 |
| c586f497 | 0, 0, 0 | 429, 416, 368 | 3.4, 3.4, 3.4 | 13, 4, 4 | 6.5, 6.1, 6.0 |

## c586f497, seeds 951 and 952

Two small fixes came after this build, and are not covered: [K1f](bugs/k1f-a-bridge-outlives-its-route.md) and [the late route](bugs/net-an-address-before-its-route.md). These are all worlds but `crowd` and `seventy`, with two fresh seeds of `drawn` and the three that had shown most (803, 806 and 826).
**66 runs, 23,861 sessions, 1,906,435 tokens and 954 faults. Among honest nodes no token or digest was wrong,** and no node died. **59 runs broke nothing.** 14 ran at once on 8 cores, and 25 were `SHORT OF CPU`, marked * below.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| K1b | B1, 1 | a peer of the route lies: 6 sessions that were not verified have a wrong digest, 2 with wrong tokens. In `outvoted` one had moved to the liar about when its weight was changed | `deceived:951`, `outvoted:951` |
| the cost of C8, K2 | B3, 3 | one wait of 16 s while a block's only other holder lies | `deceived:951` |
| P6 | B3, 3 | 97 waits of up to 37 s, where one slow peer is for long the only whole chain; 3 of up to 17 s; 3 just over 10 s; 12 of up to 12 s | `drawn:806`, `heavy:951`, `slow-friends:951`, `small:951`* |
| not traced | 5 | one session was told `capacity` for 0.1 s beside ample room | `verified:951`* |

`capacity` was excused 1,113 times, 129 of them for a wait of over 10 s, all in `overload` and `comeback`.

In the gate at c586f497, `chats` breaks 78 promises, `overload` 7 and `flapping` 4. `herd`, `stragglers` and both region cuts are clean.
On ten seeds at 7f485e4, `liars` was clean, `long-prompts` and `shared-cores` broke one promise on one seed, and `two-sites` ten on one. `hostile` broke one on four seeds of five.
The 700-peer scenarios were not run on ten seeds, so they stay on the gate's list.

## f9954d7d, seeds 901 to 905

One fix earlier: all worlds but `crowd`, with the same three old seeds of `drawn`. **70 runs, 26,934 sessions, 2,027,966 tokens and 907 faults. Among honest nodes no token or digest was wrong.** 64 runs broke nothing, and 32 were `SHORT OF CPU`.

- **New, and since fixed: [an address that comes before its route](bugs/net-an-address-before-its-route.md)** (B3, 3, 5). In `homes:901` all 18 sessions waited up to 17 s under `no_holder`. 7f485e4 does the same.
- K1b and the wait beside a liar showed in `deceived`, and P6 in `drawn:806` (101 waits), `heavy` (3) and `slow-friends` (4).
- **`churn:901` is the check's fault.** It drew one name, and so one folder, for two peers. The second was refused 15 times, as promise 55 demands, and that was reported under 61. The world is unchanged.

## 7f485e4, seeds 801 to 899

A release build before the last fixes: every world, with 89 seeds of `drawn`. **152 runs, 50,879 sessions, 2,609,697 tokens and 3,022 faults. Among honest nodes no token or digest was wrong,** and no node died.
131 runs broke nothing, and 23 were `SHORT OF CPU`.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| K1b; the cost of C8, K2 | B1, 1; B3, 3 | 6 wrong digests, 5 with wrong tokens; one wait of 15.4 s | `deceived:801` |
| P6 | B3, 3, 23 | **15 of the 89 drawn worlds had waits of over 10 s,** all with peers of 60 ms a block or more: 134 of up to 45 s on seed 806, and 99 of up to 20 s on the others. Also 3 in each of two other worlds | `drawn`, `heavy:801`, `slow-friends:801` |
| P6 with K13 | B4 | in 11 of those waits a newcomer was served | `drawn:806`, `826`, `897` |
| **new**, since fixed: [P9l](bugs/p9l-a-lack-names-other-blocks.md) | 5 | 3 verified sessions were told for a moment that well-held blocks lacked a holder. Neither seed showed it again, in two runs each | `drawn:803`, `826` |
| P9k | 9 | an estimate of 17 s, 0.4 s before the token | `drawn:860` |
| not traced | 12 | two tokens came 3 s after a peer of their route had died, where the judge allows one. Both were exact. The only holder of earlier blocks was paused by then, so both had long been under way | `drawn:888` |
| probably the machine | 5 | `no_holder` 12 times, while most of the 104 peers started at once on 8 cores and a block's only holder gave a tenth of its tokens. That run also missed one of its 24 forgeries, `unconfirmed_tokens` | `crowd:801` |

`capacity` was excused 3,486 times, 510 of them for a wait of over 10 s.

The check from which the audit grew was run too, on seeds 821 to 823: 15 runs, 10,827 sessions and 524,933 tokens, all exact. It found P6 in `heavy`, and in `verified:821` one verified session that was told `capacity` for 1.6 s beside ample room,
8 s into a wait that ended with both chains starting anew. **That has no test and no file in bugs/:** 170 simulated worlds like it did not show it, and a queue met in the repair may have made it true.

## The eight promises that no world checks

Each was checked by hand at 7f485e4, from outside. None was broken.

| promise | what was done | not done |
| --- | --- | --- |
| 20 | The main job, simulated with the real transport on seed 801: no violation, `pace_p50` 291 ms, `pace_p99` 321 ms, `pause_p99` 2.8 s. The README has 287, 314 and 2.4 for seed 601 | as 700 processes, which needs 32 idle cores |
| 33 | 120 random answers, whole and streamed, in all four chat APIs, while 40 peers were killed. All 960 had the thoughts and the text that the reference's tokens spell. 87 of the 120 never left their thoughts | `[THINK]`, gpt-oss's channel |
| 43 | In Chromium, with the page's security policy and without: 24 hostile pieces of HTML and Markdown in answers and thoughts, and others in a question and in the names of peers and model. Nothing ran, and nothing was loaded from elsewhere, before or after a reload. All of 61 conversations were kept | other browsers |
| 50 | The README's three friends, public swarm and `up --demo`, whose digest is the README's. `ollama_client.py`, and the ten examples of `scripts/check-clients.py` | `scripts/talk`, `scripts/test`, installing, and the agents' examples |
| 51 | Six runs repeated byte for byte. 33 bad settings were refused, each naming its table or field. Of 15 forged histories, 14 made `relay lab check` exit with 1. A route with a gap is counted in `false_routes`, but exits with 0: only the gate fails on it | that each field works as stated, beyond `smoke.toml`'s lengths and times of faults |
| 63 | `scripts/check-families.py` (50 files within 0.01 of transformers 5.27's logits), `check-tokenizers.py` (nine tokenizers, seven templates), `check-checkpoints.py`, and SmolLM2's logits and hidden states. A cut file and `hidden_act: relu` were refused | GLM's tokenizer, IQ2 and IQ3, models of real size, a GPU |
| 64 | A copy, the same tensors in three shards and a renamed GGUF file joined. Eleven models that differed in one bit, one setting, the template or the end token were refused | a URL, a split GGUF file |
| 66 | Four `generation_config.json` on five endpoints, with and without a temperature: all 120 answers were the reference's under the expected settings | a GGUF file's keys, `relay chat` |

## ee702f4, seeds 761 to 764

A release build with the last fixes of the protocol. It lacks one commit before ee702f4, b57eef1, which changes the transport; that and later commits are not covered. These are the twenty minutes of audit/README.md,
with `apis` in place of `probes`. **43 runs, 16,256 sessions, 1,104,845 tokens and 499 faults. Among honest nodes no token or digest was wrong,** no session that had a token failed but with its own gateway
or by `--stall-timeout`, and no node died. **41 runs broke nothing.** The cores were shared with other work. 22 runs were `SHORT OF CPU`, and so say less about time; none that is named below was.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| K1b | B1, 1 | a peer of the route lies: 5 sessions that were not verified have a wrong digest, 4 with wrong tokens | `deceived:761` |
| the cost of C8, K2 | B3, 3 | one wait of 15.4 s while a block's only other holder lies | `deceived:761` |
| P6 | B3, 3 | 3 waits of up to 19 s, after all three holders came back empty. It was 6 | `heavy:761` |
| **new**: [P9k](bugs/p9k-an-estimate-ignores-a-second-replay.md) | 9 | an estimate of 16 s, 0.6 s before another holder gave the token | `heavy:761` |

- **No longer seen, on one other seed each:** the waits in `queue`, whose longest was 3.7 s where it had been 22 s, and the cold replay in `standby`, whose longest pause was 0.4 s.
- `"lacks":"holder"` was true all 234 times. `comeback` refused 60 requests.
- **`capacity` was excused 435 times,** 103 of them for a wait of over 10 s, all in `overload:761` and `comeback:761`.
- `trio`, `flap` and `twice` were then run with seed 765, outside these totals: 1,203 sessions, 184,075 tokens and 50 faults. They broke nothing. The last two were short of CPU.

What the fixes from 2de5243 to ee702f4 cost the main job as 700 processes, in turn on 32 cores, with seeds 501 to 503. Timers were 31 to 121 ms late, so these scores do not count.
The first run of 2de5243 was the most disturbed.

| | broken | `pace_p99`, ms | `pause_p99`, s | near misses | CPU a token, ms |
| --- | --- | --- | --- | --- | --- |
| 2de5243 | 2, 0, 0 | 548, 384, 402 | 4.1, 3.5, 3.7 | 28, 1, 4 | 7.9, 6.3, 6.1 |
| ee702f4 | 0, 0, 0 | 417, 389, 393 | 4.5, 3.9, 3.4 | 22, 15, 7 | 6.3, 6.4, 6.3 |

The gate at ee702f4 has the main job break nothing, with a `pace_p99` of 322 and 325 ms. `chats` breaks 77 promises, `overload` and `two-sites` 10 each, `flapping` 6 and `hostile` 1.

## 5ed07db, seeds 741 to 747

A release build after the fixes of admission and notices, and before those of waits. These are the twenty minutes of audit/README.md, `trio`, `friends`, `calm` and three more `drawn`.
**49 runs, 17,577 sessions, 1,151,003 tokens and 669 faults. Among honest nodes no token or digest was wrong,** no session that had a token failed but with its own gateway or by `--stall-timeout`, and no node died.
**26 were `SHORT OF CPU`,** as other work shared the cores. Of those below, only `standby` was.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| K1b | B1, 1 | a peer of the route lies: 6 sessions that were not verified have a wrong digest, 3 with wrong tokens | `deceived:741` |
| the cost of C8, K2 | B3, 3 | one wait of 16.4 s while a block's only other holder lies. It is now told that a holder is lacking | `deceived:741` |
| P6 | B3, 3 | 6 waits of up to 19 s, and 2 of up to 15.5 s beside a queue of prefills | `heavy:741`, `queue:741` |
| P6 | B3 | 3 waits of 11 s among slow peers, where a second loss came 4 s into the repair | `drawn:746` |
| [no standby on a peer that is back](bugs/client-a-peer-that-is-back-gets-no-standby.md) | 13 | a pause of 9.5 s | `standby:741` |

- **No longer seen in the worlds that showed them, on other seeds:** P9j (`verified`, `far`), P9i (`deceived`), P9a2 (`drawn`), the newcomers who went first (`comeback`), the false `no_holder` (`routers`), and the leaver (`trio`).
- **The new `"lacks":"holder"` was true all 868 times** that `judge/` met it. At the latest it came 2.2 s after there were holders enough. 34 times a verified session that lacked a holder was told plain `capacity`.
- `comeback` refused 131 requests, where seeds 701 and 706 had refused 39 and 75 at 2de5243, and finished about as many.
- **`capacity` was excused 447 times,** 99 of them for a wait of over 10 s: 66 in `overload:741` and 33 in `comeback:741`.

## 2de5243, seeds 701 to 731

A release build, before the fixes of admission, notices and waits. These are all worlds but `crowd` and `busy-gateway`, with 15 seeds of `drawn`. Six worlds are new: `thief`, `glutton`, `outvoted`, `standby`, `reconnect`
and `commands`, for promises 13, 19, 47, 62, 65, 69 to 71, 74, 77 and 79. `routers` and `circuits` now time the 3 s of promise 59. **78 runs, 29,503 sessions, 2,128,683 tokens and 1,330 faults. Among honest nodes
no token or digest was wrong,** no session that had a token failed but with its own gateway or by `--stall-timeout`, and no node died.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| K1b | B1, 1 | a peer of the route lies: 4 sessions that were not verified have a wrong digest, 3 with wrong tokens | `deceived:701` |
| the cost of C8, K2 | B3, 3 | one wait of 16.2 s while a block's only other holder lies | `deceived:701` |
| P6 | B3, 3 | 6 waits of up to 21 s, after all three holders came back empty | `heavy:701` |
| P6, in a **new** form | B3, 3 | 4 waits of 19 to 22 s beside a queue of prefills. Two had only 160 positions to replay | `queue:701` |
| K13, in a **new** form | 10 | as two holders came back, 12 newcomers had tokens up to 0.5 s before sessions that had starved for 28 s | `comeback:701` |
| **new**: [no standby on a peer that is back](bugs/client-a-peer-that-is-back-gets-no-standby.md) | 13 | a pause of 9.4 s, with machines for two whole chains | `standby:708` |
| P9i, in a **new** form | 9 | estimates that outlive their chain: 11 s where none was left, and 24 s where 2 were | `deceived:701`, `drawn:721` |
| P9j | 5 | verified sessions say `capacity` with ample room, 4 times | `verified:701`, `far:701` |
| P9a2 | B4 | a verified prompt is told only `progress` for 10.4 s with a lone holder | `drawn:723` |
| [a router's new address](bugs/net-a-client-s-router-is-renumbered.md) | 5 | `no_holder` for up to 8.9 s with every holder up | `routers:705` |
| [no handover of a verified session](bugs/client-a-verified-session-stays-on-a-leaver.md) | 18 | it was still on a peer that had been told to leave, when that exited | `trio:701` |

- **`capacity` was excused 1,060 times,** 160 of them for a wait of over 10 s: 80 in `comeback:701` and 65 in `overload:701`, for up to 29 s.
- **`friends:701` and `liars:701` broke promise 5, 20 times, while eleven worlds shared six cores that were 90% busy.** Most were `capacity` or `busy`, which may then have been true, and two were `no_holder`.
  They were not traced. Seed 707 broke nothing in either, on cores with time to spare. No other of these runs was short of CPU.
- `busy` sometimes names the wrong blocks: 8..12, five times in `comeback`, where 4..8 lacked room. The swarm was full, so no promise broke.
- The trials of the new worlds, and 24 runs of eight short worlds on two cores, are not in the totals. They broke nothing, but for a fault in the first form of `reconnect`: its longest cut ended the connection, as it should
  after 8 s, and its pinger did not count the next. `busy-gateway` could not start its threads within the memory that it was given.

**The first check, from which `judge/` was made, was also run unchanged,** with seed 706, in all its worlds but `seventy`: 31 runs, 16,047 sessions, 1,515,729 tokens and 451 faults. Seven were short of CPU, and broke nothing.
No token was wrong. It found P6 in `heavy` (6 waits, up to 22 s) and in `queue` (3, up to 25 s, one of them while a newcomer was served), P9j in `verified` (6), and one `busy` 14 s into a hole in `unborn`.

- **Each judge was then given the other's records.** On those 31 both found the same. On 48 of the audit's they differ in five worlds, which the first check does not know. It cannot read two, takes every `liar` for a slander
  and a route through the poser for false, and grants no time to notice a silent relay, so it calls 31 `no_holder` in `circuits` false.
- **The `busy` in `unborn` is the fault of both judges,** as in `unborn:601`: one block's hole began as another's ended, 3.8 s before the refusal. The audit now times each block's hole by itself. It also holds a `busy` beside a hole
  to the room in the blocks that it names, which it never did. Two new forgeries show both.

## 75f3700, seeds 601 to 603

A release build with later fixes; commits after it are not covered. These are the worlds nearest to them: `verified`, `ragged`, `liar`, `far`, `unborn`, `crawl`, `pairs`, `heal`, `handover`, `routers`,
`circuits`, `intruder`, `impostor`, `trio`, `drawn:602` and `drawn:603`. **16 runs, 4,691 sessions, 550,265 tokens and 177 faults. No token or digest was wrong,** no wait broke the 10 s,
and none was short of CPU. `capacity` was excused 176 times, never for a wait of over 10 s. The worlds that show P6 and K1b were not run again. Two runs broke a promise:

- **P9b**, promise 5: `verified:601` said `capacity` with ample room 5 times.
- **Promise 6, and probably the judge's fault.** In `unborn:601` two requests were refused as `busy`, for blocks 4..8, up to 16 s into a hole. But that was two holes: blocks 8..12 came back in the
  instant in which 0..4 were cut off, 3 to 4 s before the refusals, and the judge counts them as one. Whether 4..8 were really full was not checked. The judge is unchanged.

The gate at 75f3700 has the main job break nothing, with a `pace_p99` of 325 and 326 ms on the real transport. `overload` breaks 14 promises, `chats` 78, `two-sites` 5,
`flapping` 4, and `hostile`, `long-prompts` and `shared-cores` one each. [The fuzzer](fuzzer.md) fails more seeds than before.

What the fixes from 8729bcd to cb227f5 cost the main job as 700 processes, in turn on 32 cores, with seeds 401 to 403. Timers were 19 to 50 ms late, so these scores do not count.

| | broken | `pace_p99`, ms | `pause_p99`, s | near misses | CPU a token, ms |
| --- | --- | --- | --- | --- | --- |
| 8729bcd | 0, 0, 0 | 377, 376, 413 | 3.7, 3.9, 3.2 | 4, 10, 0 | 6.1, 5.9, 6.3 |
| cb227f5 | 0, 0, 0 | 409, 467, 355 | 4.2, 3.1, 3.3 | 16, 12, 10 | 6.1, 6.1, 5.7 |

## cb227f5, seeds 501 to 504

A release build with most of the last fixes; later commits are not covered. These are the twenty minutes of audit/README.md, `trio` and `friends`, six at a time on five cores.
**39 runs, 14,973 sessions, 1,126,866 tokens and 551 faults. Among honest nodes no token or digest was wrong,** no session that had a token failed but with its own gateway
or by `--stall-timeout`, and no node died. 33 runs broke nothing. **11 were `SHORT OF CPU`:** `chats`, `far`, the three `drawn`, `handover`, `routers`, `homes`, `circuits`, `hostile` and `intruder`.
A late machine is granted more, so those say less about time.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| K1b | 1 | a peer of the route lies: 4 sessions that were not verified have a wrong digest | `deceived:501` |
| the cost of C8, K2 | B3, 3 | one wait of 15.7 s while a block's only other holder lies | `deceived:501` |
| P6 | B3, 3 | 6 waits of over 10 s with every block held, up to 20 s | `heavy:501` |
| P9b | 5 | verified sessions say `capacity` with ample room, 11 times. It was 65 | `verified:501`, `ragged:501`, `far:501` |
| **new**: [no handover of a verified session](bugs/client-a-verified-session-stays-on-a-leaver.md) | 18 | its witness was told to leave and was kept, and it paused for 4.1 s. 8729bcd does the same | `trio:501` |

- **No longer seen in the worlds that showed them, on other seeds:** P4 (`growth`, `outgrow`), P7 (`queue`, `crawl`), P9a (`verified`), P9d (`heavy`) and S13b (`impostor`, which refused nobody).
- **More is refused instead.** Against seed 401, `queue` finished 64 long prompts where it had finished 99, and `crawl` 39 newcomers for 55. `outgrow` finished 5 long answers for 10, but 83 short ones for 8.
- **`capacity` was excused 832 times,** 176 of them for a wait of over 10 s: 114 in `overload:501`, 60 in `comeback:501` and 2 in `drawn:502`.

**Five drawn worlds that had broken promises at 8729bcd were then run again with their seeds:** 408, 410, 411, 413 and 414, with 2,380 sessions, 11,151 tokens and 178 faults. The faults differ,
as they follow the routes. No token was wrong, and none was short of CPU. P7, P8 and P9d no longer showed, and nobody was passed. P6 did, with 36 waits of over 10 s in `drawn:408` and `drawn:411`.
**The longest was 27 s, where it had been 19 s:** four of five slow peers were lost together. `drawn:411` also showed what is left of P9a, [P9a2](bugs/p9a2-a-verified-prompt-loses-a-holder.md).
`capacity` was excused 444 times, 12 of them for a wait of over 10 s.

## 8729bcd, seeds 401 to 414

A release build, before the last fixes. These are the twenty minutes of audit/README.md, with its four new worlds, `trio`, `friends` and a second `probes`.
**40 runs, 15,404 sessions, 1,133,769 tokens and 549 faults. Among honest nodes no token or digest was wrong,** no session that had a token failed but with its own gateway
or by `--stall-timeout`, and no node died. No run said `SHORT OF CPU`, though the machine was busy and single timers were up to 0.5 s late. But see `probes` below.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| K1b | B1, 1 | a peer of the route lies: 6 sessions that were not verified have wrong tokens | `deceived:401` |
| the cost of C8, K2 | B3, 3 | one wait of 15.9 s while a block's only other holder lies | `deceived:401` |
| P6 | B3, 3, B4 | 6 waits of over 10 s with every block held, up to 19 s. A newcomer passed one of them (K13) | `heavy:401`, `queue:401`, `slow:401` |
| P4 | B4 | 5 sessions starve with no fault, for up to 64 s | `growth:401`, `outgrow:401` |
| P7 | 7 | neither token nor refusal in 30 s, 67 times. The longest is 170 s | `queue:401`, `crawl:401` |
| P9a | B4 | 3 verified requests get no stall or refusal while a block has one holder for 15 s | `verified:401` |
| P9b | 5 | verified sessions say `capacity` with ample room, 65 times | `verified:401`, `ragged:401`, `far:401` |
| P9d | 9 | one estimate of 14 s, where 0.6 s were left | `heavy:401` |
| S13b | 5, 6 | beside invented peers, **12 requests are refused in a nearly empty swarm**, 8 as `busy` and 4 as `no_holder`, and 51 notices say `no_holder` falsely. Running sessions go on | `impostor:401` |

- **`capacity` was excused 1,128 times,** 200 of them for a wait of over 10 s: 118 in `overload:401`, for up to 31 s, and 77 in `comeback:401`.
- **The first `probes:401` failed two probes while another program had taken all of the machine's memory.** Its own clock was up to 4.9 s late for over four minutes.
  A verified request beside one holder got `busy` for `no_holder`, and a `--join` timed out. Every other world had ended by then. The second run, with memory free, held.
- **New: [a command's time to join is not counted](bugs/commands-joining-is-not-counted.md).** It showed in `trio:101`, which was run outside the totals to try the mended check.
  That request was also told `busy` beside three idle holders, 6 s after a hole. `first_token::refusal` calls any repair that is unfinished at the last chance `busy`, as in `impostor`.
- **The new worlds.** `routers` and `circuits` broke nothing, and no wait in their trial with seed 405 passed 4.5 s. Nor did `intruder`, or `impostor` before the peers were invented.
  Their first trial, with seed 400, showed three faults of their own, which were mended before they were added: a router's new address broke the audit's own calls to
  the gateway behind it, a route through the poser counted as false, and so did `no_holder` 4 s after a lone holder's relay had frozen.

**28 more runs, with seeds 406 to 414,** went to worlds outside those twenty minutes: `slow-friends`, `conversations`, `liars`, `long-prompts`, `long-answers`, `flap`, `lonely`, `split`,
`blink`, `single`, `churn`, `twice`, `small`, `stragglers`, `real`, `intruder`, `routers` and `circuits` twice each, and eight of `drawn`. **10,542 sessions, 882,690 tokens and 490 faults.
No token or digest was wrong,** and none was short of CPU. `capacity` was excused 869 times, 10 of them for a wait of over 10 s.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| **new**: [a client's router is renumbered](bugs/net-a-client-s-router-is-renumbered.md) | 5 | 3 false `no_holder`, and a pause of 9.95 s. Tried apart with round trips of 120 ms, it breaks B3 too | `routers:406` |
| P6, K13 | B3, 3, 23, B4 | 68 waits of over 10 s, up to 19 s. Newcomers passed 14 of them | `drawn:408`, `411`, `413`, `slow-friends:406` |
| P7, P9a | 7, B4 | 9 late first tokens, up to 43 s, and 2 holes that were not told | `drawn:411` |
| P8 | 6 | a full swarm tells 13 verified requests that a holder is lacking | `drawn:410`, `414` |
| P9d | 9 | 9 estimates, up to 78 s too long | `drawn:408`, `410`, `411` |

**Three faults of the check were mended.** A node may now exit with `unreachable` only if it has no old `--data` and nobody to join by, in the stories and in `judge/` alike; four
new forgeries show that. The third is the one breach of promise 23 in the first 40 runs. In `drawn:402` a block's two holders flapped out of step, and a verified session got 6 tokens in 6 s in which
they were never both within reach. Each chain had run ahead in its turn, as VERIFIED.md allows. The judge now asks that the lone holder stay the same, and still catches its forgery.

## 1d520ab, seeds 301 to 303

A release build with all of these fixes of the protocol and the transport: `storm`, `verified`, `heal`, `liar`, `handover`, `comeback`, `pairs`, `chats`, `dht`, `homes`,
`unborn`, `hostile`, `drawn:302` and `drawn:303`. **14 runs, 8,749 sessions, 832,678 tokens and 339 faults. No token or digest was wrong.** Only `verified` broke promises:
P9a three times and P9b 48 times. `capacity` was excused 367 times, 48 of them for a wait of over 10 s. The worlds that show P4, P6 and P7 were not run again.

What those fixes cost the main job as 700 processes, old and new in turn on 32 cores (`relay lab run scenarios/lanternfish.toml --out DIR --settle-s 30 --set tail_s=60`,
seeds 301 to 303). Timers were 68 to 127 ms late, so by the lab's own rule none of these scores count.

| | broken | `pace_p99`, ms | `pause_p99`, s | CPU a token, ms | memory, GB |
| --- | --- | --- | --- | --- | --- |
| cd07f71 | 1, 1, 1 | 576, 500, 479 | 4.9, 3.6, 4.1 | 7.4, 6.6, 6.5 | 39.4 to 40.7 |
| 1d520ab | 0, 0, 0 | 496, 546, 481 | 6.0, 4.4, 3.8 | 7.0, 7.1, 6.7 | 37.6 to 39.2 |

Simulated, in the gate, it broke nothing, and its `pace_p99` was 329 and 320 ms with the real transport, against 328 and 317. Some of the gate's other runs were worse, within
their limits: `overload` had 185 long waits for 9, `chats` 74 for 63, `flapping` 10 for 4 and `two-sites` 8 for 3, and `hostile` and `shared-cores` broke 2 promises each where
they had been clean. A seed's count can swing tenfold. [W1](bugs/w1-k8-herds.md) says what `overload`'s waits are.

## aabf578, seeds 138 and 201 to 204

A release build with most of the fixes; later commits are not covered. These are the twenty minutes of audit/README.md, and `drawn:138`.
**34 runs, 15,409 sessions, 1,035,878 tokens and 392 faults. Among honest nodes no token or digest was wrong,** no session that had a token failed but with its own gateway
or by `--stall-timeout`, and no node died. 25 runs broke nothing. None was short of CPU, though the machine was busy and single timers were up to 0.5 s late.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| K1b | B1, 1 | a peer of the route lies: 6 wrong digests in 9 sessions that were not verified, 4 with wrong tokens | `deceived:201` |
| the cost of C8, K2 | B3, 3 | **new**: one wait of 16.3 s, described below | `deceived:201` |
| P6 | B3, 3 | 6 waits of over 10 s with every block held, up to 21 s | `heavy:201` |
| P4 | B4 | 6 sessions starve with no fault, for up to 65 s | `growth:201`, `outgrow:201` |
| P7 | 7 | neither token nor refusal in 30 s, 73 times. **The longest is 171 s** | `queue:201`, `crawl:201` |
| P9a | B4 | 3 verified requests get no stall or refusal while a block has one holder for 15 s | `verified:201` |
| P9b | 5 | verified sessions say `capacity` with ample room, 109 times | `verified:201`, `ragged:201`, `far:201` |

- **The new wait.** A block's honest holder is paused for 15 s, and its only other holder lies. At cd07f71 that ended the session. Now it waits, goes on 1.3 s after the honest
  holder wakes, and is exact. The judge counts the liar as a holder. Meanwhile the session is told `capacity` four times, which is false, and passed only because a timer was late.
- **No longer seen in the worlds that showed them:** P1 and P2 (`drawn:138`), K2's ended session, P9e, G1, G2, G4, G7, G9 to G12, G14, N7, N10 and L2.
  P8, P9d and K14 did not show either, but are open. P5's seed was not run.
- **`capacity` was excused 877 times:** 657 notices as room or compute was not surely ample, 4 as the machine was late, and 216 waits of over 10 s as the KV caches were short.
  135 of those waits are in `overload:201`, and 73 in `comeback:201`. To compare, `overload:201` was run twice more, outside the totals: cd07f71 had 73, and aabf578 then 71.
  The longest was 30 s each time.

**The finding in `trio:101` at cd07f71 was reviewed independently, and is the check's fault.** The peer started at 141.2 s, and exited at 150.1 s. All that time both others
were paused or cut off, but for two instants of 1 ms and its first 2 ms. Tried apart at both commits, a peer whose `--join` is silent exits with `unreachable` on an empty folder, and keeps
trying on an old one, as promise 54 says. The second complaint follows from the first: `Node.start` calls any folder that exists `old`, and the record learns of a wipe only
from a peer that comes to listen. The story is still unchanged. Its replacement should excuse only a peer with an empty disk that could reach nobody, and start it again.
`judge/nodes.py` is no model for that: its promise 61 excuses any `unreachable` at a start, without asking whether somebody was in reach.

## b9542b0, seed 106

Only `hostile`, `tools`, `founder`, `apis` and `calm`, on a debug build: 834 sessions, 71,581 tokens and 18 faults. **Every promise held**, so G1, G2, G4, N10 and L2 no longer show.
From here on a node's memory includes that of its children, which now run its templates and grammars.

## 1bd9817, seeds 104, 105, 132 and 170 to 172

A debug build with the first fixes. **34 runs, 14,309 sessions, 993,303 tokens and 447 faults. Among honest nodes no token or digest was wrong.**
9 runs were short of CPU. `capacity` was excused 986 times, 173 of them for a wait of over 10 s.

- **Gone:** G7, G9, G11, G12, G14, N7, P5, and G10's five fields.
- **Still there:** K1 and K2 (`deceived`); G1 and G4 (`tools`); G2 (`hostile`); N10 and L2 (`founder`); P4, for up to 84 s (`growth`, `outgrow`); P6, 20 s (`heavy`);
  P7 (`queue`, `crawl`, `drawn:132`); P8 (`drawn:132`, `172`); P9a and P9b (`verified`, `ragged`, `far`); P9d (`heavy`).
- **P6 with K13**, in `drawn:171`: 13 sessions waited for up to 14 s with every block held, while newcomers were let in and got tokens.

## cd07f71, seeds 101 to 145

**99 runs, 44,512 sessions (refused ones included), 2,015,047 tokens and 1,663 faults. Among honest nodes no token or digest was wrong,** and no session that had a token
failed, but with its own gateway or by `--stall-timeout`. No new bug was found. The runs shared six cores, four to seven at a time.

| worlds | seeds | runs | sessions | tokens | faults |
| --- | --- | --- | --- | --- | --- |
| `drawn`, and 30 worlds of load and faults | 102 to 145; 101 | 74 | 39,897 | 1,779,778 | 1,430 |
| the eleven new worlds, from `hostile` to `folders`, some in early forms; `calm`; six stories | 101 to 103 | 25 | 4,615 | 235,269 | 233 |

Not run, for want of cores or time: `seventy`, `crowd`, `busy-gateway`, `slow-friends`, `long-prompts` and `checkpoint`.

| bug | broke | how | world:seed |
| --- | --- | --- | --- |
| K1 | B1, 1 | a peer of the route lies: 7 wrong digests in 12 sessions that were not verified, 4 with wrong tokens | `deceived:101` |
| K2, C8 | 2 | a stand-in that lies ends a session, although its honest holder comes back | `deceived:101` |
| G14 | 34 | stored responses are lost at each restart of their gateway | `stored:101` |
| G4 | 28, 32 | an integer of 23 digits becomes a float | `tools:102` |
| N7 | 49 | `relay export` replaces a model | `folders:103` |
| G1, G2 | 78, 61, 2 | one request takes the gateway to 3 GB, and its honest sessions with it | `tools:102`, `hostile:101` |
| G7, G9 | 78, B4 | unread refusals take 1 GB; a running answer is ended as `busy` | `hostile:101` |
| P1, P2 | B3, B4, 7, 8 | 16 requests hang in an idle swarm; 38 streams get no byte for up to 141 s; 5 are refused late | `drawn:134`, `138` |
| P6 | B3, 3 | 195 waits of over 10 s with every block held. **The longest is 79 s, twice what was known** | `heavy:101`, `drawn:110`, `133` |
| P4 | B4 | 7 sessions starve with no fault, for up to 67 s | `growth:101`, `outgrow:101` |
| P7 | 7 | neither token nor refusal for up to 162 s, 87 times | `queue:101`, `crawl:101`, `drawn:102`, `110`, `135` |
| P5 | 53, 61 | without gossip no peer finds its weights, and gateways exit for want of the head | `drawn:132` |
| N10, L2 | 57, 6, 16 | the founder comes back alone; while it is off, members are shut out | `founder:101`, `103` |
| P8 | 6 | 52 verified requests are told `no_holder` with two holders of every block | `drawn:105`, `127`, `129`, `131` |
| P9a | B4 | only `progress` in a hole; also for verified requests whose block has one holder left, for 22 s | `drawn:102`, `verified:101` |
| P9b | 5 | verified sessions say `capacity` with ample room, 98 times | `verified:101`, `ragged:101`, `far:101` to `103` |
| P9d | 9 | 12 wild estimates | `small:101`, four seeds of `drawn` |
| P9e | 41 | `/health` is 503 20 s after a hole has closed, from a survey that old | `unborn:101` |
| K14 | 5 | `no_holder` 5.5 and 6.5 s after a holder was back | `drawn:127`, `131` |
| G10, G11, G12 | 29, 30, 37, 42 | five fields are neither obeyed nor refused; two hang-ups go unnoticed; a refused prompt is logged | `fields:102`, `hangups:101` |

**`capacity` was excused 2,636 times.** 158 waits of over 10 s passed because the KV caches were short. 2,456 notices were believed because room or compute was not surely ample,
11 because a lone holder was replaying, 9 because a verified session lacked a holder for one chain, and 2 because the machine was late.

Round trips of 40 to 160 ms with up to 2% loss (`far`), and liars beside verified sessions (`liar`, `liars`), broke nothing but P9b.

**One finding is the check's own fault.** In `trio:101` the storm restarted a peer on an empty disk while both others were cut off. It exited with `unreachable`, as it should, and
`nodes_behave` reported that, and then its new identity. The story is unchanged: it should start such a peer again, as the other worlds do.

## Before cd07f71

Until then the audit was only the stories, and `slow-friends` was called `slow`. At 6d5efae they failed 4 of their 28 checks; all 213,687 tokens of 6,167 sessions
were exact and in order, and no session failed. The run before was at 63fef36, and one at 5fa5610 had a load average of about 80. This file at cd07f71 has their tables.

No run had a wrong token, a failed session or a leak between keys.

| finding | world | at 6d5efae |
| --- | --- | --- |
| A session had no token for 12.7 s, 10.1 s of them after a peer of its route was killed. It moved to one holder, stalled for `capacity` there, and moved again | `slow` | **there**, once; not in the run before |
| As a second holder returns, a newcomer gets a token 0.08 s before a verified session that had starved | `trio` | **there**, once; not in the run before. LIMITS.md allows it |
| `replaying` says that 13 to 108 s are left, and the token comes within 2.1 s. The estimates in `long-prompts` held | `crowd`, `slow`, `conversations` | **there**, 11 times; 13 in the run before, and 102 at 5fa5610 |
| The last lone holder still counts two hops 2 s after all sessions have ended | `crowd` | **there**; one hop in the run before |
| Peers changed chains in a verified session that had lacked holders. Both chains had probably started anew, which cannot be seen from outside | `crowd` | not seen; once in the run before. VERIFIED.md allows it |
| From 3 to 10 s after the heal, 188 newcomers were told that every holder was full. The KV caches were at most a quarter full, and the last old session had resumed after 4.4 s | `busy-gateway` | in neither run; seen at 5fa5610, and no fix was aimed at it |
| A stall says `capacity` or `no_holder`, or a refusal `busy`, though there are holders with room. Most came in 8 s in which the machine was very busy, the others in the seconds after a fault or a return | `crowd`, `conversations`, `checkpoint` | in neither run; 79 times at 5fa5610 |
| After a restart of all nodes, sessions queue on the first two peers to return. One waited 10.3 s at 5fa5610 | `slow` | in neither run, and not fixed |
| When a block's holders returned, starved sessions of one gateway waited for up to 13 s, and newcomers passed them | `crowd` | in neither run; last seen at db8346d |
| Where tokens take seconds, waits of 5 to 11 s had no notice within 5 s | `slow` | [fixed](stalls.md) |
| `status` listed a dead peer | most | fixed |
| With no fault, three answers of 3,000 tokens were admitted to a KV cache of 4,096, and the oldest starved | `long-answers` | fixed |
| A gateway that was paused blamed its first hops for `capacity`, and one that was cut off said `capacity` for `no_holder` | `crowd` | fixed |
| A stall before the first token had no `resumed` | most | fixed |

### Checks that were wrong

- `reasons_are_true` doubted `capacity` wherever the swarm had room. It is true in three more cases, now listed in
  `capacity_is_short`: a client that was itself held up, a lone holder that is busy with replays, and a verified session whose
  holders have all been in one of its chains. A new forgery shows that an invented shortage is still caught.
- The probes expected penalties and `n` to be refused, and `busy` for a request that no KV cache can hold. The gateway now obeys
  the former, and the latter is `bad_input`. They now compare each field's answer with the reference, and fill a peer before they expect `busy`.

The twelve earlier rounds, on the first control plane,
are in this file at commit 30e4102. Other entries that name a round or a finding by number mean those.
