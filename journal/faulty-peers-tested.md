# An independent test of faulty peers and of formats

## Faulty peers

**Method.** Random stories of about 80 s on real processes, each in a network namespace, with `seeded:4` and one gateway. A faulty peer has one weight changed in its memory. A story begins with one, two or three holders
of that block, and a third of the swarms are private. Holders go bad, recover, pause, die, leave and restart, under up to four answers at once, which are ordinary, default or verified. Three in ten are follow-ups.
Tokens and digests are compared with `relay reference`. What the gateway knew is read from the events and errors of all its answers.

| | 0aefd0c2 | once a client computes a disputed block | once no holder is convicted on one word |
| --- | --- | --- | --- |
| swarms (with no faulty peer) | 187 (19) | 141 (14) | 51 (6) |
| faults (changed weights) | 1,417 (307) | 1,037 (214) | 373 (81) |
| answers | 1,021 | 771 | 292 |
| tokens | 228,152 | 170,166 | 60,780 |
| wrong, and failed | 125 | 87 | 43 |
| wrong and ended normally, all in unverified blocks | 30 | 20 | 0 |
| of those, after a conviction of their peer or a contradiction of their tokens | 0 | 0 | 0 |
| of those, after their peer had contradicted itself in another answer | 1 | 1 | 0 |
| answers that a convicted peer served | 0 | 0 | 0 |
| swarms in which an honest peer was named a liar | 3 | 1 | 0 |
| answers lost with no faulty peer | 0 | 0 | 0 |

The second column repeats the first's stories. The third has seven of them, chosen for their findings, and 44 new ones, so its 0 wrong answers are chance: nothing checks a sole holder.
About 7% of the answers were still delivering tokens when their story ended, so their ends were not judged.

One false conviction led to a written story, in which a faulty newcomer contradicted an honest sole holder. The honest one was convicted, and the next answer ran on the faulty one and ended normally.
Five of its eight variants broke on 0aefd0c2, and none on the second build.

**What remains.** The first two follow [the documented rules](../docs/VERIFIED.md#blocks-with-no-second-holder), though the client could now test the holder that is left.

- A faulty holder dies, and a sound one contradicts its tokens. The sound one is then a party to a dispute, and default requests get `no_holder`.
- Beside one sound holder, a peer that was convicted by an earlier agreed answer holds default answers up under `capacity` until another holder comes.
- In one sound swarm, a request was refused as `busy` 2 s after a repair, although both holders had room. It did so on all three builds and on 079be303. The cause is not known.

## Formats

Random schemas of numbers, through the official clients of chat, Messages and Responses, streamed and not: 900 requests to the model that picks nearly at random, and 80 to SmolLM2-135M, which Ollama's client asked too.
Every finished answer was valid, except for two tools that were not `strict` and could not be enforced. No exponent was forced. Streams and `relay reference` agreed with whole answers.

- Of 76 answers that were valid with no format, one was changed, and said so: `6165e0` under a `minimum`. The manual now names that limit.
- [A multiple of 100 never ended](bugs/grammar-a-round-number-never-ends.md).
- Of 42 scripted turns with several calls, one returned its second call alone since the first had single quotes, which is mended. So is one whose first call breaks off within the key of its arguments.
- Schemas of 30 to 1,000 numbers took 0.8 to 2.7 times the CPU of 079be303, with none newly refused. That compares single runs of a development build with a release build, on a busy machine.
