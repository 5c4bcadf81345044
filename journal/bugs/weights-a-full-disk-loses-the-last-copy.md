# A reboot could destroy the swarm's only copy of some weights

**Status:** fixed

**How it showed.** Found by two independent tests, of restarts and of networks. The founder's file was gone, and disks had room for one and a half spans.
After one peer's reboot, 7 of 18 swarms had blocks that were whole on no disk. After a power cut of all peers, 9 of 9 had.
A test of the operator's tools then had a second peer on the same cache delete the only copy of blocks that the first was serving.

**Cause.** A peer [took other blocks](weights-a-returning-peer-ignores-its-disk.md), filled its disk, and then deleted all its old blocks. It asked nobody whether they had a copy, and spared no peer that shared the folder.

**Fix.** A peer deletes one part at a time, and only after a write has failed (`crates/net/src/weights/room.rs`). It first locks the part's file, which fails if any process has reserved it. Another node must then give each chunk's hash
under a fresh key, from a copy that it has synced. No proof is given from a locked file. So of any peers that delete a part, the last to lock it had its proof from one that keeps it, and a peer on the same folder proves nothing.

The model's web server must give every chunk. At first only one was tried, and an independent test lost a block to a fine-tune of the same size at that URL.
An advert would not have done as proof, since a peer may serve from memory what its disk has lost. With no room, a peer goes back to its earlier blocks and says why. One with `--blocks` stays up, to pass its last copies on.

**Test.** `crates/net/src/weights/room_tests.rs`, and `tests/test_small_disks.py`, which restarts seeded sets of peers on small disks.

**Cost.** Each deleted part takes a survey, and one reading on both sides, or a download. A node of an earlier build gives no proofs. A stranger who has proved a copy may still delete it afterwards.
Nothing is deleted on a file system without locks. The share modes that stand in for locks on Windows have not been run.
A peer that is paused while it has a part locked holds up any peer on the same folder that needs the part, which does not say why it waits. An independent test showed that by aiming the pause.
