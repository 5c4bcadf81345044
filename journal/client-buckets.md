# A client's small buckets

**Problem.** libp2p's Kademlia allocates all its 256 buckets at once, 20 KB each at our size of 64, and touches a page of each. Samples of the heap put that at 0.9 MB of a client's 2.4.
One user does not notice, but the lab runs thousands of clients. A client answers nobody, so it needs its table only to begin lookups.

**What must hold.** Without gossip, a client finds every holder, also once the node that it joined by and the peers that it met first have gone.

## Options

A trial is 40 peers on loopback, which all write one key, and a client that has met them all and reads the key five times. Ids are new in each trial.

| a client's buckets | trials of 100 in which a read missed holders |
| --- | --- |
| 64, as before | 0 |
| 3 | **6**, and then all five reads did |
| **4, with spares, of which the nearest to the key are swapped in before each lookup** | 0 |

**Why 3 fails.** A read ends at its third answer. Nodes a little beyond a key's eight replicas answer for it too, in case nearer ones are dead, but writers pass them by, so they have only a part.
With large buckets a client asks the nearest that it has met. With small ones it always asks the first that it met, and if those are such near misses it never learns better.
That is by the code; the trials show only that the misses last, and that beginning with the nearest ends them. A larger bucket would make them rarer and not end them, and at 12 nothing is saved.
Small buckets also strand a client once their few members have gone, though it has met many others.

**Wrong guess.** The first repair was Kademlia's usual replacement cache, in which a spare takes the place of a member that has died. It failed 3 of 40 runs of the test, one of them before any peer had died.

**Chosen.** Our own map keeps up to 256 peers that the buckets have no room for. A bucket has as many places as a lookup asks at once, so the first round goes to the same peers as before.
It has one more place than the client has seeds, since a dead seed is never forgotten. A peer's table is as it was.

## Results

| | before | after |
| --- | --- | --- |
| a client's memory, MB | 1.76 | **1.02** |
| an exact answer after the loss, s | 3.2, 5.1 | 4.6, 5.5, 4.6 |

The memory is the difference in `peak_memory_mb` between lab runs of 210 and of 10 clients, over 200, with 34 peers and short sessions: one pair each, in the dev profile. A release build also had 1.76 before.

The loss is on real processes with `--no-gossip`. A gateway joins a founder and 20 peers, and 20 more come. Then the founder and the first 20 are killed, and 6 new peers are the only holders of the last blocks.
In each run the gateway then listed all 26. The runs before are of a release build.

The tests are in `crates/net/src/node/tests/buckets.rs`. The simulator does not model a client's table, and no run had more than 46 peers.
