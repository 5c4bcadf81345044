# Coming back to the right swarm

**Decision.** `--data` pins the model, and only the user or a node that the user named ever chooses it. A copied folder is
found out through the swarm. Versions, names and tallies are asked for on a stream that has no version.

| mishap | before | now | test, in `crates/relay/tests/swarm/restarts.rs` |
| --- | --- | --- | --- |
| a volunteer is up before the founder | founded a `seeded:96` swarm | keeps its model, and keeps calling | `after_a_power_cut…` |
| a remembered stranger changes model | the volunteer followed it | it is passed over | `a_remembered_stranger…` |
| a second peer on a copy of `--data` | hung in silence | says so, and takes a new identity | `a_folder_in_use…`, `a_copy_that_started_unnoticed…` |
| a gateway's `--join` node is gone | could not start | joins through a peer that it remembers | `a_gateway_restarts…` |
| another protocol version | "no node answers" | both versions are named | `a_build_with_another…` |

An outside audit found all five. The first two had one cause: the folder remembered whom a peer had met, but not what it ran.

## When nobody answers

A peer could wait until some node answers, or start alone. If all wait, a swarm whose founder is gone never comes back from a
power cut. If all start alone, a peer behind a router advertises an address that nobody can dial, since it learns that address
from the swarm. So a peer starts alone if it was last dialed at an address that is still its machine's own, and else waits.
It also keeps its port: with a new port at each start, everything that the peers remember of each other would be stale at once.

`relay serve` with no flags still founds a `seeded:96` swarm, for trying things out. With `--data` it does not, since an
empty folder may be a lost disk.

## Telling a copy

| option | why not |
| --- | --- |
| tie the key to the folder's path or inode | a restored backup of a bootstrap node would lose its published address, and a cloned disk image has the same path and inode |
| dial the address saved in the folder | misses copies that were made while the original was stopped |
| **look up one's own advert, and dial it** | chosen: only the holder of the key can answer there, so a stranger cannot make a peer give up its identity |

The search costs one membership sync at the start, then one after 5 s and after each doubled pause up to ten minutes. Of two twins,
the one that started later gives way.

## Versions

libp2p refuses an unknown protocol name without saying which it would take, and our hello is in postcard, which another version
may not parse. So `/relay-chain/about` answers in JSON and never changes its name. It is asked only after a hello has failed, so
joining costs no more. Dashboards ask it for names and tallies, which would else be gossiped to every node for the sake of a few people.
