# A recurrent state is a short log, and is kept for every 1,024 positions

**Decision.** Three of Qwen3.5's blocks in four have a state in the place of keys and values. A session's *live* state is a log of what each position
adds, which we sum after every 256 positions. Drafts are taken back by cutting that log. Of the past, only the sum at every 1,024th position is kept, and a follow-up
that starts between two of those computes again from the earlier. A peer charges each replica for its live state.

At first the whole log stayed, and the protocol knew nothing of it. The sections up to [Dropping the past](#dropping-the-past) tell of that design, whose bits we still give.

## The problem

Each value head has a matrix `S` of 128 by 128. A position decays it, and adds `key ⊗ update`, where the update is a share of `value - S·key`.
In the 397B that is 4 MB for a block and a session, and each step overwrites it. Four things need more than the latest state:

| | needs |
| --- | --- |
| a replay | the bits of the single steps, though it comes in chunks of any size |
| a follow-up | the state at any page of 64 positions, in a clone, while the original may go on |
| drafts | the state up to 32 positions ago |
| admission | memory that is proportional to positions, since that is all that a peer counts |

Other engines prefill by chunks of matrix products and decode by the recurrence. The two round differently, so we can have only one.

## Options

The figures are arithmetic, for one recurrent block of the 397B with 16 bits a number.

| | a position | each session besides | |
| --- | --- | --- | --- |
| undo the steps | 0 | 4 MB | not exact: a decay cannot be divided out again |
| a state for each page, and the last 32 steps | 64 kB | 9 MB | simple, and the largest |
| a state every 1,024 positions, and compute again from there | 4 kB | 9 MB | a follow-up prefills up to 1,023 more; the protocol must ask where a cache can be cut |
| the same, and the block's inputs, to catch up by itself | 12 kB | 9 MB | a cut starts work that no scheduler has priced |
| a log, folded every 256: our first | 39 kB | 0.15 MB | |

The third is the one for long contexts. We did not begin with it, because of its second column. A session of one page would take 9 MB and be charged 0.25,
so many short ones would overrun a peer's memory. It needs a fixed charge for each replica in the KV store, its forecasts and the adverts, and a rule in
`server/replica/heritage.rs` for where a parent may be cut.

## The log

`S` is a sum of `key ⊗ update` over positions, each decayed by all later ones. So reading it is attention without a softmax, over a KV cache whose values are the
updates. A *fold* writes the 128 rows of `S` into the same cache, each under a unit key, and later reads start there. One kernel does it all, in an order that
absolute positions fix. A cut is a truncation, and a clone shares pages.

| of the 39 kB | kB |
| --- | --- |
| keys, updates and decays | 20.6 |
| a share of the next fold, which comes only after the positions that paid for it | 10.3 |
| the block's input | 8.2 |

The inputs are there for the convolution, which needs the three positions before a cut. Their channels would take 24 kB, so after a cut we project those three inputs again.
To get the same bits, channels are always made from the input as it was stored.

Rounding does not pile up between folds, since each update is computed from the rounded log and so corrects it. A fold rounds the state once.

One such block, with BF16 weights and next to no feed-forward network, was timed once on one core of a busy virtual AMD EPYC. A step took 15 to 22 ms, with no trend between two
folds, and the first steps of a session took 17: it is the 236 MB of weights that count. The step that folds took 76 ms, which adds 0.2 ms to the mean. A prompt took 4.6 ms a row.

## How we know

- Logits are within 3.3e-3 of transformers' up to position 520, which is past two folds, with heads that forget from 0.1% a step to nearly all.
  With the 397B's own heads and width they are within 5.9e-3.
- `delta_log.rs` is held to the plain recurrence through three folds, within 1e-5.
- `model/tests/checkpoints/families.rs` gets the same bits for any chunks, threads and instruction set, after drafts are taken back every 21 positions,
  and from a clone. `recurrent.rs` beside it takes 32 drafts back at every position, goes on from every cut, and holds a digest of the first design at 3,340 positions.
- `tests/test_recurrent.py` takes three hops of real peers through drafts, a kill, follow-ups and edits, verified and not.

No trained weights have been run.

## Dropping the past

`relay plan` charged the 27B 2,558 kB a position, where its attention needs 66: 335 GB for 131,072 positions. The aim was 30 GB, with the same bits.

| each step adds to the one before; arithmetic but for the first and the last | kB a position | GB for 131,072 |
| --- | --- | --- |
| the whole log, and every block charged as the largest | 2,558 | 335 |
| each block charged its own cost | 2,003 | 263 |
| a fold for every 1,024 positions, and the block's inputs, so that it can catch up alone | 779 | 102 |
| without those inputs | 226 | 29.6, and the live states |
| a kept fold without its unit keys | 191 | 25.1, and the live states |
| **with live states for eight sessions** | | **29** |

Of the 191 kB, 74 are attention's with its spare pages, 77 are kept states, and 41 are the activations that a peer saves.

**The model cannot do it alone.** We hoped to leave the protocol out. But a block that catches up by itself needs its inputs, which take six times as much as its kept states.
Only the replica's saved rows, or the hop before it, can supply them. So `heritage.rs` asks `Recurrence::cut` where a parent may be cut. A child has always been able to get less than
it hoped for, and says so in its first status. So no message and no client changed.

**What stays.** The log since the last fold; the log before it for 32 more positions, since drafts may be taken back across a fold; and the three inputs before each place of a cut.
That is at most 10.7 MB in a block of the 27B, or as much as 6,700 positions of kept states. A new log begins at the slot of its page at which the unbroken one went on, since that fixes the order
of sums. With keys of 128 that is always the first. A kept state is written into a new log by the first step after the cut, on the threads that compute, so a fork still copies nothing.

**Charging for the live state.** The KV store counts positions, the same in every block.

| option | sessions of 600 positions in a cache of 16,384 | |
| --- | --- | --- |
| no charge | 27 | they take 290 MB a block, where 26 MB of kept states were budgeted |
| a fixed charge in positions, added to the length | 2 | also charges the attention blocks, which have no such state |
| a second account, in bytes | 10 | forecasts, reserves and adverts would each need two figures |
| **the larger of its length and its share of the recurrent bytes** | 10 | chosen: `CacheRoom::taken_by`, which changes nothing for other models |

The recurrent bytes are what eight sessions need if they share the cache evenly. Sixteen would have cost 33 GB at 131,072 positions. A short session is charged only the pages that it has, so
85 of five positions fit. Clients still add up lengths, so they may expect room for more short sessions than a peer has, and are then refused as they are after a stale advert.

**Memory.** One real peer with 16,384 positions held three recurrent blocks with the 27B's heads and one attention block, at a width of 64. It served 150 sessions of 5 tokens, 24 of 270, 12 of 520, one of 9,000
and 100 of 5, six at a time, and retained what it could. Its caches were charged 382 MB. Its resident memory grew by 328 to 354 MB after each part, and by 393 MB at the peak, which includes a batch's buffers.
Those have an allowance of their own. The earlier build grew by 1,427 MB.

**Time.** The CPU time of a real peer for each of two recurrent blocks of the 27B's shape, with F16 weights and next to no feed-forward network, on two cores of a busy machine. Old and new release builds ran in turn,
three times each, and gave the same digests. The clock's grain is 5 ms in the last three rows.

| ms | the whole log | now |
| --- | --- | --- |
| a row of a prompt of 1,500 | 1.83, 1.83, 2.12 | 1.63, 1.87, 1.71 |
| a step | 11.6, 9.2, 11.4 | 9.5, 9.9, 9.3 |
| a trip of 2.7 rows, of which 1.3 are wrong drafts | 23.3, 19.8, 24.6 | 20.9, 18.4, 20.1 |
| a follow-up that adds 20 tokens | 45, 40, 45 | 35, 50, 45 |
| the same in place of the last 42, after the last fold | 55, 60, 60 | 60, 75, 55 |
| the same in place of the last 130, before the last fold | 110, 110, 120 | **830, 995, 815** |

The last row is the price: 476 rows are computed again, where 28 were. The mean is about 500 and the most 1,023, in every block. A chat whose template drops the last turn's thoughts pays it at most turns.

## Not done

- Keeping the last few folds too would make most follow-ups as cheap as they were, for 1.6 MB each. Where a cache can be cut would then depend on its history, which the peer would have to track.
- No GPU kernel computes it.
- Qwen3-Next has the same parts, with its tensors joined in another way.
