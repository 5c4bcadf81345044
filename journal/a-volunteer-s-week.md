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

### A pause is no new start

At first only those went along, and the command was parsed and resolved again. Nine finds came of that: a deleted model file, a key from a pipe, a name server that was down, `--nearby` with nobody there,
a branch with a new commit, a terminal that had hung up, and the gaps before the signals and the lock were taken.

| option | |
| --- | --- |
| pause inside the process, and keep the resolved values in memory | it loses the one reason for `exec`, that all memory is known to be free |
| pass all parsed flags on, and parse nothing | every flag's type would need a second form, though only five mean something that changes |
| rewrite the arguments with what they came to | secrets would show in the process list, and a model's commit is no argument |
| **the same command, and a note of what each word that depends on the world came to** | `crates/relay/src/comeback.rs`. `tests/test_pauses.py` has a table that must name every flag |

Not all is frozen. A key's file that is still there is read again, since its owner may have replaced the key to shut somebody out. A name for `--announce` is looked up again, and the last address is only the fallback.
A volunteer without `--model` follows the node that it joined by to another model, as at any start.

One function, `Rest::around`, owns the wait, the lock and the retries. A start blocks its thread while it hashes a model, so racing it against the pause as a future would not have worked. A second thread calls `exec` under it,
which is a crash to a start, and a start survives those. The stop signals are blocked across `exec`, since process 1 would lose one that came before the new handlers.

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
