# Verifying by default

In a public swarm any stranger in a route could change tokens. `--verify` stopped that, but could not be the default: one block with one
holder got every request refused, and each turn of a chat was computed from its start. [docs/VERIFIED.md](../docs/VERIFIED.md) has the rules and today's cost.

## Who counts as a second holder

A fallback is only as safe as this count, since a liar that is left alone is unchecked.

| option | why not |
| --- | --- |
| holders that the planner can use | a stranger can fill, slander or slow the honest one |
| holders that have not been convicted or lost their connection | a stranger may be the honest one's relay, or use its connections up |
| every advert in the client's table | the table follows one peer's syncs. That peer can leave an advert out, and ages are not signed |
| **a census that remembers**, and asks the DHT and other peers first | chosen |

At first a peer's word that it was loading took it out too. A check with real processes killed two honest holders of three and started them again, and the liar was trusted
while they loaded. So a peer that has been seen to serve a block now counts while it loads that block.
That left out clients that started during the load, and 22 of 22 trusted the liar. Counting every loading peer would stall a sole holder's sessions for all of a newcomer's download,
which can take hours. So a peer that has run before says so in its advert, as `Returning`, for at most 240 s.

A peer leaves the census on its own signed word, or once it is out of the table and has not answered for an advert's lifetime, 240 s. So a session survives
while every block has a live holder, but not always within 10 s. When one of two holders left, the pause was 67 to 82 ms. When it crashed, it was 241 s, within
the stall time-out of 600 s, and new requests are refused meanwhile. A crash and a silence look the same, and we would rather be late than unchecked.
The price is that a stranger who joins a sole holder and then refuses everything blocks the default. `--no-verify` gets past it.

A second holder that is too small for a request is treated as a full one. Otherwise a liar would only have to advertise the largest KV cache.
A client that has joined through a liar, and reaches nobody else, sees whatever swarm the liar shows it. It is told that all blocks are unverified.

## When the second holder is away

The wait of 240 s was a mistake. After a real crash it ended in the same unverified tokens, only later, and it stopped no liar who makes a second key.

| option | pause after a crash | to be left unchecked, one liar must |
| --- | --- | --- |
| wait until the advert has expired | 240 s, or for good if the holder gossips but cannot be dialed | silence the other holder towards the whole swarm for 240 s |
| believe reports that it is down | seconds | send one false report |
| believe a refused connection | short, but 240 s after a power cut | crash it, or sit on its path |
| **believe 4 s of the client's own unanswered calls** | 4.6 s, with real processes | flood or crash it for 4 s, be its relay, or wait for an outage |

Without a guard for disputes, a liar won one as soon as the honest holder fell silent. The first holder to answer after the client's own cut must not pass for a survivor either,
so the census calls the survivor too.

## How a sole holder is passed

| option | result |
| --- | --- |
| one chain as soon as any block lacks a second holder | one thin block lets every stranger lie |
| one replica that both chains feed and read | not built. The liar before it could send the client true rows and the sole holder false ones. So either the client carries every row of the prompt over its own uplink, or peers must join two sources, which pipelines and the wire know nothing of |
| **both chains pass through it**, and one chain if all blocks are sole | chosen |

Simulated, with 8 blocks, round trips of 20 ms and a prompt of 32 tokens:

| swarm | first token, off | default | time per token, off | default |
| --- | --- | --- | --- | --- |
| one peer | 129 ms | 129 ms | 9.4 ms | 9.4 ms |
| two sole holders | 195 ms | 194 ms | 31.7 ms | 31.8 ms |
| a sole holder, and two of the other half | 195 ms | 237 ms | 31.7 ms | 31.8 ms |
| two of each half | 195 ms | 203 ms | 31.7 ms | 31.7 ms |

The cost is the sole holder's compute and KV cache. A request that fits it only once is served by one chain if the sole holders have all blocks between them,
which trusts nobody new. Otherwise it is refused with the limit. We first meant to drop the witness there too. But a liar could then leave some
blocks to one small holder, and lie unchecked in the rest. The shared replica would remove this limit.

## What a change of holders does

- Unverified blocks are reserved for one peer. Without that, a liar says that it is leaving and stays, or joins as the fastest and draws a migration.
  For the same reason the chain that outlives its witness is kept only if no other peer has touched it.
- A holder that joins does not make a running session verified. That would cost a replay, and the answer would still rest on unverified tokens.
- A sole holder's lie can come to light in a replay. At first such a session replayed until its stall time-out. Ending it after two contradicting chains
  ended a sound one, in which both chains had had a liar at the same moment. It now takes three.

## Follow-ups

We expected to need a record of how far each KV cache had been confirmed. It is enough that the two chains stay independent: each inherits the replicas
of its own predecessor, and every peer that has had a part in them. Whatever one peer has done to a prefix then shows as a difference.
In the chats of docs/VERIFIED.md, before taps and copies:

| | ordinary | verified, no reuse | verified |
| --- | --- | --- | --- |
| a follow-up's first token, median | 667 ms | 4,183 ms | 880 ms |
| share of follow-ups' prompts reused | 72% | 0% | 69% |
| time per token | 62 ms | 123 ms | 71 ms |
| traffic for a token | 575 kB | 2,140 kB | 1,235 kB |
| the swarm's tokens a second | 255 | 153 | 230 |

## Checks

Ordinary sessions did not change: the histories of `relay lab fuzz --ordinary --seeds 0..40` were the same, but for the clients' memory.
`--liars --seeds 0..600` fails on no seed, before or after. With `--where-possible`, sessions fall back in about one world in six, and 5 of seeds 0 to 3,000 fail,
none by a wrong token in verified blocks:

| seeds | what happens |
| --- | --- |
| 1192, 2792 | [a session outwaits a convicted sole holder](bugs/a-session-outwaits-a-convicted-sole-holder.md) |
| 1202 | a newcomer passes a session that lacks a second holder |
| 1710 | a sole holder has lied, and nobody is left to decide, so the session stalls as an ordinary one would |
| 1886 | a session waits 27 s while a second holder has vanished and others restart or lie. It was not traced, and the seed has since come to pass |

That mode excuses wrong tokens and errors of a session whose sole holder lied, and has no single lies, since the history does not say whose they were.

A rule that let the second chain into a sole holder's reserve was removed again. A lone session that fills the KV cache is admitted without it, after some seconds.
