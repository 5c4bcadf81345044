# The prices belong to the lab

The lab charges every message and batch, and counts every KV cache, in `crates/lab/src/prices`. The simulator and runs as
processes share that code, and take no figure from the protocol. Activations are found by their shape: a variable-length
sequence of floats that are not all token ids.

| how to find the activations in a message | a new kind of message | a new field type | needs from the protocol |
| --- | --- | --- | --- |
| the protocol's own `charged_bytes`, as before | charged at toy size | charged at toy size | a match arm for each kind |
| a marker type that a serializer counts | charged | free, if its author forgets the marker | the marker, everywhere |
| **any sequence of floats** | charged | charged | nothing |

## The problem

A toy activation takes 16 or 128 bytes, and a scenario charges 16,384. Only two kinds of message were scaled up, by a function
in the crate under test. A control plane that moved activations in a third kind would have looked a thousand times cheaper than
it is. The batch cost had the same owner, and runs as processes checked no limit at all.

## What was chosen

A message costs its true encoding, with each float of an activation scaled to `position_bytes / width`. Mistakes fall on the
safe side: a list of timings in a message would be overcharged, and would show at once in `bytes_per_token`. The other columns
of the table are by reasoning; no second version was built.

`Hardware` sees each piece of work before it is done. It prices it by the scenario's `step_ms`, `position_ms`, `context_ms` and
`load_s`, and keeps the length of every cache until the work that frees it. So a standby's cache counts, and so does one that is
kept for later, even for blocks that the peer has moved away from. The head is priced as one more block, context term included,
which is the dearer reading of the page.

## What it leaves out

- Activations packed into a byte string would pass for control data. The wire packs only those that fit in 16 bits, as a
  checkpoint's do and the lab's models' do not. One test holds that, and another that a step pays `position_bytes` end to end.
- No work shares pages between two caches yet, so nothing is counted as shared, and none copies a cache over a link, so nothing is
  charged the quarter that the page allows. `Hardware::charge` matches on every kind of work, so new work does not compile until
  it has a price.
- The protocol keeps its own estimates (`Message::wire_bytes`, `health/speed.rs`), for pacing. Nothing is charged by them.
