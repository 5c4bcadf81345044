# Rows of any size

**Decision.** The model gives each boundary a shape, `RowShape { floats, integers }`. In memory a row is still `[f32]`, with its integers last, each as the float of that value.

## The problem

A row was `width` floats at every boundary but the first, where it was a token id. The most wanted models pass on more:

| | a boundary carries |
| --- | --- |
| Qwen4, DeepSeek V4 | four residual streams |
| Qwen4's second block, DeepSeek V4's first three | also the token id |
| GLM-5.2 and 5.3 | an indexer's 2,048 picks, before each block that has no indexer of its own |
| Inkling 2, which is not built | a list of earlier blocks' outputs, which grows with depth |

## Choices

- **Integers are floats in memory.** That is exact below 2²⁴, and vocabularies and contexts end at 2²⁰. So logs, their hashes, comparisons and the check for NaN need only a row's length.
  A second vector would have doubled each of them. Rounding passes over the floats alone, and the wire sends whole numbers as varints.
- **Shapes follow from the manifest.** No advert or spec has them. A model with one width keeps its identity and its digests, and 12 fuzzed worlds gave the same histories before and after.
- **The last block merges the streams,** so the head, sampling and embeddings did not change. A block that needs the token id gets it because every block before it passes it on.
- **A block checks its integers,** which are a stranger's: whole, and below the vocabulary or at most the row's position. Otherwise the row becomes NaN, as after an overflow.
- **Picks are zeros until there is a choice.** A row before position 2,048 attends to everything. The design padded them by repeating the last, but a zero takes one byte on the wire,
  and a self-test can then ask any block a question without knowing what its integers mean.
- **A recording pads each row to the longest.** It stays one log with one length, and the gateway cuts the padding off.

## What takes which size

| | takes |
| --- | --- |
| logs, checks of length, frames, pacing, self-tests and challenges | the boundary's own |
| a hop's price on its uplink | that of the boundary at which the peer's span ends |
| a client's window and downlink | the last boundary's |
| budgets and `relay plan`, probes of paths, placement, reserves and saved inputs | the largest |

The largest is right for all but a few of Qwen4's and DeepSeek V4's boundaries. GLM-5.2's picks make three boundaries in four half as large again, and no span or hop yet seeks out the fourth.

## Tests

The simulator's model `ragged:N` has boundaries of several sizes, some with integers. `storms::every_session_outlives_random_storms_where_rows_differ_in_size` runs it through faults,
and so does `relay lab fuzz --ragged`. `checkpoints/rows.rs` gives real blocks wrong integers.
