# How strictly the checker reads the promises

`docs/SCENARIOS.md` is also read by checkers written elsewhere. A history that passes ours and fails theirs
is worse than a false alarm, so wherever the page allows two readings we take the one that is harder on the
swarm. Each is pinned, just kept and just broken, in `crates/lab/tests/histories/promises.rs`.

| the page says | we read it as | the milder reading that we turned down |
| --- | --- | --- |
| no session is `failed` | nor `refused` after a token, nor `cancelled` before the run's end | trust the label |
| the clock starts again when a peer of the route is lost | at the instant of the loss only. A new route through a peer that is already dead earns nothing, and a clock that has run out stays so | any loss during the wait excuses it |
| … when every block regains a holder | it stands still in the hole. (It must: `return.toml` has a hole of over 13 s.) | |
| that the client can reach | both ways, so a one-way cut separates too | |
| time under a notice | until the next notice or the next token | until `resumed`, which a client could withhold |
| its reason is true: `no_holder` | some block had no reachable serving holder in the 5 s before, and since the last token. Checked in short waits too. A holder that the client has not heard of, or that is leaving, still counts | any hole during the wait |
| … the other reasons | after 5 s in a hole, only `no_holder` is true. In a long wait, `repairing` needs a new route, or a peer of the route down, frozen, cut off, moved, slow or lying | `repairing` is always true |
| a session that can reach the same peers | as the page now says: no cut between their regions at any time from asking to that token | |
| from 30 s, no 5 s pass without a notice | a new `progress` or `stalled` notice every 5 s, from 30 s on | one `stalled` notice, which lasts, covers the whole wait |
| `progress` is true | `total` is the prompt's length, `done` is no more and never falls, and none follows the first token. A history cannot show more, since any position may have been cached | |
| another of its holders went down or froze | one that was serving until then | a frozen holder's later death excuses a move too |
| the longest time in which some block had no holder | overlapping holes of different blocks are one hole | the longest of any one block |

What a history cannot show is whether `capacity` is true outside a hole: it records no peer's cache, compute
or link. Promise 3 keeps that from being a free excuse (only with `capacity_stalls`), and promise 5 makes it
costly (nobody else may then be admitted).

A percentile of no sessions is `"inf"`, so that refusing everyone does not score well.

## False routes

The page says that a route names the peers whose results are used. In a simulation that is [checked exactly](bugs/notices-a-token-sooner-than-its-route.md),
and none of what follows applies. So nothing there now checks that tokens come no sooner than their route could compute them. A history of processes does not say who computed a token, so there `check/routes.rs`
sends each token through the named peers as fast as the world allows, and flags one that came sooner. That one rule covers a peer that is
dead, frozen, moved, slow, cut off or far away. In `smoke.toml`, simulated and as processes, it finds routes that name a peer in another
region while tokens go on at the old pace.

It must not flag a token that was computed early and delivered late. So it allows a round trip and the links' time for that, and 64 tokens
after any longer wait, or always in a verified session. It also allows for the tokens of other sessions that were delivered over the same link
meanwhile, and for a hop that ran ahead while the session did without it. Before that, 27 fuzzed seeds of 50,000 were flagged, many with no change of route at all.
Tokens that a short cut or a switch held up may be older by that wait, and so may those that queue on a lossy path between regions: in `lossy.toml` one was 950 ms on its way. A false route therefore goes unseen if it lasts under about half a second, or 2 to 3 s while the last hop is beyond a lossy path, or if the
peer that it names is alive and no slower.

False routes are scored apart from `violations`, because the page's six promises do not include them.
