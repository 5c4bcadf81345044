# A power cut soon after a fetch destroyed the swarm's last copy of some weights

**Status:** fixed

**How it showed.** Found by an independent test with real power cuts on ext4. A peer served, the founder deleted her file, and 15 s later the peer lost power. None of its 33 MB were on its disk, 3 times of 3.

**Cause.** Fetched weights were never synced.

**Fix.** A span's parts and their folders are synced before it is loaded, also those that an earlier run fetched.

**Test.** `a_span_is_not_fetched_until_the_disk_has_synced_it` in `crates/net/src/weights/tests.rs`.

**Cost.** A peer serves later by the time that its disk takes to write out the last of a fetch.
