# A wire that can grow

## The problem

Postcard names no field, and a frame that did not decode ended its connection. So each new field needed a new version, and every node of a swarm
had to upgrade at once. The code shows what that led to: a revocation travels as an `Unsubscribe`, a question about load as a `Starving` for no blocks, and two
facts about a session in the bits of its rank. Receipts needed a wider hash anyway, so this was the moment to break the wire once more.

## Options

Only the last was built. The others were judged by reading.

| | why not |
| --- | --- |
| Protobuf, or CBOR with numbered fields | A second description of every message, and a byte more for each float of a load. The fuzzer and the lab's tariff find their way through any message by serde |
| a length before every struct | It needs a serializer of our own, and a row's length is known only after it has been written |
| a list of tagged extensions in each struct | Every literal must name it, a `Load` is no longer `Copy`, and new fields are read otherwise than old ones |
| reading zeros beyond the end | The fewest lines, but a truncated message is then valid, and a few bytes decode to a whole advert |
| **fields end where the bytes do, and eight nested structs have a length** | |

The wire is still postcard, so all that encodes a message is unchanged. A new field is two lines. The cost is that fields and messages are numbered by their order,
so two forks that each add one do not understand each other.

**An advert keeps its bytes only if this build would write others.** Keeping its unknown tail is not enough: its load may have one too, and an *earlier* build's advert has
fewer fields than ours. One comparison covers all three, and a swarm of one build pays no memory. A table of 2,048 must fit a frame, which gives the limit of 420 bytes. An ordinary one has about 170.

**Skipping is not always safe.** A peer that skipped a session's interventions would give a wrong answer. So a spec names the features that it needs, and the peer refuses, whatever its advert
has said. A session whose feature no holder has is refused as busy, which is explicit but not the cause. No build lacks a feature yet; the first that adds one should give that a word of its own.

## Hashes and rows

The running hash has 128 bits, because verified tokens are to rest on it and a common prompt's rows can be attacked beforehand. Prefixes could have stayed at 64, and are as wide
so that there is one type. A receipt does not name its tokens' hash: a wrong token shows as a wrong input at boundary 0.

[row-sizes](row-sizes.md) planned for `Rows` to tell the encoder how many floats a row has. The encoder finds runs of short floats and of whole numbers by itself, and so needs no shape.

## What it costs

| bytes, of the golden samples or by arithmetic | before | after |
| --- | --- | --- |
| a step's row of 8,192 floats, beside its 16,384 | about 70 | 14 more |
| a token of a prompt | 13.5 | 20 at most |
| `Pong`, with an advert | 224 | 229 |
| `Status` | 78 | 79 |
| a `Spec` with every option, and now with receipts | 158 | 171 |

A calm world of 60 peers and 96 blocks in one region, unverified, shows no difference beyond its noise.

| | before | after |
| --- | --- | --- |
| kB a token, simulated with 40 sessions, mean of seeds 1 to 10 | 638 | 647. A seed's difference is from −43 to +49, and the wider fields explain about 1 |
| CPU a token in ms, as processes with 24 sessions, `dev` builds in turn, seeds 1 to 3 | 7.26; 7.59; 6.43 | 7.24; 7.35; 7.20 |

## What receipts cost

The same world as processes, verified and without drafts, on three cores of a busy machine. These are the steady 25 s of seeds 1 to 3, in turn, with witnesses as they were at 35c7e94a.

| | two pipelines | witnesses |
| --- | --- | --- |
| CPU a token, ms | 13.5; 12.8; 14.3 | 12.1; 11.8; 11.5 |
| of that, the clients' | 0.85; 0.81; 1.10 | 1.34; 1.49; 1.35 |
| messages a token, simulated | 84; 77; 80 | 93; 94; 83 |
| timers late, p99, ms | 29; 29; 14 | 100; 72; 147 |

No run broke a promise. Witnesses cost less in all, and half as much again on a client, so receipts need not ride along the ring for the CPU's sake.
Why timers were later with witnesses is not known. With such lateness these runs say nothing of pace.

## What the other draws showed

Other sizes on the wire give every simulated run another history. Two tests failed by that. One showed [moves on noise](one-score.md). In the other, a healthy world with round trips of seconds,
the peers happened to make a chain of 4.39 s a token, whose later tokens are owed a notice. That test now allows notices only to a session whose own chain has given a token within 4.5 s.
An independent review found the first replacement too loose, and wrote this one.

The gate passes at 01e729c7, with these counts above their records. None was traced, so none is known to be only the draw.

| seed 1, real transport | broken | over its record |
| --- | --- | --- |
| `agents-defaults` | 25 | 4 long waits |
| `chats` | 2 | 1 late first token |
| `chats-defaults` | 3 | 1 long wait, 1 late first token |
| `flapping` | 3 | 1 false `no_holder` |
| `lanternfish-defaults` | 3 | 1 long wait |
| `friends` | 1 | its refusals. Ten further seeds are clean |

## Two real builds

Until now a later build was bytes that a test wrote by hand. Those cannot show that a later client routes through today's peers, or that today's gossip carries its adverts.

| option | why not |
| --- | --- |
| build the last release | it needs git's history, and no earlier release speaks this wire |
| keep an old binary | 80 MB for each platform |
| a Cargo feature | test code in the protocol, and a second optimised build |
| **`scripts/build-later`** | chosen |

It links today's sources into a second tree, and grows a few files by patterns: a feature, a field of the advert, and a frame. The six crates that hold the wire are compiled without optimisation, into the same target folder,
so all dependencies are shared. That takes 2 core-minutes. A pattern that no longer matches stops the build, and says so.
The first run found that [old holders are called full](bugs/notices-old-holders-are-called-full.md).
