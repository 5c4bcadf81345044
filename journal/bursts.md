# The bottleneck is a desktop's uplink, in bursts

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** The first ring gave `pace_p50` 358 and `pace_p99` 719 ms, with pauses of 12 s and first tokens of 11 s,
against a model that promised 280 and 327. Traces showed hops that sent nothing for 8 s, and clients whose copies had
not begun a minute into a session.

A row is 1.3 ms on a desktop's uplink. Forty sessions' steps and copies take a third of it, which is what the model
counted. But a prompt is 190 rows and a replay 500, each sent twice, and they come together: sessions that see the
same cards pick the same peer, and a lost rig frees 130 sessions at once.

## What was tried

`lanternfish.toml`, simulated, seed 1, shortened to a tail of about a minute. These are single runs of the steps that
became 0acb0d2 and 5a499ae. `pace_p99` moves by 20 ms between like runs, so only the large differences count.

| step | p50 | p99 | `pause_p99` |
| --- | --- | --- | --- |
| first ring, striped | 347 | 650 | 10.1 s |
| refusals no longer make a new session distrust its view | 331 | 455 | 12.6 s |
| more chance in routes (0.8) | 313 | 416 | 4.5 s |
| instead, peers refuse bulk that would wait (`backlog.rs`), and send the shortest first | 304 | 412 | 6.0 s |
| without the herd's size in a repair's price | 306 | 430 | 16.8 s |
| sessions that fall behind move, and may use half the headroom | 317 | 382 | 5.0 s |
| staged standbys, spread out, with backoff | 322 | 376 | 4.3 s |

Chance helped because it thinned the bursts. Letting the peer say no does that with fresh knowledge, and chance went
back to 0.3.

A repair cannot wait to be refused by one peer after another. But each session knows from the lost peer's card how
many others lost it, and imagines a random share of them ahead of it at each holder. That spreads a desktop's 30
sessions over its region, and a rig's 130 over the world.

## Wrong guesses

- **That the hop upstream is the fast way to replay.** Placement lines chains up, so all of a lost rig's sessions
  share one upstream: 850 MB through one link. The clients' idle uplinks now take most of it.
- **That a standby spreads itself.** Nearly all of a rig's sessions chose the one other rig with the same span, which
  then had room for a sixth of them.
- **That refilling a refused piece is enough.** In `herd.toml` repairs ended in five or six slivers, each a whole
  transfer. Planning the repair again as a whole took violations from 52 to none, and `pause_p99` from 9.1 to 4.5 s.
- **That late prompts could share the replays' rank.** Shortest-first then starved a 1,800-row replay for 10 s.
- **That moving is free.** With a 3% threshold, moves added a fifth to all traffic and 7 ms to everyone's pace. It is
  13% now.
- **That fast peers should go to short sessions**, which take less cache for the same gain. On seed 3 that took p50
  from 316 to 303, and p99 from 362 to 425: the long sessions got nothing but desktops. Dropped.
