# A newcomer waits out a crowded block, and small peers fill it up

**Decision.** While the swarm as a whole has room, refusals in some blocks do not end a request. It turns to holders with room however far away they are, and else goes on asking for its 14 s.
And a block that is short of KV cache draws the peers that are smaller than its largest holder, however many holders it has.

## The problem

The verified main job refused 0.3 to 1% on machines, where 0.1% is promised, and a third of it 1 to 5% in the simulator. [A small world](bugs/admission-busy-beside-idle-holders-further-away.md) showed one cause.
Mending only that had raised the third's refusals.

## What the trace showed

Each refusal by a peer was logged with its cause, and each `busy` with what the client knew of the block's holders. *Third* is 233 peers and 667 verified sessions without drafts. *Brief* is 155 peers and 667 sessions of 40 to 100 tokens,
on links that are a little too thin for them. All is simulated with the real transport.

- **Nearly every `Full` is an uplink's.** Nine in ten came from desktops whose steady streams were at 65% of their link. That share hovers at the limit, so a peer that is full has room a second later, when one of its sessions has ended.
  Such peers had a fifth to two thirds of their KV cache spare, which is why the refusals looked false.
- **A newcomer took that for a full swarm.** It gave up after four refusals anywhere in its 25 replicas, if its cheapest chain had one peer whose advert said the same. Or it did after 48, which it collects in 4 s by asking the same
  twenty holders again. That second rule is why leaving out the full did not help.
- **The refusals were all in one stretch of blocks.** On seed 7411, block 85 was left with two thirds of the mean block's KV cache. It had started at 80% or more. No block counts as short unless one holder has 15% of it, which in a large swarm is hardly ever so.

## What each change gained

One run each. Refusals are those of the whole run, and their share that of the scored sessions.

| third, seed 7411 | refused | `Full` and other refusals by peers | pace p50 / p99, ms | first token p50 / p99, s | tokens a second |
| --- | --- | --- | --- | --- | --- |
| before | 25, 4.7% | 11,970 | 370 / 574 | 3.8 / 13.1 | 1,972 |
| newcomers wait, and leave out the full | 1, 0% | 12,538 | 376 / 566 | 3.8 / 14.2 | 1,969 |
| that, and small peers fill thin blocks | 0 | 6,729 | 354 / 516 | 3.1 / 12.9 | 2,037 |

*Brief* is really overloaded in ten blocks. On seed 1 it refused 33% before and 18% with the first change, at 677 and 676 tokens a second. Its median first token went from 4.5 to 5.4 s, as those who had been refused now wait.
The small world refused 47 to 84%, and now nobody, on two seeds, verified or not.

| who fills a thin block | the thinnest block's KV cache at the start, of the mean, on four seeds | the fewest rigs in a block |
| --- | --- | --- |
| nobody, unless a holder has 15% | 0.80, 0.78, 0.88, 0.83 | 3, 2, 2, 2 |
| every peer | 0.87, 0.90, 0.86, 0.88 | 1, 1, 1, 2 |
| **those smaller than its largest holder** | 0.87, 0.87, 0.86, 0.88 | 3, 2, 2, 2 |

If the rigs go by KV cache too, they leave gaps in each other's chains, so that was not run under load. With the smaller peers alone, 110 s of the unverified third had a pace of 307 / 387 ms for 307 / 410 on seed 7411, and 302 / 350 for 304 / 426 on seed 1.

## What was left

- **A swarm that is full behaves as before**, and refuses at once. It counts as full by its KV cache, or if half its peers advertise no room. Waiting there would only hold room in the other blocks.
- **Busy peers still do not move** to a block that has become thin, since each of their sessions would need a replay. Only joiners and idle peers do.
- **Wrong guess.** A ninth of the main job with 32 blocks refused nobody, although its desktops were as full. Its chains are too short to collect refusals.
- The main job itself was not run with either change alone.
