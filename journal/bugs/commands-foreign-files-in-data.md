# `--data .` replaced another program's `swarm.key.model`, and added to its `identity.key`

**Status:** fixed

**How it showed.** Found by attacking [the fix for replaced files](n7-commands-replace-files.md).

**Cause.** A note of a key's model was written anew whenever there was no `swarm.key`. Any `identity.key` of 32 bytes was taken for an earlier release's, and saved with its public key.

**Fix.** A note that exists stays. If it is of another model, the new key gets a file of its own, and if it is no note, the founder is told so. An `identity.key` of 32 bytes is read and
left as it is. Its public key goes into `identity.key.check`, so that [damage is still noticed](n20d-damaged-identity.md).

**Test.** `another_program_s_file_is_not_replaced_by_the_note_of_a_key_s_model` and `an_identity_of_the_secret_alone_is_used_and_left_as_it_is` in `crates/relay/tests/swarm/founders.rs`.

**Attacked.** Any `identity.key` still made its folder count as a peer's, so [the files beside it were replaced](commands-foreign-files-beside-an-identity.md).

**Cost.** One more file beside an old identity, which must be deleted if another of 32 bytes is put there. Nothing tells a foreign `identity.key` of 32 bytes from an old backup, so it is still used.
