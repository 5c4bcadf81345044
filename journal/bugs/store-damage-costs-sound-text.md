# A damaged response's chunks were deleted, and the log did not name it

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A flipped bit in a chunk's name had the next sweep delete the true chunk. Restoring the file did not help.

**Cause.** A name that led nowhere was no error. One bit also makes `[` of `{`, and such a file passed for an early release's, which needs no chunks.

**Fix.** A sweep believes a sealed file, or an older one whose text can all be read. Otherwise it leaves that key's chunks alone. Each failed read is logged with its file. [Second copies](store-one-damaged-file-spreads.md) came later.

**Test.** `crates/gateway/src/response_store/damage_tests.rs`.

**Cost.** A key's deleted text stays on the disk while one of its responses is damaged.
