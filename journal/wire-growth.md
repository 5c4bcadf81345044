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
