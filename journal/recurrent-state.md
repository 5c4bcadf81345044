# A recurrent state is kept as a log

**Decision.** Three of Qwen3.5's blocks in four have a state in the place of keys and values. We keep no such state. We log what each position
adds to it, and after every 256 positions we log the sum. The cache then only grows, as a KV cache does, and can be cut back to any position.
The protocol knows nothing of it. The price is memory: 39 kB a position and block in the 397B, where its attention takes 2 kB.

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
| **a log, folded every 256** | 39 kB | 0.15 MB | |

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
  and from a clone at every page.

No trained weights have been run.

## Not done

- A peer charges every block as its largest, so the attention blocks are charged 39 kB too. A context of 32,000 takes 75 GB over the whole swarm.
- No GPU kernel computes it.
- Qwen3-Next has the same parts, with its tensors joined in another way.
