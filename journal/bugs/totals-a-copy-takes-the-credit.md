# A peer on a copied `--data` showed the original's totals as its own

**Status:** fixed

**How it showed.** Found by an independent test of the operator's tools. `relay status` showed 6,008 positions for both peers, though only one had computed.

**Cause.** The totals were read before the identity was renewed, and their file named no identity.

**Fix.** The file names its peer, under its checksum, and another's totals are set aside. Moving the file at the renewal would have missed a peer that is renewed while it runs, and saves once more.
An earlier release's file goes to the identity that was already in the folder.

**Test.** `a_copy_that_takes_a_new_identity_counts_from_zero` in `crates/relay/tests/swarm/totals.rs`.

**Cost.** An earlier release takes the new file for a damaged one.
