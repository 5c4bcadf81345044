# The audit

The lab was written with the protocol, and may share its blind spots. `audit/` was written from the documents and
`--help` alone, without reading the code, and shares none with the lab.

```sh
python3 audit                        # builds, runs for 3 minutes, and exits 1 on any finding
python3 audit --check runs/audit-…   # judges a record again
```

It needs Python 3.11, `ip`, and a Linux that allows user namespaces. Every node has a network namespace of its own,
and nothing can leave the machine.

## What it does

104 peers (92 pinned, 12 free to move), 3 bootstrap nodes and 2 gateways run `seeded:24` with `--step-ms 20`.
360 callers keep asking: a third through `relay generate --json`, the rest through the streaming API. Each act
begins with at least 300 sessions streaming.

1. The busiest peers are killed, paused, cut off both ways and one way, told to leave, and restarted at once.
   They come back on old and on empty disks, in turn.
2. All bootstrap nodes die, and six peers with them. Each comes back, and is at once some newcomers' only way in.
3. One gateway is killed, restarted and paused; the other is cut off for 8 s.
4. Every holder of a block is killed, paused or cut off, and nobody can move in. One comes back on an empty disk.
   It dies, and another comes back with room for a third of the sessions. Then all return.
5. Every holder of another block dies, and the free peers must fill the hole.

What was true comes from the faults dealt and the peers' `serving` events, never from what clients believe.
To show that the checks can fail, each run ends by forging its own record in 17 ways, at least one a check.
A forgery that goes unnoticed fails the run.

## The promises

| promise | where | check in `promises.py` |
| --- | --- | --- |
| Tokens and digest are `relay reference`'s, with any seed, temperature, top-k and top-p | README, GATEWAY | `exact` |
| No gap, repeat or retraction | README | `in_order`; for the API, which has no indices, `exact` |
| No session fails while every block has a holder, with or without bootstrap nodes | README | `survives` |
| No wait over 10 s, from coverage returning or a fault in the route | README, SCENARIOS | `resumes_in_time` |
| A wait over 5 s has a notice within 5 s | SCENARIOS | `stalls_are_told` |
| A hole is called `no_holder` (we allow 10 s) | README | `holes_are_told` |
| `no_holder`, `capacity`, `busy` and `unreachable` are true; a restarted node misleads no newcomer | README, GATEWAY | `reasons_are_true` |
| A first token or a refusal within 30 s | SCENARIOS | `answers_in_time` |
| New sessions are refused before old ones starve | README, SCENARIOS | `old_sessions_first` |
| SIGTERM hands sessions over | README, VOLUNTEERING | `leavers_hand_over` |
| No move leaves a block without a holder | SCENARIOS | `moves_leave_no_hole` |
| Exit codes, also after `--stall-timeout`; whole chains; `resumed` after a stall | INTERFACE | `interface_holds` |
| A refusal is a 503 with `Retry-After`; a stream ends in a finish and `[DONE]`, or in neither; the seed is told | GATEWAY | `interface_holds` |
| `waiting` after 3 s of silence (we allow 4) | GATEWAY | `streams_stay_alive` |
| `--data` keeps an identity; no node dies by itself | VOLUNTEERING | `nodes_behave` |
| An ended or hung-up session frees its chain; `status` lists the holders | GATEWAY, INTERFACE | `comes_to_rest` |

Checked only loosely: `capacity` and `busy` count as true whenever a block has lost most of its holders, and
`repairing` always does. A freed chain is looked for at the end of the run, not at each hang-up.

**Not checked here:**

- README: `up` and its demo, `export`, `completions`, listening on loopback by default, the benchmarks' figures.
- GATEWAY: chat, unstreamed answers, `stop`, `logprobs`, `echo`, refused fields, statuses 400 to 502, `stopping`,
  `--max-sessions`, a caller who stops reading, the access rules, the dashboard, most metrics, and that prompts are never logged.
- CHECKPOINTS: all of it (formats, refusals, identity by contents, the same bits on any CPU).
- VOLUNTEERING: the memory and bandwidth limits, timing itself, and fetching, resuming and checking weights.
  `seeded` has none on disk, so an old disk here holds only an identity and remembered peers.
- INTERFACE: `RELAY_*` variables, exit code 2, a second signal, the terminal display.
- SCENARIOS: what the lab emulates and scores, slow peers and liars. Links here have no delay and no limit.

## Findings

Two runs on six shared cores, before any fix. Some checks were added or made stricter for the second. In both, all of about
1,540 sessions and 44,000 tokens were exact and in order, and none failed. After a hole, the median session resumed
within 1.6 s and the last within 6.5 s, given room.

1. **A newcomer passed starving sessions** when room came back. 23 sessions had waited 18 s under `capacity`; a returning
   holder admitted a new one a second before them. It is a race: the first run showed it, the second did not.
2. **A gateway that is cut off refuses with `no_holder`**, and advises hosting every block. GATEWAY promises
   `unreachable`. Both runs.
3. **`no_holder` outlived that cut by 5.4 s**, for blocks with some 26 holders. Two requests made after the cut had
   ended were refused, and 52 sessions got a new `no_holder` notice as they resumed. Second run.
4. **Peers count hops of sessions that have ended**: 545 on 93 peers, and `status` shows their room as taken. It needs no
   fault: with 12 peers at `--step-ms 5` and ten sessions, a few hops showed for over 70 s on idle peers. In a
   repeat they cleared when the peer was next used, so it may be a stale card rather than a leak.

## The second round

One run of the same audit, unchanged, on 16 cores, with the ring, standbys and batching. **It mixed two builds**: it
began at `b7e7b67`, and 35 s in the binary was replaced by `10d307e`'s, which every process started after that ran.
So its results belong to neither build alone. **It fails**:
`reasons_are_true` 296 times and `old_sessions_first` 6 times. The other 14 checks hold, and all 17 forgeries were
caught. All 1,675 sessions and 46,252 tokens were exact and in order, and none failed. After a hole, the median
session resumed within 2.0 s and the last within 5.8 s, given room.

1. **Still there.** When holders came back, two newcomers got a first token 0.1 to 0.3 s before six sessions that had
   waited 15 s under `capacity`.
2. **Still there.** A gateway that was cut off refused four requests with `no_holder`, and not `unreachable`. All
   four were made in the second before the cut.
3. **Gone in this run.** `no_holder` ended within 0.3 s of the cut's end, and nothing was refused after it.
4. **Gone in this run.** No peer counted a hop at rest.
5. **New: `capacity` in a swarm with room.** When the cut ended, 115 of that gateway's 117 sessions chose the same
   three peers, of 104. For up to 3.2 s, 116 sessions were told `capacity`, 292 times in all.
6. **New: `status` lists dead peers.** Three identities were still `serving` 118 s after they were killed; their
   machines had come back on empty disks. This was read from the record: `comes_to_rest` looks only for missing peers.

The documents have gained promises that are **not checked here**: sessions move off a peer that slows down, and the
client carries for two peers that cannot connect (VOLUNTEERING); a `route` event follows each repair and move, and
`--strategy` selects rival designs (INTERFACE).

## The third round

One run of the same audit, unchanged, on 16 shared cores at `e907586`, after fixes for findings 1 and 2. The binary's
SHA-256 began `7053b65b51f6` both before and after. **It fails**: `reasons_are_true` 70 times, each an untrue
`no_holder`. The other 15 checks hold, and all 17 forgeries were caught. Of 1,646 sessions, 1,080 finished and 291 ended
in a refusal or ran out of patience; the rest hung up or lost their gateway. All 45,584 tokens were exact and in order.
After a hole, the median session resumed within 1.9 s and the last within 5.9 s, given room.

1. **Gone in this run.** No newcomer passed a starving session. It is a race, and one earlier run missed it too.
2. **Rarer, but still there** (1 of the 70). During the cut, the gateway refused five requests with `unreachable`, and
   one, made 0.6 s before the cut, with `no_holder` for every block.
3. **Back** (25 of the 70). From 4.9 to 5.6 s after the cut had ended, that gateway refused five requests with
   `no_holder`, four of them made after the cut. It told 20 sessions `no_holder`; each had a token within 0.6 s.
4. **Gone in this run too.** No peer counted a hop at rest.
5. **Gone in this run.** No `capacity` was untrue.
6. **Still there.** `status` listed one dead identity as `serving`, 101 s after its machine had restarted on an empty
   disk. Again this was read from the record, and no check counts it.
7. **New: `no_holder` for the wrong blocks** (44 of the 70). Within 0.7 s of a free peer filling the hole at 18..24,
   39 sessions were told that 12..18, 16..18 or 0..6 had no holder, though they had. Each had a token within 2.5 s.

## The fourth round

One run of the same audit, unchanged, at `d721e47`, after a fix for finding 7. The binary's SHA-256 began
`38297f4f66b3` both during and after. **It fails**: `reasons_are_true` 8 times, each a request refused with an untrue
`no_holder` by the gateway that was cut off. The other 15 checks hold, and all 17 forgeries were caught. Of 1,651
sessions, 1,081 finished and 297 ended in a refusal or ran out of patience; the rest hung up or lost their gateway.
All 45,616 tokens were exact and in order.

- **2 is still there** (4 of the 8). During the cut, four requests made in the 0.7 s before it were refused with
  `no_holder` for every block. The gateway refused none with `unreachable`.
- **3 is still there** (4 of the 8). From 3.0 to 5.2 s after the cut had ended, four requests were refused with
  `no_holder` for 0..6 or 18..24, three of them made after the cut. No session under way got an untrue notice.
- **7 is gone in this run**, and 1, 4 and 5 stayed away.
- **6 did not show**: at rest, `status` listed the 104 live peers and no other. One run does not show that it is fixed.
