# A power cut, a slow disk or a full one took counts back

**Status:** fixed

**Found by** cutting the power of an ext4 image: the peer was killed, and the image copied while it was mounted, with the journal's own commits put off.

**How it showed.** In six cuts the identity, the weights and the totals all came back. But members' counts that had been shown 7 s before were gone. By the code, totals were also shown before a slow disk had them, and a full disk lost the day's counts even at a clean stop.

**Cause.** The counts were saved once a minute, as a new file. The totals' save was waited for for 0.5 s, and they were then shown anyway.

**Fix.** The counts are saved every 5 s, and a file of 128 KiB keeps room for that. While a save of the totals is under way, the last saved ones are shown. A peer that stops waits up to 5 s for it.

**Test.** `tests/test_counts.py`, and `totals_are_not_shown_until_a_slow_disk_has_them` in `crates/net/src/ledger.rs`. With the image, the cuts after 7 s and after a stop then lost nothing, and those after 0 and 2 s lost that work's counts.

**Cost.** A busy member's peer writes a small file every 5 s. Totals lag on a slow disk.
