# A damaged stored response was served, and answered from

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After one flipped bit, `GET` gave "The limit is 700" for "The limit is 500", with the status 200.

**Cause.** Only chunks had hashes. The text that a response's own file holds was checked by its length alone.

**Fix.** The file's first field is a hash of its name and of all that follows. A file with no hash is known by its own first field, so damage cannot pass for age. The file of ages has the same seal. Earlier files are migrated once each part is JSON and the body repeats the output. Damage to their input from before then cannot be seen.

**Test.** `crates/gateway/src/response_store/damage_tests.rs` flips a bit in every byte. `tests/test_upgrades.py` damages and restores the folders that 4fe21244 and 9d86995d wrote.

**Cost.** 44 bytes a response, and one rewrite of each older one, during which writers wait.
