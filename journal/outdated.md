# What copies and alarms have not outdated

**Decision.** Two rules went with [copies](copies.md). The seven other candidates were each taken out alone, and all were put back.

## The problem

Taps, copies, alarms and bridges were added beside the older ways to survive a loss. Any of those that no longer earns anything should go.

## Already gone

- **A standby was refused once the KV cache was 75% full.** That share now only says which copies compute. With the refusal (`--strategy cold_copies=false`), the small `chats` has 82 waits of over 5 s for 54, and the small `overload` 62 for 30.
- **A first turn's standbys were dropped at its end.** That went in the same commit, and has no figure of its own.

[Bridges](bridges.md) lists the five rules that went with them.

## Each removal alone

Simulated with the real transport. The small `chats` and `overload` are those of [copies](copies.md), and *far* is that of [the repairs' tail](repair-tail.md). Each cell is with → without.

| taken out | world, seeds | waits over 2 / 5 / 10 s | `pause_p99`, s | other |
| --- | --- | --- | --- | --- |
| the reserve for replays | `overload`, 11 to 13 | 320 / 2 / 0 → 746 / 85 / 3 | 3.0 → 5.4 | refused 61 → 34%; 3,020 → 3,200 tokens a second; `pace_p99` 1,070 → 2,440 |
| | `chats`, 11 to 13 | 404 / 27 / 0 → 381 / 37 / 0 | 4.8 → 4.9 | **refused 4.7 → 0%** |
| standbys that feed standbys | `chats`, 11 and 12 | 219 / 4 / 0 → 229 / 30 / 2 | 4.5 → 5.9 | refused 7.0 → 2.5% |
| | `friends`, 11 to 14 | 19 / 14 / 9 → 33 / 21 / 7 | 6.0 → 9.8 | copied 89 → 84% |
| | *far*, 11 and 12 | 18 / 2 / 0 → 13 / 0 / 0 | 3.3 → 2.4 | |
| each replica's watch on its source | *far*, 11 and 12 | 18 / 2 / 0 → 14 / 1 / 0 | 3.3 → 2.6 | |
| `refusals` | *far*, 11 and 12 | 18 / 2 / 0 → 8 / 1 / 0 | 3.3 → 1.8 | |
| `holdups`; `tries` | *far*, 11 and 12 | the same scores | | |
| `cut_links` | *far*, 11 | the same scores | | |

The waits of over 10 s in `friends` break no promise. *Far* cannot tell these differences from chance: one seed's waits of over 2 s ranged from 18 to 68 among similar designs.

## Why each stays

- **The reserve for replays.** The guess was that copies had made it needless. In `chats` they have, and it is the only cause of that world's refusals. But a fuller swarm has fewer copies, 75% for 82%, and `overload` then breaks a promise that it keeps.
  Left to try: the reserve still estimates the sessions without a standby from the KV cache, as before cold copies. An estimate from the uplinks' debts should part the two worlds.
- **Standbys that feed standbys.** They cover a hop that no two holders can replace, or that has given up its tap. Little would go with them, as a target's hops need `client/provenance` too.
- **The watch.** It is the only way for a very far client to switch within one round trip ([alarms](alarms.md#options)). An alarm could do that only by moving a session on a neighbour's word.
- **The four memories** are for faults that *far* does not have: hostile peers, crowds, cuts between peers and full holders. [Bridges](bridges.md#the-pipelines-four-memories-of-failed-peers) has what breaks without the first three.
  Without `refusals` a session could not learn that every holder is full, which is what `busy` and `capacity` rest on.

The client's replay from its own saved inputs is guarded by `a_session_is_rebuilt_from_what_its_client_saved_once_its_chain_and_all_standbys_are_gone`.
