# Fuzzing with series of well-formed forgeries

> **Partly superseded** by [control-plane.md](control-plane.md): the fuzzer stays, and the messages and fixes that are named here were replaced.
> Commit 30e4102 has the defects, and 4fa81f7 the fixes.

An audit of 30e4102 found three ways to abort any peer, a way to fill its memory, and a standby that could write the whole answer.
Ten million fuzzed inputs had missed them all. They are fixed, and the `peer` and `client` targets of `crates/fuzz` are rebuilt so
that they find each of them on 30e4102, starting from an empty corpus.

| defect | fix | seconds to find it, in three runs |
| --- | --- | --- |
| a peer without the head is told to sample | only the last block's holder samples | 15, 69, 172 |
| a hop that waits for a batch becomes a staged standby, and enters the batch empty | it leaves the line | 9, 216, 50 |
| a hop is cut back and renamed twice while its batch runs | a finished job must match its hop's positions | 157, missed, missed |
| each order's 110,000 outlets are truncated, but their memory is kept | an order too large to keep is ignored | 13, 25, 22 |
| a standby sends the last block's outputs | outputs count only once their hop has been in a route shown to the user | 513, 72, 557 |

Each run was one process on a heavily loaded machine, restarted after every failure: 160,000 to 220,000 inputs in 10 or 12 minutes.
On the fixed code it then found nothing in 2.0 million inputs and 1.78 core-hours, of which the first 0.60 came before the last change
of the edits' weights. The aim was two core-hours.
After the last change to the wire, `scripts/fuzz` found nothing in a million inputs of `client` at 7f485e4, nor in a million of `peer` on an earlier commit. Both predate some fixes to the protocol.

## Why the old fuzzer missed them

| it | so it missed | now |
| --- | --- | --- |
| changed bytes of an encoding | fields that honest nodes leave empty, and long lists | it edits a typed tree, and fills in what the type asks for with values from real traffic |
| gave every node the head | sampling on a peer that has no head | a job may use only the weights that its node has loaded |
| limited the memory of the whole swarm | a node that keeps what it is sent | the allocator counts for each node: 256 KiB, and a little for each forgery and advert |
| checked only the order of tokens | a wrong token | tokens and digests must be the reference's, unless a dishonest peer was in a route that was shown |
| sent one forgery at a time | bugs of several messages, of which only the last reaches new code | a barrage varies the same three fields up to 63 times, if need be while a batch is in flight |

## After a change of messages

Only `crates/fuzz/src/swarm/shapes.rs` names a message or a field: which type is a session's key, which values are secret, and how
activations are hashed. `cargo test -p relay-fuzz --lib` then says whether the fuzzer still has teeth: every real message must come back from
its tree, and a forging peer of the route must get a wrong token through and be caught. Then run `scripts/fuzz 1000000 peer client`.

## Who may influence a token

Dropping a standby's outputs would not have been enough. A replacement can act before the chain is whole, and be gone before any route
is shown. It can also write to the next hop instead of the client. So until a hop has been shown its outputs are held aside, and it
feeds only other hops that have not been shown, which are closed if it goes. A peer that has been shown keeps its pass to the next hop
for the rest of the session. [long-prefill](long-prefill.md) has the scenarios before and after.

## Wrong guesses

- **That coverage would lead the way.** It rewarded inputs in which every peer was dishonest, and those excuse any token. Now most
  inputs have one hostile node.
- **That a long prompt was the way to a standby.** It took a third of an input's steps. Slow peers and a short prompt do the same.
- **That random edits would reuse keys.** 1,500 barrages aimed at the cut did not find it. Now each key has one shadow that differs in
  a bit, and 3 of 400 did.
- **That tuning for one defect costs the others nothing.** After that tuning, 200,000 inputs did not find the standby. Lists and their
  floats now get a quarter of all edits. So the weights were chosen with these five defects known, and the times above flatter the fuzzer.
- **That a generic fuzzer needs no test.** Activations began to be decoded from borrowed bytes, and for a few minutes no forgery
  of a token id could be built. The round-trip test noticed.

## Not covered

Four hundred steps fill no table of thousands, so the limit on memory shows that an entry is small, and not that their number is
bounded. The model is `hashed:4`, so real samplers and kernels get no hostile floats here. On the fixed code the fuzzer raised one
alarm, which was its own: one message can name hundreds of peers, and membership rightly keeps them. An offer with a very long list
of rooms was found by reading, and is now ignored.

## A repair laundered a standby's rows

A review of the rule found a way round it, which dc66259 has too. A repair's switch left an unshown feeder idle. Its reader, the standby of another hop, was given a new source before orphans were next looked for, and a new source
overwrote the record of the old one. The next failover took the forged rows, and a wrong token was delivered. Now a new source never clears a feeder, and orphans are also cut back after each switch.
`a_repair_does_not_launder_a_standby_s_rows` is the attack.

## A late spec let a standby's rows in

The client took a replica to read the source that it had last been *told* to read. After a migration the old middle hop became a standby behind
a liar, while the last hop, whose new spec was held up, still read it. Token 107 was wrong. So a replica that may be reading a source which cannot be traced
is now *adrift*, and what happens upstream of it is judged by blocks, not by who reads whom, since a `Close` can be late too.

| when a replica that was shown is to read one that was not | | |
| --- | --- | --- |
| cut back every replica that is adrift behind it | a far hop of the route would pause the session after many a migration | |
| wait until none is adrift | one silent standby would hold up a hedge for a minute | |
| **wait for the route's hops, and cut back the others** | a hop that stays silent leaves the route anyway | chosen |

`outlives_a_late_rewiring` is the attack, on a hop of the route and on one that has left it.

## Hoarders raised every holder's reserve

`hostile.toml` refused 2.6% of its sessions, all within 15 s of the attack's start. Hoarders' claims lapse in seconds, but adverts had carried them to the other holders, which took the swarm
for full and kept 60% of their caches for repairs. An advert now counts only replicas that have begun. Seed 1, cut short at 130 s, then refused none.
