# When a busy peer goes

> **Superseded** by [control-plane.md](control-plane.md), which rebuilt the control plane. File names and `--strategy` keys below are the old ones.
> Commit 30e4102 holds the code that is described and measured here.

**Problem.** The 10 s promise broke when several rigs with the same blocks went at once: up to 186 sessions in
`herd.toml`, and 17 in one run of the main job. And `pause_p99` was 4 s, against a target of 2.5.

Each wait of over 2.5 s was logged with the state of its hops, and the log was read again after each change. The
arithmetic showed that no cold repair can be enough. Five rigs have 750 sessions of 400 rows. Nobody else holds a rig's
whole span, so each repair has two parts, and the first must send the second the whole tape. That is 390 s of desktop
uplink, shared by 35 desktops. So nearly every session needs a standby that has done that sending already.

## The steps

Simulated, single runs, on the way to ef878b2 and ff16ba8. "Long" counts the waits of over 2.5 s in a whole run of
`lanternfish.toml`, seed 1, which is steadier than the percentile. "Late" counts those of over 10 s in `herd.toml`, seed 2.

| | p50 / `pace_p99` | `pause_p99` | long | late |
| --- | --- | --- | --- | --- |
| before | 321 / 377 | 3.8 s | 1,079 | 111 |
| standbys for nearly all hops, all of them twins | 328 / 389 | 3.9 s | 645 | |
| seams; standbys on idle peers, primed; going back to a peer that recovers | 306 / 350 | 3.5 s | 588 | 277 |
| and a standby from 0.8 s of cold replay on, at block 0 too | 305 / 359 | 3.2 s | 185 | 0 |
| and a peer stands by for no more than its uplink could carry; a second replay | 308 / 359 | 2.7 s | 126 | 0 |
| and laggards move (`pace.md`); alarms | 305 / 337 | 3.1 s | 151 | 0 |
| and repairs that fear a second part less; a move's old hops stand by | 305 / 342 | 2.6 s | 105 | 0 |

- **Standbys on idle peers.** They had been priced like repairs, so they went to other rigs: the busiest peers, on which
  a twin starves, and the ones that vanish together. That is why twins alone did nothing.
- **Primed.** Only the standby's peer knows how many sessions of one lost peer would come to it. It computes ahead
  until what is left of them would take half a second. Allowing 0.9 s saved 3 ms a token, and cost 0.3 s of pause.
- **Going back.** Three faults in four are freezes or slow spells. The hop is kept, and lacks only a few rows when it
  recovers; its stand-ins become its standby again. Without it: 308 / 360 against 306 / 350.
- **A second replay** starts up to two hops further upstream. The worst waits had been behind one crowded uplink.
- **Alarms.** A far client took 0.6 to 1 s to find out. The next peer sees a whole herd's steps stop, asks, and tells
  them all in about 0.3 s. `pause_p50` fell from 1.1 s to 0.85, for 250 more pings a second in the swarm.
- **Standbys fill behind a long prompt**, not after it. `long-prompts.toml`, seeds 1, 2 and 4: `pause_p99` 4.6, 3.0 and
  3.7 s, against 5.9, 4.0 and 4.4.

## A trade-off: the tape between a standby's two parts

Only the first part has it. If the second fails soon after a takeover, one uplink owes that tape to forty sessions.
Sending it to the client ahead of time cost 90 KB and one message a token, and did nothing for the main job's pauses.
In `long-prompts.toml` `pause_p99` was 3.9 to 6.1 s with it (median 4.3, six runs) and 4.6 to 5.2 without (four runs),
which is weak evidence. So it is sent ahead only once it would take a second. Setting `LONGEST_OWED_TAPE_MS` to zero or to infinity gives the two.

## Wrong guesses

- **That a standby should be refused when its peer has a long line.** It sent a session with 3,600 rows in place to a
  cold repair of 19 s. No stranger is quicker than that standby.
- **That block 0 needs no standby**, since token ids are free to send. Its replacement has two parts like any other.
- **That the slow sender of a replay should be dropped.** One slow start then gave a 20 Mbit/s client 1,900 rows. Now
  the sender that is done takes a share of the rest, by measured speed, as often as that helps.
- **That a silent peer is the peer's fault.** A dozen copies of a long prompt, arriving together, held up the answers
  on the client's own downlink, and it replaced seven healthy hops at once.
- **That rows which are not computed are waste.** The guard against clients who have rows sent again and again counted
  the parked half of a striped replay, evicted honest long sessions, and throttled their clients for two minutes.

## What is left

About one standby in a hundred is itself frozen or dead when it is called on, and a session meets 2.7 faults. So the
slowest 1% of pauses are cold repairs after a double fault, and `pause_p99` sits right on its target. A second standby
would move it, at half as much traffic again.
