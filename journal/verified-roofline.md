# Witnesses need not slow the main job

**The problem.** The main job's limit of 246 ms had been solved only for unverified sessions, by a program that was never committed. Verified runs take 330 to 380 ms, and nobody could say how much of that verifying must cost.

**The program** is `scripts/pace-roofline.py`, which explains its model. It gives the old 246 ms. A witness or a warm standby is a *follower*: it takes compute, KV cache and uplink as a hop does, and its rows lengthen
the batches of the hops on its peer. But it lies on no trip, and may be in any region. A cold standby, which is the least that the promise of 10 s needs, takes one more stream from the hop or the witness before it.

| `lanternfish.toml`, without drafts | least pace, ms | with followers in their chain's region | and chains in their client's | hops' blocks on rigs, desktops, laptops, % | followers' blocks, % |
| --- | --- | --- | --- | --- | --- |
| unverified | 246 | | 332 | 82, 18, 0 | |
| with cold standbys | 246 | | 332 | 82, 18, 0 | |
| **verified** | **246** | 247 | 333 | 83, 17, 0 | 4, 72, 24 |
| with cold standbys | 246 | 247 | 333 | 83, 17, 0 | 4, 69, 27 |
| with warm standbys | 248 | 254 | no room in asia | 88, 12, 0 | 6, 80, 13 |

A third of the job, with 233 peers and 667 sessions, has the same paces. The split of followers between desktops and laptops is one of many that are as good.

- **Witnesses are nearly free, since the hops need few peers.** The best chains have 8.6 hops, and lie on the rigs and a few of the desktops. The other desktops and the laptops would only slow a chain, so they take the witnesses.
- **Chains leave asia, and witnesses go there.** 40% of the chains lie in us-east, 26% in us-west, 33% in europe and 1% in asia, whose own round trip is twice the others'. A ring does not pass its client, so asia's quarter of the sessions lose nothing by that.
  Asia's peers then take 36% of the witnesses, but keeping each witness beside its chain costs only 1 ms.
- **A chain that must stay beside its client is far slower**, in asia, which has a quarter of the sessions and 15% of the peers. That concerns sessions with no ring, such as those with tools, whose trips pass the client.

**It misleads to double each peer's work.** The old program could do that, and gave 275 ms. But that puts half of the rigs' room to work that nobody waits for.

## What it leaves out

Each of these makes the limit too low, so it stays a limit.

- A follower's step rides in a batch that a hop's step has started. A peer with few hops and many followers is busier than the program thinks.
- Links and KV caches may be quite full. No room is kept for repairs, and no receipt, spec or advert is sent.
- A witness or a standby on smaller peers than its hop is cut wherever they end, and needs no seam where the hop ends.
- A cold standby's memory is not counted, nor whether a herd's copies could be computed within 10 s.
- A session's wait for its first token, the witnesses' lag behind its last, and the head's time.
