# Membership through a network cut

**Decision.** A peer believes a report that another is down only while the report is under 3 s old. In each round it retries one peer
that it has reported, and when one is back it retries them all. Peers also keep one *measured* near contact in every other shard.

The world of `cargo test -p relay-protocol --lib a_cut_of_any_length`: 100 peers of membership alone, of which 20 are cut off. Seeds 1 to 8.

| cut | until 99% of pairs see each other | pairs on the larger side that are hidden at the heal |
| --- | --- | --- |
| 5 s | 3.3 to 5.1 s | 21 to 36%, at the worst moment |
| 30 s | 3.3 to 4.3 s | under 1% |
| 180 s | 1.6 to 2.1 s | under 1% |
| 400 s | 1.8 to 2.3 s | under 1% |

There is no storm. Before a cut, about 115 messages a second passed between the sides; a cut of 30 s swallowed 46 a second, and one of 400 s
swallowed 20 (one seed, with an earlier choice of whom to retry).

## The problem

During a cut, each side's probes report the whole other side down, which is right for that side. But a report outranked an advert of the
same version wherever it went. So at the heal the two sides would swap their reports, and every peer would be down everywhere until it had
refuted that. This was found by reading the code; the old rule was not measured in the table's test.

## Options

| | against it |
| --- | --- |
| only near peers watch each other, so that a cut causes no reports | a region that really dies goes unnoticed for minutes, and its holes stay |
| a report names its witness, and is void once the witness was itself reported down | more state and wire, for the same effect on long cuts |
| **old reports are not believed** | reports that are still fresh at the heal do cross it |

A true report reaches everyone in a second or two, so its age tells the two kinds apart. A peer that gets an old report probes its
subject, one in each round, so a peer that slept through a real failure still finds out. Clients take any report, since they sync seldom,
and any answer from the peer clears it.

## Finding one's own region in other shards

A client that lacks holders asks one contact in each other shard. When its region is cut off, a random contact is probably beyond the cut.

| `a_region_that_is_cut_off_finds_its_own_holder…`: 221 peers in four shards, a quarter cut off | until the last of 12 clients finds the one near holder |
| --- | --- |
| the nearest contact by coordinates (1b3198c) | 12 and 28 s, in two worlds |
| the nearest by measurement | 0.3 to 8.2 s, on 12 seeds |
| **the same, and a client whose peer is silent asks four at random** | 0.3 to 2.8 s, on 12 seeds |

The near contacts also serve as landmarks, which draws the shards' coordinates together. Ninety seconds after 260 peers in four regions
started at once, the mean error within a region fell from 39 ms to 9. Between regions it rose from 33 ms to 37.

## Wrong guesses

- **That coordinates mean the same in every shard.** When a swarm starts at once, each shard puts a far region in another direction.
  Breaking that symmetry by a fixed rule helped within regions, and hurt between them.
- **That a recent answer should outweigh a report.** A peer that had heard from the dead one in its last second then refused the report
  for good. In small swarms some holes stayed open for four minutes.
- **That one seed shows how long a heal takes.** On eight, a cut of 30 s took up to 8 s, and one of 400 s up to 10. A refutation was no news
  on its own side, so nobody pushed it across. It now goes straight back to the peer that brought the report. And a peer that finds a lost
  bootstrap node tells it of its whole side.
- **That everyone should ignore reports about a slandered peer.** `relay status` then listed such a peer for minutes after its death. Peers now
  check those reports by a probe, and a client believes the peer that it has asked.
- **That a client's nearest peers are on its side.** A client that happened to ping no near peer thinks that the far region is nearest.

## What it leaves

- After a cut of a few seconds, up to a third of the peers are hidden from their own side for a moment.
- A link that flaps can look like slander. For five minutes, each peer then checks reports about its peers by itself, which is slower.
