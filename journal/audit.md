# The audit

The lab was written with the protocol, and may share its blind spots. `audit/` was written from the documents and
`--help` alone, without reading the code, and shares none with the lab.

```sh
python3 audit                        # builds, runs for 7 minutes, and exits 1 on any finding
python3 audit --check runs/audit-…   # judges a record again
```

It needs Python 3.11, `ip`, and a Linux that allows user namespaces. Every node has a network namespace of its own,
and nothing can leave the machine.

## What it does

104 peers (92 pinned, 12 free to move), 3 bootstrap nodes and 2 gateways run `seeded:24` with `--step-ms 20`.
360 callers keep asking: a third through `relay generate --json`, the rest through the streaming API. Each act
begins with at least 300 of their sessions streaming. 24 more callers ask for verified sessions, and `relay status` is
asked every 5 s.

1. The busiest peers are killed, paused, cut off both ways and one way, told to leave, and restarted at once.
   They come back on old and on empty disks, in turn.
2. All bootstrap nodes die, and six peers with them. Each comes back, and is at once some newcomers' only way in.
3. One gateway is killed, restarted and paused; the other is cut off for 8 s.
4. Every holder of a block is killed, paused or cut off, and nobody can move in. One comes back on an empty disk.
   It dies, and another comes back with room for a third of the sessions. Then all return.
5. Every holder of another block dies, and the free peers must fill the hole.
6. All but one holder of a third block die for 15 s, and nobody can move in.

Afterwards `probes.py` tries 36 things that need no load, on a few nodes on loopback.

What was true comes from the faults dealt and the peers' `serving` events, never from what clients believe.
To show that the checks can fail, each run ends by forging its own record in 24 ways, at least one a check.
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
| All of the above for verified sessions, counting from two holders; with fewer, `no_holder` or `capacity` | VERIFIED | the same checks |
| No peer ever has a part in both chains; a `witness` follows each `route` | VERIFIED, INTERFACE | `chains_are_apart` |
| No token without a second holder's word | VERIFIED, `--help` | `lone_holders_confirm_nothing`, `tokens_are_confirmed`, and a probe |
| No honest peer is called a liar | VERIFIED | `nobody_is_slandered` |
| `status` shows holders, not the dead (we allow 30 s) | INTERFACE | `status_forgets_the_dead` |
| With no key or another, `generate`, `status` and `serve` are told only `unreachable`; `relay key` overwrites nothing | NETWORKS, SECURITY, `--help` | `probes_hold` |
| Loopback by default; `RELAY_*` variables; exit codes 2, 3 and 4; `--data` needs no `--join` again; noise on a port does no harm | README, INTERFACE, VOLUNTEERING, SECURITY | `probes_hold` |
| Chats, unstreamed answers and `logprobs` are exact; refused fields; 400, 401, 403, 404; `--max-sessions`; prompts are never logged | GATEWAY | `probes_hold` |
| Sessions go on with all bootstrap nodes down; a chain is repaired with no coordinator | OPERATING, README | `survives`, in act 2 |

Checked only loosely: `capacity` and `busy` count as true whenever a block has lost most of its holders, and
`repairing` always does. A freed chain is looked for at the end of the run, not at each hang-up. A verified session is
not held to `old_sessions_first` while it lacks a second holder, which no refusal would give it. That covers nearly all
of the time in which room is short here, so that promise is in effect untested for verified sessions.

**Not checked here**, and why:

| promises | where | why not |
| --- | --- | --- |
| A liar cannot cause a wrong token, is found and dropped; a wrong replay is judged by a fresh chain; the test of arithmetic at loading | VERIFIED, SECURITY | no flag makes `relay serve` compute wrongly. Only the lab has liars |
| Every other row of "Defended": doors, shares, signed cards and DHT entries, limits on frames, memory and connections; encryption | SECURITY | an attacker must speak the protocol, which only the code describes |
| Guests, hosts, circuits and punched holes; `--announce`, `--guests` | NETWORKS | this network has no NAT. `tests/test_nat.py` has, but its authors knew the code |
| Formats, refusals, identity by contents, the same bits on any CPU | CHECKPOINTS | they need checkpoints, and other CPUs |
| Fetching, resuming and checking weights; the founder may go | VOLUNTEERING | `seeded` has none on disk, so an old disk here holds only an identity and remembered peers |
| `--memory`, `--bandwidth`, timing itself, moving off a slow peer, carrying for two peers that cannot connect | VOLUNTEERING | could be done, but links here have no delay or limit, and no peer slows down |
| What the lab emulates and scores, on one machine or several; `--strategy`; cells | SCENARIOS, HOSTS, INTERFACE | the audit leaves the lab alone, and 104 peers make one cell |
| Speeds, sizing, systemd, the kernel's settings | README, OPERATING | they need a quiet machine, real links or root |
| `up` and its demo, `export`, `completions`, a second signal, the terminal display | README, INTERFACE | could be done; not written |
| `stop`, `echo`, the values of `logprobs`, tools, 502, `stopping`, a caller who stops reading, the dashboard, most metrics | GATEWAY | could be done, but for 502; not written |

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

## The fifth round

The audit gained the verifying callers, the questions to `status`, the probes and five checks. The other callers' draws,
the faults and the limits are as they were. One run at `25a713a`, whose binary's SHA-256 began `8caa01485115`, on 32
cores that others were using: the load average fell from 51 to 29, and the audit's own clock was never over 0.05 s late.
**It fails**: `reasons_are_true` 6 times, and `tokens_are_confirmed` 17 times. The other 19 checks hold, and all 22
forgeries were caught. Of 1,630 sessions, 84 verified, 1,051 finished. All 45,237 tokens were exact and in order.

- **2, 3 and 6 are gone in this run**, and 6 now has a check. 1, 4, 5 and 7 stayed away.
- **8, new: a verified session is told `capacity` in a swarm with room** (3 of the 6). Within 1.1 s of its gateway's cut
  ending, two were told so of blocks with over 20 holders. Both had a token within 0.6 s.
- **9, new: newcomers are refused as `busy` in a swarm with room** (3 of the 6). In the 3 s after that, while the other
  gateway was paused, every newcomer through `generate` waited up to 3.6 s where 0.8 s is usual. Three were refused, for
  the same blocks. It may follow from 8.
- **The 17 were the new check's own mistake.** It forbade any verified token while a block had one holder. But one chain
  can run ahead on a holder that then dies, and the other confirm its tokens later on a second: two peers still agree.
  The check now forbids tokens beyond what could have been computed before the fault, and finds none in this record.
  That bound is loose for old sessions, so a new probe keeps the first rule where it is right: on two peers of equal pace.

## The sixth round

A review found the replaced check far weaker under load: for 22 of 24 sessions it allowed more tokens than they had asked
for. So act 6 was added, in which the first rule is right and holds in full. Also a verified session must now call a true
hole `no_holder`, and a witness's fault no longer restarts the 10 s. The fifth round's record passes both.

One run at `0bce2f2`, after a fix for finding 8. The binary's SHA-256 began `0d1daf3063c5` before and after. The load
average fell from 94 to 6, and the audit's clock was at most 0.11 s late. **It fails**: `chains_are_apart` once. The other
21 checks hold, and all 23 forgeries were caught. Of 2,333 sessions, 122 verified, 1,743 finished. All 73,020 tokens were
exact and in order.

- **8 and 9 are gone in this run**, and 1 to 7 stayed away.
- **10, new: two peers had a part in both chains of one session.** In act 6 its witness had the lone holder, and it
  waited 15 s under `capacity`. It resumed with a wholly new route, and a witness made of that holder, two peers of the
  former route and one other. No route shared a peer with the witness that followed it. The chains may only have changed
  names, but VERIFIED says "ever", and from outside one cannot see whose earlier work was still used.

VERIFIED has since gained an exception: where holders are few, both chains may start anew, and a peer may change sides.
That nothing of its earlier work is used cannot be seen from outside, and the check stays as it was.

## The seventh round

One run of the same audit, unchanged, at `6f6255e`, after a change to how stalled sessions call holders. The binary's
SHA-256 began `8232c81c4335` before and after. The load average fell from 73 to 3, and the audit's clock was at most 0.13 s
late. **It fails**: `reasons_are_true` 3 times, `chains_are_apart` 4 times and `lone_holders_confirm_nothing` once. The
other 19 checks hold, and all 23 forgeries were caught. Of 2,225 sessions, 111 verified, 1,683 finished. All 70,389 tokens
were exact and in order, no session failed, and no wait broke the 10 s. **None of these findings has been fixed.**

- **8 is back, and not only for verified sessions** (the 3). Within 2.2 s of their gateway's cut ending, one verified and
  one ordinary session were told `capacity` for blocks with over 20 holders. Each had a token within 0.9 s. Nobody was refused.
- **10 is still there** (the 4). Two came as act 6 ended, which fits VERIFIED's exception. **Two do not**: they came within
  0.4 s of the gateway's cut ending, when every block had over 20 holders. No route shared a peer with the witness that followed it.
- **11, new: a verified token 5.15 s after a block was left with one holder**, where the check allows 5. It was the last of
  the session's three tokens in that time. Its lost chain had three hops and the other four, so it had probably run ahead,
  which VERIFIED allows. The record cannot prove that.
- 1 to 7 and 9 stayed away.

## The eighth round

One run of the same audit, unchanged, at `f0f8276`, the round's last fix. The binary's SHA-256 began `9e62c6fefa22` before
and after. **It passes**: all 22 checks hold, and all 23 forgeries were caught. Of 2,234 sessions, 113 verified, 1,658
finished; 254 were refused or ran out of patience in a hole, and the rest hung up or lost their gateway. All 69,558 tokens
were exact and in order. The longest wait that counts against the 10 s was 6.8 s.

The machine was far quieter than in the last three rounds: the load average fell from 4 to 1 on 32 cores, and the audit's
clock was at most 0.05 s late. 8 and 10 are races, and 8 has missed a run before, so one run does not show that they are fixed.

- **8 is gone in this run.** Nobody was told `capacity` or `busy` after the gateway's cut. README still lists it as a limit.
- **10 is gone in this run.** In none of the 100 sessions that told of a witness did a peer have a part in both chains. So
  VERIFIED's exception was not seen either. The check still allows none, and is stricter than the promise.
- **11 is gone in this run.** 24 verified sessions were open when a block was left with one holder, and the last token came
  2.5 s later. That is within VERIFIED's new 3 s, but was read from the record: the check still allows 5.
- 1 to 7 and 9 stayed away.

The documents have gained promises that are **not checked here**:

- A session waits 4 s before both chains start anew, and uses nothing that was computed before (VERIFIED).
- A gateway that has been short of CPU for 16 s refuses with `busy` (GATEWAY), and a client that is short of it says
  `capacity` for all blocks (INTERFACE). No act starves a client of CPU, and no such stall came. Outside the times when
  holders are few, `reasons_are_true` would call either untrue.
- Rows that are asked for again go behind prompts and replays; a connection may have 64 KiB unread besides the shared limit
  (SECURITY).
- What a fresh clone needs, and how long it takes (README); the recipes, and one history for one seed (CHANGING).

## The ninth round

`audit_was_whole` now also fails if a check had nothing to look at: no hole, lone holder, `capacity` stall, witness, leaver,
old or empty disk, answer from `status`, or probe. It has one more forgery. Faults, load, limits and seed are as they were.

One run at `cef64d8`, the round's last fix. The binary's SHA-256 began `fb3d909e33ac` before and after. **It passes**: all 22
checks hold, and all 24 forgeries were caught. Nodes were killed 109 times, cut off 17, paused 14 and told to leave 4. Of 2,438
sessions, 127 verified, 1,852 finished; 240 were refused, 13 ran out of patience in a hole, and the rest hung up or lost their
gateway. All 77,585 tokens were exact and in order. The longest wait that counts against the 10 s was 6.6 s.

It had 14 of 32 cores, beside other work. The machine's host took 26% of the CPU time on average, and 55% in the worst 10 s.
The audit's clock was at most 0.29 s late.

- **1 to 11 stayed away.** 24 verified sessions were open when a block was left with one holder, and the last token came 1.9 s later.
- **`busy` and `capacity` outlast a shortage**, within the 10 s that `reasons_are_true` allows. For 6.2 s after act 4's holders
  had returned, 81 requests were refused as `busy`, though every block had at least 18 holders. Old sessions going first may explain
  that. As acts 4 and 5 ended, 7 `capacity` stalls named blocks with 18 to 26 holders; each had a token within 2.3 s. The record
  cannot show whether those holders were short of compute.

All that was listed above as not checked is still so. In particular, a node that returns is held only to exact tokens and its
identity: `seeded` has no weights on disk to catch up on. README has gained claims that are **not checked here** either:

- A client that wakes late slows its sessions and refuses new ones, and one far short of CPU still gives exact tokens. No act
  starves a client of CPU, and no stall named all blocks. So this run shows that the round's fixes for that broke nothing
  here, and not that they work.
- The figures for the scenarios of faults, for the main job as processes and beside Petals; the limits of a region that is cut
  off, and of a swarm of 70 peers.

## The tenth round

One run of the same audit, unchanged, at `11eb400` (SHA-256 `be0a7133ad75`), on 12 of 32 cores; the host took 24% of the CPU time.
**It passes**: all 22 checks hold, and all 24 forgeries were caught. Of 2,297 sessions, 119 verified, 1,767 finished. All 73,805 tokens
were exact and in order, and the longest wait that counts was 6.4 s. In act 4, 107 `capacity` stalls named all blocks, which means a
gateway short of CPU; each gave way within 1.2 s. No check can tell if they were true, and no act starves a client to try the last fix.

## The eleventh round

One earlier run for this round, at `959e60d`, was cut off when its machine went down, and left no record.

One run of the same audit, unchanged, at `276262b`, on 12 of 32 cores beside other work. The binary's SHA-256 began `87471e94a322` before
and after, and the audit's clock was at most 0.11 s late. **It passes**: all 22 checks hold, and all 24 forgeries were caught. Of 2,313
sessions, 116 verified, 1,704 finished; 270 were refused, 13 ran out of patience in a hole, and the rest hung up or lost their gateway.
All 71,306 tokens were exact and in order. The longest wait that counts against the 10 s was 6.4 s. While act 4's only holder lacked the
cache, 126 sessions waited longer, up to 16.7 s, having been told `capacity`.

These were read from the record, and no check counts them:

- **12, new: `capacity` for the wrong blocks.** About 5 s into act 6, 24 ordinary sessions were told `capacity` 35 times for blocks with
  13 to 26 holders. All had just moved to the lone holder of 0..6, the likely cause of their wait. Each had a token within 0.8 s, on the
  same route. `reasons_are_true` takes any `capacity` as true in that act. Earlier records were not searched for this.
- **1 is back in a form that SCENARIOS allows.** When act 4's holders returned, two requests made over 10 s into the shortage got a first
  token up to 0.9 s before 72 sessions that had starved. Those were by then told `repairing`, where `old_sessions_first` stops looking.
  No newcomer got a token while room was short.
- **11 is back, within the check's 5 s.** Three verified sessions got a token 3.2 to 3.3 s after a block was left with one holder. VERIFIED
  allows 3 s from when the lost chain was last seen whole, which the record does not show.
- **`busy` still outlasts a shortage**: 63 refusals in the 3.1 s after act 4, and one 4.1 s after act 6. No stall said `capacity` of all blocks.

The documents have gained promises that are **not checked here**:

- A repair may borrow reserved cache (OPERATING), and when a cache runs out the last to be admitted goes (SECURITY). No event tells of a
  loan. On act 4's holder of 10,000 positions, the sessions that streamed used about 8,400, and none that had resumed waited 3 s again.
  So there is no sign that a loan was ever taken back.
- A stalled repair takes offers, and a starved session stays in line while it is repaired ([loans.md](loans.md)). Only the waits show from
  outside. No act starves a client of CPU, so the last fix, which keeps such a client's session in line, was not tried.
- A stranger's word keeps newcomers out for 10 s at most; the new figures, and the limits on 6 to 32 cores (README); `lab fuzz --late`.

## The twelfth round

One run of the same audit, unchanged, at `fafe70d`, the round's last fix, on 12 of 32 cores beside other work. The binary's SHA-256 began
`9fd10136287f` before and after, and the audit's clock was at most 0.05 s late. **It passes**: all 22 checks hold, and all 24 forgeries were
caught. Of 2,249 sessions, 119 verified, 1,660 finished; 244 were refused, 15 ran out of patience in a hole, and the rest hung up or lost
their gateway. All 70,092 tokens were exact and in order. The longest wait that counts against the 10 s was 6.3 s. While act 4's only holder
lacked the cache, 130 sessions waited longer, up to 16.3 s, having been told `capacity`.

These were read from the record, and no check counts them:

- **12 is gone in this run.** About 5 s into act 6, 24 ordinary sessions were again told `capacity`, but once each, and all for 0..6, the
  lone holder's blocks. Of the run's 267 such stalls, 266 named blocks with one or two holders. The other named 8..16, 0.4 s after act 4's
  shortage of 8..12 had ended. `reasons_are_true` is as loose as before, and would not notice if 12 came back.
- **1 is still there, in forms that the documents allow.** When act 4's holders returned, two requests made over 10 s into the shortage got
  a first token up to 0.7 s before 90 ordinary and 6 verified sessions that had starved. All but two of those were by then told `repairing`.
  **The two, both verified, were still under `capacity`**, and were passed by 0.1 and 0.2 s, some 0.6 s after a second holder had returned.
  That is against the letter of SCENARIOS' fifth promise, but within README's limit on verified sessions that wait for a second chain.
  `old_sessions_first` excuses it because the newcomer asked while they lacked one. No newcomer got a token while act 4's room was short.
- **11 is gone in this run.** 24 verified sessions were open when a block was left with one holder, and the last token came 2.8 s later.
  The fix was not aimed at it, and the last round had 3.3 s, so this may be chance.
- **`busy` still outlasts a shortage**: 18 refusals in the 3.2 s after act 4, and one 4.7 s after act 6. That one said that every holder of
  0..6 was full, 1.9 s after a second had returned. No stall said `capacity` of all blocks.

README, SECURITY and `docs/` have not changed since the last round, and all that was listed above as not checked is still so.
