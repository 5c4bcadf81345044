# Pieces: cut early, and make them free

## The problem

Among friends, one large peer often stands beside several small ones. A verified session then needs several replicas on the large one, its *pieces*: one for each small hop that it witnesses,
or for each stretch of verified or unverified blocks. Pieces take no more KV cache, but each kept its whole output log, and a peer has memory for two rows a position.
Tests on real processes found nine faults of this one cause. Our own tests and the fuzzer had mostly had equal spans.

- [An answer hung, and idle swarms said `busy`](bugs/verifying-an-answer-hangs-beside-a-holder-of-all-blocks.md), at a third of a KV cache or less.
- To spare pieces, hops were left whole. So [a lost witness made a sound hop replay](bugs/verifying-a-lost-witness-makes-a-sound-hop-replay.md), and [a returning holder stayed idle](bugs/verifying-a-returning-holder-of-some-blocks-is-no-witness.md).

Peer and client each had a count of what fits, and the two differed. About ten rules in the client worked round the limit.

## The design

1. **A session's replicas on a peer count as one log** (`KvStore::peaks`). Peer and client have one count: positions in each block.
2. **The other logs are a cache** (`server/pieces.rs`). A peer that is short of memory has pieces forget the rows that they have sent, witnesses first. Hashes and a tail stay.
3. **Unsent rows cannot be forgotten, so a piece waits for a reader that is far behind.** The pieces that are catching up share half of the memory as their leads.
4. **Rows pass from piece to piece at once**, and count against no link.
5. **Hops are cut from the start at *seams*** (`client/pipeline/seams.rs`): where a holder's span ends beside a block with at most two holders. A session keeps its seams, for holders that return.
6. **The planner prices forgotten rows** at the time to compute them again, with all the pieces before that have forgotten theirs.
7. **If such rows are needed all the same, the client decides** (`client/pipeline/forgotten.rs`). The reader takes the other chain's rows, or those that the client has saved. Failing that, its source starts again in its place,
   but only if tokens wait for the reader.

The ledger is untouched, so its rule stays sound. A status has one more byte.

## What else was weighed or tried

| option | outcome |
| --- | --- |
| one replica that gives receipts at inner boundaries | Not built. The witness behind a lost one needs that boundary's rows too, which are the very memory that runs out. A worker would stop at each such boundary, which on a GPU is a call and a copy |
| pieces for verified sessions only | Two tests failed, since an ordinary repair passes a peer twice too |
| the peer ends a piece whose forgotten rows are asked for | The first design. Any reader, even a standby, could so make a hop replay. Each piece of a cascade took a refusal and a plan, and a second rule in the client had to forestall that |
| seams beside three holders too | [Two losses](bugs/verifying-two-losses-make-a-sound-hop-replay.md) then cost 4.3 s for 17. With the first design, 10 of 1,000 seeds failed for 8 |
| going on without a witness that cannot confirm within 6 s | Not built: whoever can slow a witness could then have a hop go unverified |

Three wrong guesses:

- The first design failed more seeds than the code before it, nearly all with 9 to 13 routes in one wait. We blamed cascades through forgotten rows, and restarting sources in place cured none.
  Traces showed answers that [had outgrown a peer, and left it one piece at a time](bugs/verifying-an-outgrown-peer-is-left-piece-by-piece.md).
- We took pieces to cost next to nothing, since a token took 26.9 ms in six of them and 26.2 in one. But a prefill's rows were rationed between pieces as if they crossed the link: 1,000 positions in four pieces
  had come to 422 after 2 s. A test of the peer alone showed it.
- A leaving hop in two pieces was repaired in one, whose witness was at hand, and nothing planned for the other until the next review. That paused an answer for 4.3 s. A route that still has a leaver is now planned again at once.

## Results

On real processes all nine faults are gone. A prompt of 4,000 positions is served in eleven pieces from a KV cache of 4,096, which had allowed 744.

Failed seeds of `relay lab fuzz --liars --where-possible --drafts`, and in brackets those with a session that stood still for good:

| further flags | seeds | before | the first design | now |
| --- | --- | --- | --- | --- |
| `--unequal` | 0..1000 | 9 (0) | 8 (0) | 6 (0) |
| `--unequal --cache-ends` | 0..1000 | 17 (5) | 10 (0) | 9 (0) |
| `--cache-ends` | 0..3000 | 11 (1) | 15 (0) | 10 (0) |

Those seeds guided the work. These are fresh, and were run once [a question's notice](bugs/notices-a-question-passes-for-a-repair.md) had been mended too:

| further flags | seeds | before | without that mend | now |
| --- | --- | --- | --- | --- |
| `--unequal` | 100000..105000 | 29 (0) | 34 (0) | 25 (0) |
| `--unequal --cache-ends` | 100000..102000 | 21 (8) | 14 (0) | 1 (0) |

So pieces pay where KV caches are tight. Elsewhere the seeds that fail are mostly disputes, which are [called repairs](bugs/notices-a-dispute-passes-for-a-repair.md) or
[let newcomers pass](bugs/admission-a-newcomer-passes-a-verified-answer-that-lacks-a-holder.md), and 25 for 29 is within chance. Two of the 25 have [a false route](bugs/notices-a-verified-token-comes-through-a-hop-that-is-not-shown.md), and none of the 29.

Seed 103863 has a wrong token, in blocks that were named as unverified. It is a follow-up that inherited a sole holder's lie from its earlier turn's KV cache, as the trace shows. The fuzzer excuses that only
if the session reported cached tokens, and this one did not, since other hops had to replay. The fuzzer was left as it is.

Ordinary sessions change too, where two hops follow each other on one peer. One seed of a third of the main job, unverified, gave 2,143 tokens a second for 2,135, a median pace of 325 ms for 317, and a 99th percentile of 413 for 413.

## What seams cost

**They are not free where peers are short of compute.** `friends-defaults` has about three laptops a block, so most hops are cut. Simulated, with seams switched off and on in one build:

| seeds 2 to 5 | tokens a second | median pace, ms |
| --- | --- | --- |
| no seams | 35.1, 30.0, 32.1, 32.7 | 173, 201, 194, 186 |
| seams | 28.9, 25.2, 28.1, 28.7 | 211, 241, 220, 203 |

Switching off rounds, second spares or the new limit on moves changed next to nothing there. The likely cause, which was not traced, is that each piece waits for a batch of its own.
A batch could pass one piece's rows to the next as it goes. The cost is kept, since without seams answers hang.

An independent test found one more cost. A new client cuts its hops at seams on older peers too, which count every piece's log. Beside three small peers, one of 2,048 positions then refused a prompt of 650.
So the changelog says to upgrade peers first.

## What is left

- [Rows that all three of their keepers lack](bugs/verifying-forgotten-rows-are-needed.md) are computed again while tokens wait, and never for a reader in the background.
- [A hop that began beside three holders is whole](bugs/verifying-two-losses-make-a-sound-hop-replay.md).
- A client from before this change does not read `old_rows`. If it needs forgotten rows, it takes their source for stuck.
- The planner still prices each piece's step as if its row were sent, which counts a little against a large peer on a thin uplink.
