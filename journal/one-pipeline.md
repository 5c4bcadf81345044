# Witnesses are the only way of verifying

**Decision.** A verified session has one pipeline and [witnesses](witnesses.md), and is held to its [receipts](receipts.md). The second pipeline is deleted, with its switch.
Ordinary sessions keep disputes of their own.

## The problem

Two designs of verifying lived side by side, and the slower was the default: at a public swarm's defaults the main job's `pace_p99` was 570 ms, against 273 with witnesses.
One struct served ordinary sessions, two pipelines and witnesses, and most of its methods asked which it was. The tests of verifying held only two pipelines to their word, but for a part of `strangers`.

## What went

| | before | after |
| --- | --- | --- |
| `client/verify`, lines with its tests | 4,944 | 3,616 |
| its constants | 24 | 19 |
| the protocol's lines | 46,414 | 44,954 |
| its constants | 691 | 685 |

These count the deletion and the first mends below, and no other change. Later mends brought `client/verify` to 3,684 lines, with the same constants.
Sides, partitions, recruits and lineages are gone, with the rules for a sole holder that cached a session twice. `Verifier` is now a pipeline and one of two checks.

Unverified sessions are untouched in the simulator: `smoke`, `return`, `lan`, `friends` and 40 ordinary seeds of the fuzzer wrote the same histories before and after, but for the sizes of structs and the strategy's name.
None of those has a liar, so an ordinary session's disputes rest on the tests of `strangers`.

## What the old tests found

With the default turned, 17 tests of `strangers` and a dozen stories failed. Each was first taken for a fault of witnesses, and these were.

| fault | mend |
| --- | --- |
| [a dispute outlived its receipts](bugs/verifying-a-dispute-outlives-its-receipts.md), and stalled an answer for good | it stops asking for a third holder |
| [a quick answer never regained its witness](bugs/verifying-a-quick-answer-never-regains-its-witness.md) | a witness in the background may lag by 300 ms |
| two faulty holders then ended a right answer | while three differ in the test, the answer waits |
| [a successor's contradiction was forgotten](bugs/verifying-a-successor-s-receipts-come-too-late.md) if it left at once | a mismatch waits for its receipts |
| [a witness across a cut got no bridge](bugs/verifying-a-witness-changes-sources-and-gets-no-bridge.md) | a silent link is not blamed |
| an honest peer that was outvoted together with a liar stayed barred | it is cleared once that liar is convicted |
| a silent peer that two others had outvoted was not convicted, since it had passed the test before its fault | its earlier answers do not count |
| a sole holder that turned faulty was not caught | it takes the known-answer test every 10 s |
| computing a dispute again counted as progress, so the stall time-out came late | a dispute that rests ends at that time-out |

Two pipelines caught such a sole holder only by luck, when its fault began between their two steps. The test now finds it whenever the fault lasts. A client's sessions ask in the same moment, so that few runs answer them all.

One more was found by reading. A verified session asks a standby for room before it migrates to it, and that rule looked for two chains, so witnesses had been measured without it. It is on again.

Two of these were listed as tests that "say what only two pipelines do". That was a wrong guess, made without tracing them.

## Promises that changed

| was | is | why |
| --- | --- | --- |
| no peer is in both chains, or changes sides | no peer is the witness of its own hop | the ledger counts peers on ways, and has no sides |
| a verified follow-up starts only from a verified turn | it starts from any | the running hashes in its first receipts cover the prefix |
| five tokens may come after a peer's death | 64 | 32 by which the ring leads, and 32 that wait at the gate |
| `unverified` comes just before the tokens that it concerns | up to 31 sooner | it follows the tokens that are picked, so a small witness is also given up that much sooner |
| a request fits half of a sole holder | all of it, unless it needs over two replicas there | it is computed once |
| a sole holder with no room for both chains shares them with a newcomer | it keeps the one that it has | |

The audit's list has the first three as promises 114 and 115.

## When a swarm is full

Witnesses were measured with a swarm counting as full at 75% of its KV cache, and everything else at 37.5%. The plan was to keep only the 75%. But the lower mark brings on the reserve for replays, without which
[`overload` breaks a promise](outdated.md), and no unverified scenario had been run at 75%. The mark is where hops no longer all have room for a standby, and a witness needs none of its own.
So it is now 37.5% times one plus the share of a peer's active replicas that are verified. That gives both measured cases back. A mixed swarm has not been run, and an idle peer takes the lower mark until its first session.

## Why ordinary sessions are not on the ledger

The plan was that an ordinary session which meets a mismatch or a NaN turns witnesses on, and that `verify/ordinary/`, 970 lines, goes. It was designed and not built.

- **The ledger has no sheet for the last delivered position.** The client knows only that row's hash, and a lost hop's receipt would have to be inferred from its neighbours'.
- **It must go on with one holder of each block.** A verified session waits for a second holder that is full, slow or lying. So the audit would need a second rule for whom to trust, and one for turning witnesses off again.
- **One word against another is decided by the delivered row.** If the lost hop's replacement lies and one honest holder is left, the ledger sees a split. Only the client's own row shows which side reproduces the tokens.
- **A NaN waits for an absent holder's opinion**, where a verified session would soon go on with the survivor.

That is a second policy inside the audit, and probably no shorter than what it would replace. So that code was only cut down to one pipeline. What the two checks do share is the test, the record of convictions, and `verify/holders.rs`.

## What is left

- With `scripts/gate` on a debug build, `liars:real:1` broke no promise, and each of five seeds of `friends-defaults:real` only its limit of refusals, with 1.1% to 1.9%. But they took 676 and about 70 s of CPU on a crowded machine,
  where `costs.toml` has 270 and 10. How much of that is the build's, and how much the witnesses', was not measured.
- Admission still lets verified sessions fill only half of the smaller of two holders (`server/second_chain.rs`), and a peer that moves leaves twice a session's room (`placement/sessions.rs`). Both date from a sole holder's caching two chains.
- In the small world of [VERIFIED.md](../docs/VERIFIED.md#what-it-costs), a verified chat's median first token took 1,183 ms, where two pipelines were recorded with 835. That was not traced.
- The pause beside [many liars](bugs/k17-admitted-limits.md) was expected to shrink. Its test still fails.
