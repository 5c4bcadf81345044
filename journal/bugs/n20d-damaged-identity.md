# N20d. A flipped bit in `identity.key` silently gave another identity

**Status:** fixed

**How it showed.** One case of N20. A bootstrap node started without a word under a new id, and its published address was dead.

**Cause.** The file held only the secret, and any 32 bytes are one.

**Fix.** It holds the public key too, and a file whose halves disagree is refused and left as it is. One of 32 bytes is read, and its public key is [saved beside it](commands-foreign-files-in-data.md).

**Test.** `a_file_of_the_secret_alone_is_read_and_from_then_on_any_flipped_bit_is_noticed` and `any_flipped_bit_of_a_new_file_is_noticed` in `crates/net/src/identity.rs`.

**Attacked.** With every cut, swapped halves, zeros and an added byte. All were refused and left as they were, but the cut to 32 bytes, which is the same identity. Any other 32 bytes are taken for an earlier release's key.

**Cost.** The file has 64 bytes, which earlier builds refuse. They can use its first 32.
