# N8. The swarm's key was lost in a power cut, or on a full disk

**Status:** fixed

**How it showed.** An ext4 image that was taken 10 s after the invitation was printed had a `swarm.key` of 0 bytes, and the founder never started again.
One start on a full disk left the same.

**Cause.** The key was written in place and never synced. The identity and `swarm.json` were synced, but their folder was not.

**Fix.** `crates/disk` writes a draft, syncs it, links it into place and syncs the folder, and each new folder's parent. Keys and identities go through it.
A renewed identity no longer replaces an earlier `identity.old`, and there is no moment without an `identity.key`.

**Test.** `a_key_or_an_export_that_cannot_be_written_leaves_nothing_in_the_way` in `crates/relay/tests/swarm/saving.rs`, and
`every_earlier_identity_is_kept` in `crates/net/src/identity.rs`. The power cut needs a loop device, and was tried by hand.

**Attacked.** The power cut and the full disk were run again, and held. A crash between `manifest` and `swarm.json` was traced: the manifest is mended or rewritten.
A wrong digit in the key [went unnoticed](commands-damaged-key.md).

**Cost.** A few more syncs when a peer starts.
