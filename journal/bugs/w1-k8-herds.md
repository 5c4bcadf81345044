# W1, K8. A herd without warm standbys waits over 10 s

**Status:** open (waits)

**How it showed.** When a large holder fails in a swarm that is half full, its sessions wait 10 to 20 s: about 100 times in a run of `chats.toml`, and
in `overload` and `two-sites`. In the test's world 15 of 20 sessions wait, some for a minute.

**Cause.** `Choices::add_holder` (`protocol/src/client/pipeline/choices.rs`) offers a large peer's whole span as one hop. It takes two others to
replace it, and nobody has the rows between those. So the first sends the whole herd's histories through its uplink: in the test over 4 Gbit through
two of 40 Mbit/s. The same boundary keeps standbys cold. A client's own replay is also slower than its link, for a reason that is not proven.
One reason for slow replays from peers was that [prompts shared their downlink](w1c-prompts-take-a-repair-s-downlink.md), which is mended.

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

A later search forked each simulation a second before a rig froze, so that every design met the same swarm. *Small* is nine such losses, in a `chats` and an `overload` of
59 peers and 24 blocks. *Long* is four losses of three rigs, in a `chats` of 262 peers and 36 blocks, with contexts of 2,000 positions and many prompts under way.
Each cell counts waits of over 10 s. A tenth small loss is left out: it had 1 to 4, or over 100 with four of the designs, which was not traced. None of these was kept.

| tried | small | long |
| --- | --- | --- |
| nothing | 28 | 107 |
| a repair's quote leaves out the standbys' rows, which it passes | 28 | |
| a repair's quote counts the replays that it would pass | 47 | 121, with the row above |
| client and source race a replay that is late, and the client feeds no standby meanwhile | 35 | 114 |
| shorter replays pass longer ones | 30 | |
| a row on a new hop's uplink costs four times as much | 34 | |
| less noise in a herd's choices | 34 | |
| a repair bears a first queue of 4 s, or its patience grows a third as fast | 35, 39 | |
| bulk goes four rows at a time | 39 | |
| the simulator's TCP stays in slow start after a long queue, to see what a cure for that could gain | 28 | 111 |

So no choice that is made after the loss helped, and TCP is not the cause in these worlds. Believing a repair's promise while the peer is wary changed nothing either, nor
did letting repairs ask for twice the downlink. Whole runs were also made with every boundary saved, with no standbys at all, with a first turn's standbys and saved
inputs kept, and with shorter queues on the uplink. One seed's count swung from 5 to 45 among them, and the two to four seeds that each had could not tell them apart. The same `chats` of 262 peers had no long wait in six
losses with contexts of 1,100 positions. What is left to try must act before the loss: the cut, or fewer sessions on one rig. Neither was tried again, and nothing was run at full size.

[Taps and copies](../copies.md) do act before the loss, and have mended the first cause: its test, `a_herd_resumes_in_time_when_two_peers_must_replace_one`, now holds on all 40 seeds.
What is left is a herd whose copies have not filled. [A budget for each uplink](../uplink-budget.md) has made those fewer, but a link that steps alone fill still has no room for them.

A herd that reached its copies at once, and then went to and fro between two holders with thin links, is [mended](../thin-links.md).

One tap is also too few where it takes *three* smaller peers to replace a rig. On seed 4 of the small `chats`, a rig with blocks 11..25 vanished, and its region's desktops held 7..16, 14..22 and 20..30 at most.
Every pair that could replace it included one of three other rigs. About a third of its 66 sessions had no standby, and many of the rest had a chain of three, of which the last was still filling.
The one rig that held the whole span took 22 of them, many with cold copies. Three of those waited 10.3 to 12.1 s, and one that replayed through three peers 11.5 s. A second tap has not been tried.
A later draw of that seed has no long wait, though nothing here was mended. Seeds 11 to 13 then had 0, 0 and 1.

The full `chats` had two long waits on seed 9401, of 11.5 and 11.7 s, in 10,233 sessions. In the second, both copies had under half of 2,269 rows a minute after the request, and the replay took 10 s where idle peers need 3.
In the first both were full and cold, and the planner's figure for computing them rose from 0.6 to 6 s once their peers had answered. That swarm is overloaded with replays: 59% of its follow-ups had no cached tokens,
and a tenth of the breaks of sessions of over 1,000 positions found a copy still filling. `herd` on seed 7101 and `long-prompts` on 7101 and 7102 had no wait of over 8 s.

On seed 1 at c8d6efc5 it broke three promises: a wait of 11.7 s, a first token after 32.9 s, and 6 refusals of 4,152 sessions, where 4 are allowed. The last two befell follow-ups of 1,100 to 2,400 tokens.
From 600 to 700 s, peers refused about 121,000 of 151,000 standbys, nearly all as full. The session that waited had so [lost its last copy](copies-one-half-goes-with-the-other.md). Its repair then went to a peer that had become ten times
slower 11 s before, and stayed there at 170 rows a second, with 2,101 to compute. Why no plan left that peer was not found.

**Test.** `a_herd_resumes_in_time_though_a_full_uplink_has_kept_its_copies_from_filling` in `crates/lab/tests/simulation/known_issues/waits.rs`, expected to fail.

**Cost.** None.

**Known issue.** When a peer that serves many sessions fails before their standbys have been sent their inputs, as happens behind a full uplink, they can wait 10 to 20 s, or longer
over thin links. Their tokens stay exact.
