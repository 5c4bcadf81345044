# A refusal says why, which blocks and until when

**Not in use:** the code is at d01e396a, and its gain was never measured.

**The design.** `NotYet { cause, blocks, retry_ms }` replaces `Backlogged`. A new session stays away for that long, up to 5 s. One `Line` on each peer has the sessions that starve, the repairs that give way,
and the head start of those who are expected. A peer, and no longer the client, says that a full block should soon gain holders.

## The problem

One word stood for a queue, a starving session, a probation and more, and the client guessed the rest from adverts. In a crowded swarm of 59 peers, a fifth of 239,000 refusals were for a queue or for older sessions,
whose end the peer could have named.

## What went, and what stayed

| | |
| --- | --- |
| `are_full`, `lack_capacity` | one `outlook`: the best that the blocks' holders have said |
| `may_gain_holders` | the cause `Holders`. A peer works out the swarm's fullness anyway |
| `may_regain_room` | stays. The client knows that a holder is silent some seconds before the other holder does |
| `is_hopeless` | stays, as the bound on asking. Without it a newcomer would ask all 57 holders of a block |
| probation | stays in `absentees.rs`, since it holds back a replica that has been granted |

Repairs do not heed `retry_ms`. They bear a longer queue the longer they have waited, and a liar must not keep them from a holder.

## What it did not do

- It is not shorter: about 110 lines more with its tests, and as many constants.
- It closes no known issue. [`busy` still names blocks that have room](bugs/admission-busy-names-blocks-that-have-room.md).
- The fuzzer's `--drafts` seeds 7702153, 7702174 and 7702420 still refuse needlessly. Those sessions had been granted a chain, so they are [prefills begun in vain](bugs/admission-prefills-begun-in-vain.md).
  In 7702174 they stood behind a batch of 76 s that began in a slow spell.
- Its gain was not measured. The quick tests with scripted peers and of the simulator pass.

Left to try: a peer could give each newcomer that it refuses the next free time in its forecast. A long line would then refuse at once and a short one be waited for, with no count of refusals.
