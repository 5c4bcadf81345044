# W1, K8. A herd without warm standbys waits over 10 s

**Status:** open (waits)

**How it showed.** When a large holder fails in a swarm that is half full, its sessions wait 10 to 20 s: about 100 times in a run of `chats.toml`, and
in `overload` and `two-sites`. In the test's world 15 of 20 sessions wait, some for a minute.

**Cause.** `Choices::add_holder` (`protocol/src/client/pipeline/choices.rs`) offers a large peer's whole span as one hop. It takes two others to
replace it, and nobody has the rows between those. So the first sends the whole herd's histories through its uplink: in the test over 4 Gbit through
two of 40 Mbit/s. The same boundary keeps standbys cold. A client's own replay is also slower than its link, for a reason that is not proven.

**Tried.** A prototype cut each hop to what half of the other holders hold whole, and had the client save every boundary. It removed nine tenths of
the waits in small worlds, for 10 to 45% of pace. But at full size it left 13 waits of 12, and made `shared-cores` worse. Saving boundaries without
the cut, a price on a peer's fill, and standbys only for long sessions all failed. [failover.md](../failover.md) and
[replay-queues.md](../replay-queues.md) have earlier attempts. Left to try: the cut only where standbys lack room, and then the client's slow replay.

In a small `overload`, on its worst seed, the uplinks of the twelve holders that could feed the lost blocks carried replays for 60 to 85% of their time, beside
their steps, for 14 s. All sent 250,000 rows, of which one boundary for each session would be 140,000. So no better choice after the loss can end those waits, though
[steadier plans](w1b-a-herd-s-plans-flip.md) end some. It takes fewer sessions, warm standbys, or the clients' idle uplinks. These were each run from the same moment of
the same three seeds, which had 208 waits:

| tried | waits |
| --- | --- |
| 150 ms between two plans | 196 |
| announced replays count for 30% in a quote | 201 |
| a row on an uplink costs more once a long queue has been seen | 241 |
| shorter replays pass longer ones (`REPAIR_YIELDS_SHARE` + 1) | 157, and 123 with the steadier plans. Not kept, as quotes would no longer hold, and no full scenario was run |

**Test.** `a_herd_resumes_in_time_when_two_peers_must_replace_one` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** When a peer that serves many sessions fails and they have no warm standbys, they can wait 10 to 20 s, or longer over thin links.
Their tokens stay exact.
