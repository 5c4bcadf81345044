# Fuzzing the decoders and the state machines

**Problem.** Strangers write every byte that a node reads, and a panic ends the process. `relay lab fuzz` tries
faults among honest nodes, and a few tests fed decoders random bytes, which seldom get past a header.

`scripts/fuzz` runs libFuzzer on each target of `crates/fuzz`, ten million inputs by default, and packs the fewest
inputs that reach every edge into one archive a target. `cargo test` replays those in a few seconds. An input fails
if it panics, overflows an integer, takes 10 s, or holds more memory at once than its target's limit.

The `peer` and `client` targets described here missed an audit's findings, and [have been rebuilt](hostile-messages.md).

## What was run

| target | reads | inputs | a second | edges | lines reached | limit |
| --- | --- | --- | --- | --- | --- | --- |
| `frames` | frames, and every message | 10 M | 70,000 | 2,227 | 83% of `wire/frame.rs` | 2 MiB |
| `addresses` | addresses on cards, and to join by | 10 M | 112,000 | 363 | 68% of `address.rs` | 1 MiB |
| `noise` | handshakes, proofs and records | 10 M | 7,000 | 486 | 86% of `noise/` | 2 MiB |
| `yamux` | frames, among reads and writes | 10 M | 25,000 | 356 | 97% of `yamux/session/` | 16 MiB |
| `dht` | answers and entries: signed, damaged, misdated | 10 M | 46,000 | 710 | 46% of `signed.rs` and `store.rs` | 4 MiB |
| `gguf` | a file, which is then run | 10 M | 8,000 | 7,248 | 97% of `checkpoint/` and text, | 32 MiB |
| `folder` | safetensors, settings, tokenizer, template | 10 M | 6,000 | 9,961 | by these three | 32 MiB |
| `manifest` | a founder's manifest, and chunks | 10 M | 54,000 | 641 | together | 80 MiB |
| `http` | bodies and headers | 10 M | 61,000 | 3,288 | 97% of request, fields and access | 8 MiB |
| `peer` | a swarm, with the peers attacked | 10 M | 2,100 | 12,029 | 97% of `peer/` | 2 MiB |
| `client` | the same, with the client attacked | 11.3 M | 2,600 | 10,924 | 98% of `client/` and `session/` | 2 MiB |

Each decoder's figure is its last campaign, which was clean, on one core of a busy machine. So was that of `peer`, on one
build of 4d647ec, in two processes of 5 M that shared a corpus; 15.8 M had run on earlier builds. The inputs of `client`
are summed over the builds of an hour in which the protocol was still changing: 1.6 M ran at 09e2067, and 3.6 M have
been clean since its last finding. Lines are those that the corpora of that time (4,031 inputs in 361 KB) reach
under `-Cinstrument-coverage`. What `dht` leaves out is the replica's side:
Kademlia's store, and who makes way in a full shelf. The checkpoints' and `http`'s corpora began with a few
well-formed samples.

## Findings

| target | after | what | now |
| --- | --- | --- | --- |
| `folder` | 1,300 inputs | bad JSON within a `tokenizer.json`'s decoder made the `tokenizers` crate panic | the JSON is parsed first |
| `folder` | 105,000 | so did a `FixedLength` step of length 0 | refused |
| `client` | 81,000 | a peer's status with `received` near 2³² overflowed a sum. A release build would have wrapped | a status beyond the session's length is ignored |
| `client` | some millions | a stalled session called *every* holder again for each one that it heard of, so 40 cards from a stranger cost 820 messages. It showed as 4.6 MB of memory | only the new holder is called: 40 |

Reading the code around the first finding gave more, which the fuzzer had not reached: the same crate panics on a
merge that is longer than every token, on a template that names what it lacks, and on a bad `Precompiled` table.
And a manifest could make a block far larger than its tensors: 3,929 bytes of it took 126 MB. All are refused now.

The last was nearly explained away. When `client` first passed its limit of 4 MiB, the blame went to an input's many
sessions, which are the user's own doing. They were capped at six and the limit halved, and the alarm came back.

One alarm was the harness's own. `gguf` passed its limit after 8.6 million inputs in one process, as `tokenizers`
keeps a cache for each tokenizer that ever ran. A node has one, and the script now starts afresh every two million.

## Choices

- **libFuzzer on stable Rust, without `cargo fuzz`.** Coverage needs only compiler flags. `crates/fuzz/instrument`
  gives them to our crates and their parsers alone, since libFuzzer clears and reads every counter for each input.
- **The machines are attacked in a live swarm**: a client and four peers, for 400 steps. Decoded noise would name no
  open hop. The input forges honest messages, replays them under any name, and freezes, silences and restarts
  nodes. The attacker can sign as anybody. Besides panics and memory, it checks that tokens come in order, that no
  job needs a block that is not loaded, and that no node spins.
- **Forgery goes by postcard's calls**, one for each number, so it needs no list of fields, and a new message is
  attacked from the day that a node sends it. `Arbitrary` on every type would need upkeep, and would not find a key.
- **Any bytes are an input**, so a change of format leaves a corpus valid but weaker. A finding in a machine thus
  also gets a test of its own.

## Would it find a bug?

Six checks were removed, one at a time. The figures are inputs until the first failure, one run each.

| removed | first harness, empty corpus, 60 s | final harness |
| --- | --- | --- |
| token ids are in the vocabulary | missed | 8,035, from an empty corpus |
| rows have the right shape | missed | 26,239, from an empty corpus |
| a card's span is in the model | 22,616 | missed in 60 s from an empty corpus; 294 from the kept one |
| an order's span is not empty | missed | missed in 60 s from an empty corpus; 3,023 from the kept one |
| yamux wakes a blocked writer | 10,239 | |
| a copied DHT entry gains no lifetime | 2,462 | |

**The wrong guess:** the first harness reached 98% of the machines' lines and found nothing, which looked like
health. But a forged row broke its own hash, and so was refused before it could do harm. A real liar works the hash
out, and now the forger does too. It also picks a kind of message, since most are steps. The status bug came in the
first run after that.

## Not covered

- Four hundred steps fill no table of thousands, so the limits on memory show leaks, and not that each bound holds.
  [Hostile nodes in the lab](strangers.md) test those.
- libp2p's own decoders (Kademlia, multistream, the circuit relay) and hyper's HTTP parser.
- A checkpoint's tokenizer and chat template are programs. The template's fuel allows it some 300 MB, and a chain
  of `Replace` steps can double a text at each. The fuzzer wrote neither, but a person could.
