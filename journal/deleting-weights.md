# Which files are ours, and when a model is left

## The problem

[The first design](a-volunteer-s-week.md) knew parts by their names, and a swarm by one address. Tests from outside then had it delete [a user's files](bugs/weights-a-user-s-file-in-the-place-of-a-part.md)
and [the last copy of a running swarm](bugs/weights-a-living-swarm-loses-its-last-copy.md).

## Which files are ours

| option | |
| --- | --- |
| the names of the model's parts | it was the first fix, and took a user's `embedding` |
| a list of the parts that were stored, with their sizes | clients and earlier releases store parts and keep no list. It misses a file that has taken a stored part's place |
| an extended attribute on each file | FAT and older tmpfs have none, and copies lose it |
| **the manifest's hashes** | a file in which a chunk has the model's hash holds weights, whoever wrote it and whenever. It usually takes one megabyte's reading |

Two kinds of file of ours have no sound chunk. A claim of room is known by its length, one byte short of the part's, and a torn first write by the process that tore it. Anything else stays.

## When a model is left

| option | |
| --- | --- |
| the first address answers with another model | a friend's port is not the swarm, and with several addresses chance picks the first |
| all named addresses do | one address is the usual case, so that mends nothing |
| always wait a week | a volunteer with room for one model could not follow her swarm |
| **a named node has moved on, and no named or remembered one may still run it** | asked each hour and before each deletion, so a peer that comes back within the week is noticed |

The old swarm's key is not recorded, since records lie in the cache. So a node that takes the call and does not answer under the present key, or under none, counts as one that may run the model.
Only a refused or unanswered connection counts as absence. A machine that is cut off hears no named node, and so deletes nothing.

## How many copies

Within a running model, one proof let a part go, and [a visitor's was enough](bugs/weights-a-visitor-s-proof-costs-the-last-copy.md).

| option | |
| --- | --- |
| only from a node with `--data` | a visitor may have that too |
| always two proofs | a swarm with two copies of each block and full disks could never close a hole |
| two proofs from two addresses | friends behind one router have one, and relayed peers have their relay's |
| the prover says how long it has had the part | it costs no wait, but needs an age on disk for each part, and is only its word |
| **two stores, or 15 minutes of our own watching, or a trusted node's own files** | the usual cases, a founder's file or a healthy swarm, do not wait |

The 15 minutes are a judgement, and were not measured: longer than somebody tries a swarm out, and short for a hole. A retry every 15 s must not read the part on both sides each time, so a node first shows one chunk, and all only when that would settle it.

No rule keeps a copy on another's disk. Two visitors who leave together, a holder who leaves for good, or a stranger with two identities who means harm can still take the last one. Only the model's own files, or its web server, guard against that.

## A look that failed

The test of the week failed once in 41 runs, on a machine with a load of over 100: it waited in vain for a minute. The cause was not seen. A peer looked only at its start and then hourly, so one node
that took the call and did not answer in time would explain it, and the peer's own address, at which it is just starting, is among those asked. The looks now begin 12 s apart, and that rest doubles up to an hour.
