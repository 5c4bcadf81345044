# `--data` replaced another program's `swarm.json` or `manifest` if an `identity.key` lay beside it

**Status:** fixed

**How it showed.** Found by attacking [the fix for foreign files](commands-foreign-files-in-data.md). So was a `manifest` that the user had put in a peer's own folder later.

**Cause.** Whose a file was, was judged by its folder, and the folder by an `identity.key`. Other programs keep Ed25519 keys under that name, in 32 bytes or in 64.

**Fix.** Each file is judged by what it holds, just before it would be replaced. One that reads as a pin or a manifest is ours. Any other is refused, unless one of ours was in its place:
the pin names a manifest, or there is no pin and the folder remembers peers. It may then be damage, so it is mended as before, but first saved as `manifest.old` or `swarm.json.old`.

**Test.** `another_program_s_identity_does_not_make_its_other_files_ours` and `a_file_that_is_put_in_a_peer_s_folder_later_is_not_lost` in `crates/relay/tests/swarm/saving.rs`.

**Attacked.** Independently, with 11 folders: foreign JSON, links, a folder, a pipe and look-alikes in `peers`. Nothing was lost. A pipe named `swarm.json` made `serve` wait for ever. It is now refused:
`a_pipe_in_the_place_of_the_pin_is_refused_and_not_waited_for`.

**Cost.** A peer that has never met another, and whose pin is damaged, must have it moved away even if it is given `--join`. Copies stay until the user deletes them.
