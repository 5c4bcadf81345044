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
