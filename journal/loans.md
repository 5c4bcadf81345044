# A repair borrows cache that is reserved and not yet used

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** As processes on 32 quiet cores, `overload.toml` at 11eb400 broke the 10 s promise ten times, each when the five rigs
vanished. I had put that down to CPU (`strain.md`). Then I logged every refusal that a waiting session met. The 67 waits of over 8 s held:

| | times |
| --- | --- |
| a stranger had no cache, though its card showed some | 369 |
| a standby that had all its inputs was refused when it was called on | 49 |
| a stranger never answered, which cost a late client up to 3 s | 48 |
| a stranger's line was too long | 43 |

The lost rigs had held the same ten blocks, and nearly every other holder of those in reach was full to its last few hundred
positions. A session tried up to sixteen of them, one after another. But full meant *reserved*. A session reserves its whole length, and
on average has less than two thirds of it.

## Options

- **Let fewer in.** More headroom had helped once, but the scenario already refuses 77 to 83% and may refuse 85. Not tried again.
- **Ask two holders at once.** That halves the search, and finds no room that is not there. Not built.
- **Lend what is unused** (chosen, 1b70c9f). A peer forecasts the most that its hops will hold together, taking each to last half as long
  again as it should (`peer/forecast.rs`). A repair is granted if it fits beside that. Should the cache fill all the same, standbys
  go first, and then whoever was admitted last, which can only be a borrower. That costs it one more repair, and never a token.
- **And take what is offered** (chosen, c4b091f). A repair whose user has been told to wait asks for offers beside its first try. It
  takes only holders that have offered, if they cover the gap, and leaves a silent stranger as soon as a client on time would.
  A second replay may now race the first until the client is 20 ms late, where it had stopped at 4.

## Result

As processes on 32 cores, seed 1, one run each. The two were built together, so I know their shares only from the counts.

| | 11eb400 | with logs, to 220 s | a draft of both, likewise |
| --- | --- | --- | --- |
| violations | 10 | 17 | 0 |
| waits of 6 s or more | 146 | 246 | 9 |
| strangers that had no cache for a repair | | 1,770 | 38 |
| standbys refused when called on | | 440 | 246 |

The whole scenario at 4fbe95b then **kept every promise**: 15 waits of 6 s or more, the longest 7.4 s, against 146 and 11.4 s.
It gave 6,145 tokens a second, against 5,475, with as many sessions in. It was not run again on the six slow machines of `strain.md`.

**What it costs.** Simulated on seeds 1 to 6, the main job's `pace_p99` went from a mean of 340 ms to 342, and its `pause_p99` stayed at
2.46 s. Seeds differ by more than that. A loan is the one grant that a peer may take back from a session that pays.

## Wrong guesses

- **That lending to newcomers would speed up the main job**, since rigs are full and desktops are not. Before building it I gave the rigs
  a third more cache in the scenario, which is the most that it could do. On seeds 1 to 3, `pace_p50` fell by 5 to 10 ms, but
  `pace_p99` went from 348, 345 and 341 to 341, 348 and 337. So I left it.
- **That a forecast can only fall when a hop leaves.** The longest stay sets its grid, so it can rise. The first draft asked again after
  each eviction, and a client could have made the peer panic. Review found that before it landed.
- **That it would help a region that is cut off** (`hosts.md`). That is short of links, not of cache: 207 violations, against 180.

## A starved session stays in line

With these changes a seed of `lab fuzz --liars` (3652) broke promise 5. A session that had starved was told `repairing` for 3 s, and stopped
keeping newcomers out. One got in just as it was told `capacity` again. It now stays in line until its next token (4fbe95b).

One of 30,000 such seeds still fails (18209; none did at 11eb400). Its session starves for 25 s, for want of a second chain that it may
use, at peers that have room and that it has never paid. They believe a stranger for 10 s only (`strangers.md`), and then let a newcomer in.
