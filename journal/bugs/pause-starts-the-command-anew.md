# A pause ended a peer, or gave it another model

**Status:** fixed

**Found by** an independent test of the volunteer's tools, and by reading.

**How it showed.** `relay pause` and `relay resume` succeeded, and the peer exited. Its model's files had been deleted once it had its copies, or its key had come through a pipe, or it had outlived its terminal.
Or it was resumed while nobody answered `--nearby`, or no name server knew its `--announce`. A founder without `--data` came back with a Hub's newer commit, and her swarm's blocks had no holder.
The table of flags then showed that a peer with a folder and `--listen IP:0` came back on another port.

**Cause.** A pause ran the same command again, with every check of a first start, and only silence at `--join` was tried again.

**Fix.** [What the first start made of the command goes along](../a-volunteer-s-week.md#a-pause-is-no-new-start). Until it serves again, a peer tries again after any error but a removal or a replaced key. The name in `--listen` or `--metrics` is looked up again if the machine has lost its address, which at first was tried for ever.

**Test.** `test_the_same_peer_comes_back` and its neighbours in `tests/test_pauses.py`.

**Cost.** A peer whose fault does not pass warns every 10 s to 10 minutes, and no longer exits.
