# Pauses, hours, and what stays on a volunteer's disk

## The problem

A low priority frees no memory for a game, so a volunteer had to stop her peer and remember to start it. And an old model's weights stayed for good:
on a disk of 320 MB that had held SmolLM2-135M, a volunteer who followed her swarm to its quantised file exited for lack of room.

## Pausing

| option | |
| --- | --- |
| a peer that holds no blocks, and stays in the swarm | it would go on relaying and seeding. But placement needs a new state, and the allocator, the GPU's context and each cache must all be shown to let go |
| **leave as at Ctrl-C, start again in place, and wait before opening anything** | the handover and the comeback exist and are tested, and `exec` frees everything. The process id stays, so systemd sees nothing |

It costs a start: a founder hashes her model again. A peer that has no folder would have come back as a stranger, and a founder to a swarm of her own. So its secret, its port
and some peers' addresses go along in a variable.

`relay pause` writes a file, which peers look for each second. A socket or a signal would have needed a list of running peers, and would not outlast a reboot.
It then waits for a lock that serving peers share and that `exec` drops, so when it returns the memory is free.

Windows has no `exec`, and starts a second process instead. That has not been run.

## Which weights may go

Within a model, a part goes only once another copy is proved. Nobody can prove one of a model that its swarm has left, so that needs another reason.

| option | |
| --- | --- |
| any other model in the folder that no process has locked | swarms may share a folder, and a paused peer may have the last copy of its blocks |
| any other model in a `--data` folder | it misses the default folder, and takes a founder's copies, whose files may be gone |
| **a model whose address, as the user named it, now answers with another** | the swarm itself has said so. A note for each model, in `--data` or the cache, outlasts `swarm.json` |

The notes first lay beside the stores. There a note took the page that a tight disk needed for a block.

Such a model goes when its room is needed, and otherwise after a week, in case the founder goes back. Two swarms that take turns at one address are taken for one.
A store from an earlier release gets its note when its model is next served, so one that was left before then stays.

`--disk` makes a write fail as on a full disk, so all that deals with one deals with the other.

## Left

Volunteers do not follow a founder to a new model by themselves. That needs the founder's signature on the successor.
