# Rows of any size

**Status.** A design. None of it is built: without a family that needs it, the model's half would be dead code.

## The problem

A row is `width` floats at every boundary but the first, where it is a token id. Five wanted models pass on more. These are their needs as a survey of their definitions reported them; none was run here.

| | a boundary carries |
| --- | --- |
| Qwen4, DeepSeek V4, GLM-5.3-Flash | four residual streams |
| Inkling 2 | a list of earlier blocks' outputs, which grows with depth |
| GLM-5.2 and 5.3 | an indexer's picks, between a block that has an indexer and those that share it |
| Qwen4's second block, DeepSeek V4's first three | the token id |

## The design

**The model gives each boundary a shape:** `RowShape { floats: u32, integers: u32 }`. Boundary 0 is `{0, 1}`, which makes token ids the ordinary case. The last is `{width, 0}`:
the last block merges its streams, so the head, sampling, digests and embeddings do not change. A block that needs the token id gets it because every block before it passes it on.

**In memory a row stays `[f32]`,** with its integers last, each as the float of that value. That is exact below 2²⁴, and vocabularies and contexts end at 2²⁰. Logs, their hashes, comparisons and the check for NaN
then need only the row's length. `Precision::round` passes over the floats alone. Picks are padded to a fixed count by repeating the last.

**A block stays a pure function of its input log.** Its integers are a stranger's, so it checks each: whole, and below the vocabulary or at most the row's position. Otherwise the row becomes NaN, as after an overflow.

**`Lane::rows` can no longer be replaced in place.** It becomes a `Vec`, of the input's shape before the block and of the output's after it.

## The wire

| | today | then |
| --- | --- | --- |
| `Rows::values` | `Encoded::Full` or `Short`, for all values alike | the same, and a third variant: `Split { floats_per_row: u32, shorts: bytes, integers: Vec<u32> }` |
| `ModelInfo` in the hello | `width` | unchanged. Shapes follow from the manifest, as `recurrence` does |
| adverts, specs | | unchanged |

The third variant is only for size. Today one value that is no `ShortFloat`, such as the id 1,025, sends its whole message as `Full`, which is exact and twice as large. So such a model could run before the wire changes.
The encoder has no model, so `Rows` must carry `floats_per_row` to it. A receiver goes on checking the length against its own log's shape.

## What assumes one width

Found by searching for `width`, `activation_bytes` and `position_bytes`. Paths are under `crates/`.

| | where | it must take |
| --- | --- | --- |
| blocks | `model/src/`: `block.rs`, `blocks.rs`, `cache.rs` (`spread_nan`), `device.rs`, `decoder/layer.rs`, `reference.rs`, `draft/small_model.rs`, `needs.rs` (timing) | the shapes before and after each block. `Model::embed` gives block 0's own input |
| jobs | `protocol/src/work.rs`: `Worker::lane`, `Job::tapped`; `server/replica/hooks.rs`, which divides by the job's last width | the shape at `reached`, and at each tap |
| logs | `activation_log.rs`: `width`, `row_bytes`, `footprint` | its boundary's, which it is already told |
| checks of length | `client/mod.rs`, `client/pipeline/bridges.rs`, `client/pipeline/events.rs`, `client/replica/hooks.rs`, `server/rows.rs` | the boundary's. A recording of several boundaries has several |
| self-tests and challenges | `server/computing.rs`, `server/self_test.rs`, `challenge.rs`, `model/src/known_answer.rs` (`question`) | an input for each block, with valid integers |
| frames | `outbox.rs` (`most_rows_per_frame`); `message.rs` (`wire_bytes`, which tells token ids by their length) | the rows' own length |
| pacing | `feed.rs`, `server/uplink.rs`, `server/out.rs`, `server/replica/outputs.rs`, `client/replica/mod.rs`, `client/shared/`, `client/session/stream.rs` | the log's `row_bytes` |
| routes | `health/cost_model.rs`, `health/far_paths.rs`, `client/pipeline/copies.rs` | the size at the hop's end. The planner then prefers cheap boundaries by itself |
| probes | `health/path_prober/` | the largest |
| placement and reserves | `placement/choice.rs`, `coverage.rs`, `mod.rs`; `server/reserve.rs` | the size at the span's end, so that spans end at cheap boundaries |
| saved rows | `server/kv_store.rs` (`saved_rows`), `server/intake.rs`, `client/pipeline/saved_inputs.rs`, `client/prefix_cache.rs` | bytes in the place of rows |
| budgets | `Footprint::activation`; `relay/src/serve/budget.rs`, and so `relay plan` | the largest boundary in the span, since any may be tapped |
| research | `model/src/intervention/`, `readout.rs`; `gateway/src/api/hidden_states.rs` | the floats alone, and a rule for which stream is meant |
| the lab | `NodeConfig::position_bytes`, `lab/src/prices/tariff.rs`, `check/routes.rs` | a price for each float, and a `hashed` model whose boundaries differ |

Begin with that `hashed` model and the first six rows, which are all that exactness needs. Prices can take the largest boundary until the rest is done.
