# Membership through a network cut

**Decision.** A peer believes a report that another is down only while the report is under 5 s old. In each round it retries one peer
that it has lost, and when that answers it retries them all. Peers also keep one *measured* near contact in every other shard.

`cargo test -p relay-protocol --lib a_cut_of_any_length`: 100 peers of membership alone, of which 20 are cut off. Single runs.

| cut | messages a second between the sides: before, during | until 99% of pairs see each other | pairs on the larger side hidden at the heal |
| --- | --- | --- | --- |
| 5 s | 106, 103 | 4.1 s | 41%, at the worst moment |
| 30 s | 116, 46 | 4.1 s | none |
| 180 s | 117, 31 | 1.6 s | none |
| 400 s | 126, 20 | 3.3 s | none |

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
- **That a client's nearest peers are on its side.** A client that happened to ping no near peer thinks that the far region is nearest.

## What it leaves

- After a cut of a few seconds, up to two fifths of the peers are hidden from their own side for a moment.
- A link that flaps looks like slander, so its peers ask for five minutes that reports about them be ignored.
