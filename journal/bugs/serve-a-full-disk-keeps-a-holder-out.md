# A full disk still kept a sole holder from its swarm

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** With a little more memory than before, it wanted 0..8 for 0..6, and exited with 0..6 whole on its disk. It also exited when it joined by a new invitation.

**Cause.** It went back only to spans of the same length. And a `swarm.json` with another key's hash had to be rewritten.

**Fix.** A returning peer that has no room falls back on the longest span that is stored. Only a founder needs to save a new key's hash.

**Test.** `test_a_peer_with_a_full_disk_comes_back_to_its_blocks_though_it_could_now_hold_more` and `test_a_peer_with_a_full_disk_takes_its_swarm_s_new_key` in `tests/test_lasting_weights.py`.

**Cost.** The peer keeps the shorter span until it [grows back](placement-a-peer-shrinks-for-good.md).
