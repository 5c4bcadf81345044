# `relay pause` failed on a full disk, and said that none served while `relay up` ran

**Status:** fixed

**Found by** an independent test of the volunteer's tools.

**How it showed.** On a full disk the peer could not be paused. Under `relay up` the command succeeded with "no peer was serving", and two peers went on answering.

**Cause.** The file that stands for a pause had a line of text. The peers of `relay up` are exempt, and took no lock by which the command could have known of them.

**Fix.** The file is empty. Those peers take a lock of their own, and the command pauses all others, says that they go on, and fails.
Pausing them too was rejected: a pause outlasts a reboot, and a volunteer could then not try `relay up` without resuming her own peer.

**Test.** `test_a_peer_on_a_full_disk_pauses` and `test_pause_does_not_claim_to_have_stopped_the_peers_of_up` in `tests/test_pauses.py`.

**Cost.** None.
