# W2, K9. The reserve for replays refused sessions in small swarms that have room

**Status:** fixed

**How it showed.** With a tenth of the main job's peers and load, 6 to 69% of all requests were refused, on each of eight seeds. The limit is 0.1%.

**Cause.** `for_replays` (`protocol/src/server/reserve.rs`) kept up to 62% of a cache free if the other holders of any one of its blocks could not
replay the fullest holder's sessions in time. One thin block so closed every chain, in a swarm that was a quarter full. And where a loss had left a block two holders,
which rightly keep room for each other's sessions, newcomers were refused at once, although peers moved there 10 s later.

**Fix.** That reserve sets in as the whole swarm's fill goes from 32.5 to 37.5%, beyond which not every session has room for a standby (`membership/fullness.rs`).
Below that, a newcomer that finds no room in a block with under 70% of the mean block's room waits up to 14 s for peers to move there.

Each world has `real_transport`. The last two have an eighth of their scenario's peers and 36 blocks. They are fuller than 37.5%, so they differ by chance alone.

| before → after | refused, % | waits of over 10 s |
| --- | --- | --- |
| 70 peers, seeds 1 to 8 | 6, 10, 0, 15, 0, 20, 3, 8 → 3, 0, 0, 0, 0, 0, 2, 1 | 53 → 56 |
| a small `overload`, seeds 1 to 5 | 55 to 64 → 55 to 60 | 37 → 36 |
| a small `chats`, seeds 1 to 5 | 4 to 23 → 6 to 23 | 10, 0, 6, 10, 4 → 9, 2, 7, 11, 20 |

One or two requests are still refused on three of those eight seeds. The three that were traced asked within 3 s of the loss of the three busiest peers, and
waited 14 s while [that herd](w1-k8-herds.md) was repaired. The small `chats` is 40% full, and goes on refusing: an earlier trial without the reserve took it from 10 long waits to 36.

Judging each block by the lesser of its own fill and the swarm's was tried first. It weakens the reserve of a full swarm too: 239 long waits against 96 on four seeds of a
harder `overload`. Counting only steps against an uplink's spare rate changed no refusal.

**Test.** `seventy_peers_take_a_tenth_of_the_main_job_s_load` and `one_thin_block_does_not_close_a_swarm_that_has_room` in `crates/lab/tests/simulation/admission.rs`, and
`a_newcomer_waits_for_peers_to_move_if_a_full_holder_expects_some` in `crates/protocol/src/client/pipeline/replan.rs`.

**Attacked.** Independently, by crashing one of the thin block's five holders in the test's world, on 60 fresh seeds each with long prompts and with more sessions. Refusals fell from 59 to 33% and from 46 to 17%.
On 3 of those 120 seeds one session then waited for room under `capacity`, for up to 55 s, where none had: the holders that are left have [only just room for all](w2b-the-room-that-is-left-is-in-scraps.md). With quick links, where this reserve never set in, that
was so before too, on each of 60 seeds. A swarm that is full throughout refused as many as before. One slow peer with a huge cache in one block makes such a swarm count as empty, but brought no long wait.

**Cost.** A thin block takes more sessions than its holders could replay in time, while the swarm is under a third full. Where no peer can move to it, as with pinned
spans, `busy` comes after 14 s and not at once. A stranger's advert of a huge cache can bring both about.
