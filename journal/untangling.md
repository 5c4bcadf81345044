# Parts and glue in the client and the server

**Decision.** A session, a pipeline, a replica and the server are each split into *parts*, which own their state, take values and return decisions, and
a few files of *glue*, which call the parts in order and send the messages. No history changed.

## The problem

`Pipeline` was one file of 1,051 lines whose state was seven booleans, `client/` had an import cycle, and the rule that only shown peers influence a token
was spread over four files. None of it could be tested without a swarm.

## What was done

| was | parts | glue |
| --- | --- | --- |
| `client/pipeline/mod.rs` | `route_state`, `replan`, `poll`, `ring`, `standbys`, `saved_inputs`, `wiring`, `forecast` | `mod`, `events`, `reconcile` |
| `client/session.rs` | `stream`, `pace`, `notices`, `stall`, `first_token` | `mod`, `waiting` |
| `client/replica.rs` | `exchange`, `delay`, `feeder`, and `client/provenance` | `mod` |
| `server/mod.rs`, `server/replica.rs` | `table`, `lease`, `load`, `reputation` | `mod`, `intake`, `replica/` |

`scripts/same-histories` found all 403 histories the same across the two commits that split them. Clippy now holds the crate's functions to 60 lines.

## Options

- **Only a `mod.rs` sends messages.** That was the plan. A pipeline's glue alone is 1,000 lines, so it would have been the old file again. The glue is split by direction instead: what happens, and what is done about it.
- **Parts return lists of messages.** That would free `pipeline/replicas.rs` and `server/replica/` of the outbox too. It was not tried: the order of messages is part of every history, and a list costs an allocation for each step.

## Seams for copies and drafts

Both change which rows a replica may get, and that was decided in several files of `client/pipeline`. Again no history changed.

| was | is |
| --- | --- |
| the pipeline's glue held outputs, saved inputs and the ring | `pipeline/flow.rs` owns them, and alone says what a replica is sent. The fixes of K1e and K1f were then one function in it |
| `spec.rs`, `server/mod.rs`, `server/replica/mod.rs` and `client/shared.rs` had several jobs each | a file for each job |
| `use crate::*` | each file names what it uses |
| `limits.rs` had constants that one file uses | those are at the top of that file, and 80 are left |

Two seams are still to be cut before drafts: a name for a step of several rows, and a commit point in the log.

## Import cycles in the other crates

Nearly all were one pattern: a module defined a type that its own parts needed, such as the gateway's `App` and `Options`, the network's `Behaviour`,
or the model's `Cache` and `DeviceError`. Each such type now has a file of its own. These cycles remain, since moving a type would not end them:

| where | why |
| --- | --- |
| `lab`: `world`, `sim`, `sim/network` and `rogue`; `net`: `wire` | One type's methods are spread over several files, by topic, and some of those files also define the state that only they use. `Director` is the worst, with six files. It needs parts and glue, as above |
| `lab`: `edge` and `edge/arrivals` | A `Stage` tells each node's `Arrivals` when a cut heals, and each asks the stage for its cuts and its timer |
| `net`: `client`, `node`, `compute`, `weights/fetch` | A real recursion: a node that lacks weights starts a client, to learn who has them |
| `model`: `model` with `chat`, `device` and `checkpoint/outline` | `Model` is the crate's front door. It calls these, and they take or return a `Model` |
| `kernels`: `linear/tile` and `linear/codebook` | A tile has the codebook formats unpacked into itself |

## What is left

`replan`, `standbys`, `saved_inputs` and `wiring` still read the client's `Shared`, so their tests need the fixtures in `client/testing.rs` and `client/pipeline/testing.rs`. `server/table.rs` has no unit test.
[mechanisms](mechanisms.md) says what each mechanism is worth, and which test guards it.
