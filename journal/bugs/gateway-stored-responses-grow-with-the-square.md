# Ten times the turns of a stored conversation took 94 times the disk

**Status:** fixed

**How it showed.** 30 turns of 1 kB by `previous_response_id` took 0.6 MB, and 300 took 54 MB. A history that was sent again, or named by references, grew alike.

**Cause.** Each response's file held its whole conversation, so that it would outlast the responses before it.

**Fix.** A key's responses [share chunks](../stored-responses.md), and the 300 turns take 1.3 MB. Older files are migrated in the background, and read as they are until then.

**Test.** `crates/gateway/src/response_store/sharing_tests.rs` has five ways to go on, branches, expiry, races and damage. `tests/test_stored.py` has killed gateways and a full disk.
`tests/test_upgrades.py` kills the migration of 4fe21244's own files, about 50 times in a run, and reads all of them after each.

**Attacked.** Only by its author. A power cut was not tried.

**Cost.** A text that shares nothing takes 1.6 times the disk. Deleting is slower. A damaged chunk fails every response that shares it, until its text is stored again. 4fe21244 cannot read the new files.
