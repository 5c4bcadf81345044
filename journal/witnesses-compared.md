# Witnesses beside two pipelines, and what the comparison mended

**Decision.** Witnesses could become [the only way of verifying](one-pipeline.md) once they broke no more promises than two pipelines, in the scenarios at the defaults and in the fuzzer.
They did in all but one mode of the fuzzer, and that was mended first.

## The comparison

All is simulated at 8abaa720, one run each. Two pipelines' scenarios are [as recorded](defaults-gated.md), and `herd` has the ideal transport here and the real one there.

| | two pipelines: broken, refused | witnesses: broken, refused |
| --- | --- | --- |
| `herd-defaults`, seed 1 | 21 long waits, 69% | 1 long wait, none |
| the same, seed 2, with the first mends below | 71 long waits, 27% | 19 long waits, 0.3% |
| `agents-defaults`, seeds 1 and 2 | 13 and 2 long waits, 10 and 13 late first tokens, 17% to 19% | 15 and 2 long waits, 0 and 3 late first tokens, 0.8% and 6.6% |
| `friends-defaults`, seeds 1 to 3 | 3, 1 and 1, 2.5% to 3.6% | refusals only: 0.6%, none and 1.8% |
| `liars`, seeds 11 and 12 | not run | nothing |

| `relay lab fuzz`, the same seeds | seeds | two pipelines failed | witnesses failed |
| --- | --- | --- | --- |
| with no option | 20600..20900 | 1 | 1, the same |
| `--liars` | 20000..20300 | 1 | 0 |
| `--liars --where-possible --cache-ends --drafts` | 20300..20600 | 0 | **6** |

In half of the seeds with `--liars` alone, witnesses met a forger of receipts in place of the other liars, so that row's worlds differ.

## The mends

They were built in eight batches, so it is the trace of each seed that says which mend cured it. No gain was measured by itself but the one that is given.

| fault | mend | seeds |
| --- | --- | --- |
| [a convicted sole holder's wider hop vouched for it](bugs/verifying-a-convict-s-wider-hop-vouches-for-it.md) | such a receipt is not proven | 2543 |
| a route that was closed to make room for a witness was never planned again | it is, once the refusal has passed | 20462, 20515 |
| a sole holder could not cache its unverified blocks twice | its wider hop is closed, and comes back in parts | 20462, 20571 |
| a holder was asked to be a witness for each of several hops, and had rows for two | it is offered as one witness for all | 20436 |
| a sole holder needed three or four replicas | the session's limit allows for them, and a successor without that room is taken as one of two | 109, 20372, 20506, 20513 |
| a replay's inputs are freed only when half can go, so two replicas took the rows of three | a peer frees them before it evicts. Near that limit a client sends no drafts | 1074, 1285, 1333 |
| closed witnesses still kept their peers out of the next route, which so had the same pieces | only those that exist do | 1493, 4169 |
| each witness that was asked for was shown, and then its refusal | they are shown once granted, and a dispute's further ones too | 20456, 1053, 5177 |
| an outvoted peer that could not be spared replayed every 30 ms, and each dispute restarted the test that would have convicted it | the test is left to end, and a second try is a rematch | 199, 20397 |
| witnesses were planned for a target that had just been closed, and bound the next | the target is dropped with its replicas | 6107 |
| a sole holder's replicas were counted up to four, and it needed five | all count. Below half a KV cache the session then waits for other holders, and does not end | 2072, draws 61 and 66 |
| a change of sole holders had a slow token called `repairing` | only a failure does | 5061, 7287 |
| a target took a witness from a route that still worked | it stays a witness until the switch | in a story, the pause fell from 5.0 s to under 1 s |
| the known-answer test is also set to bystanders, so a convict was named to later sessions | only a new conviction is news | found by reading |

Two more came of traces of `agents-defaults`. A hedge that had begun was swapped for a new replica on the same peer, three times in 3 s, as only the old one had a quote. And a witness that ends at its hop's tap
was priced as if that hop could not send its rows. With both, seed 1 had 12 long waits for 15, and 15 again on a later build: no gain that one run can show.

## The fuzzer since

No run gave a wrong token in a verified block. That is 20,750 runs, of which 450 repeat an earlier build's seeds. Only the 5,300 of the second table were made with the last protocol.

| build | `relay lab fuzz` | seeds | other failures |
| --- | --- | --- | --- |
| with all the mends | `--forge receipts`, half with `--drafts` | 3,700 | 2 false `no_holder`: 101223, and 111276 with drafts |
| | `--liars --drafts` | 1,950 | 2 false `repairing`: 121490 and 121550. 2 newcomers went first: 121279 and 121631 |
| with all but the last | `--forge receipts --drafts`; `--liars` | 1,400 | 2 |
| with all but the last three | `--liars --where-possible --cache-ends --drafts` | 400 | 2, of which 6107 has been mended since |
| | the same without `--cache-ends` | 400 | 1, mended since. Two pipelines failed none of these |
| | other modes with liars | 3,100 | 3, of which two pipelines share one |
| earlier ones | modes with liars | 4,500 | 21, from which most of the mends came |

| `relay lab fuzz` at ff404cc4 | seeds | other failures |
| --- | --- | --- |
| `--forge receipts` | 7700000..7701300 | none |
| `--forge receipts --drafts` | 7702000..7703300 | 2 [false routes](bugs/notices-a-verified-token-comes-through-a-hop-that-is-not-shown.md): 7702916 and 7703275 |
| `--liars` | 7707000..7707600, 900000..900200 | 1 false `repairing`: 900016, not traced |
| `--liars --drafts` | 7705000..7706000 | 1 false `repairing`: 7705205, not traced |
| `--liars --where-possible --drafts` | 900200..900500 | 1 false `repairing` while a witness was frozen: 900493, not traced |
| the same with `--cache-ends` | 7704000..7704400, 900500..900700 | none |

The six failures in the first table's top two rows were read from their histories and logs. Two pipelines were not run on those seeds.

| seeds | what happened | belongs to |
| --- | --- | --- |
| 111276 | a cut spared one of a block's 27 holders, and the client spoke before it had heard from that one | [K14e](bugs/k14e-notices-in-rare-storms.md) |
| 101223 | peers came and went, and the block's only holder had served for 0.2 s. Its own draw passes now, and this is draw 3, one of 10 in 25 that fail | the same |
| 121490, 121550 | a dispute was computed again on the same peers | [a dispute passes for a repair](bugs/notices-a-dispute-passes-for-a-repair.md) |
| 121279 | a prompt had met liars in most holders and waited for a second, while another client's newcomer knew nothing against them | [P9a3](bugs/p9a3-a-verified-prompt-is-passed.md) |
| 121631 | an answer waited a minute for steps and replays on very slow peers, and a newcomer was served by others | [a newcomer passes in a storm](bugs/admission-a-newcomer-passes-a-starving-session-in-a-storm.md) |

## Wrong guesses

- **Letting a peer keep 64 rows too many** before it evicts a running replica. The simulator holds peers to their bound, and rightly failed it.
- **That tries which had been cut short made the planner repeat a chain's pieces.** Forgetting them changed nothing. It was the witnesses' places.
- **That a witness and a hop fit one peer only up to two thirds of its KV cache.** That limit cured the replays, but refused requests that two pipelines had served. The third share was only inputs that had been computed.

## What is left

- **`agents-defaults`.** All 15 long waits of seed 1 were traced, and each is a hop or a witness whose spare had not filled or was lost too. A replay of 45,000 rows takes 10 s of a 300 Mbit/s link and as long to compute,
  so no choice of a replacement would do. Only 60% to 70% of hops have a current spare: [a long context is uncovered while it is copied](bugs/copies-a-long-context-is-uncovered-while-it-is-copied.md).
- **`herd-defaults`, seed 2.** Two of the three peers that vanish hold the same blocks, so many sessions lose two of their three replicas there. The replays then queue for up to 25 s on 100 Mbit/s uplinks, and hedges add to those queues.
  [verified-herds.md](verified-herds.md) has the trace, and a change that makes it rarer.
- **[`repairing` with no new route](bugs/notices-a-dispute-passes-for-a-repair.md).** A dispute that is settled by computing the held tokens again is called a repair, and shows the user no other chain, which the check takes for a false notice. Seed 3249 of
  `--liars --real-transport --drafts` is one.
- **Many routes where many lie at once.** Seed 4430 of the mode with `--cache-ends` has four liars, and shows ten routes in one wait. Seed 6161 shows nine, and was not traced.
