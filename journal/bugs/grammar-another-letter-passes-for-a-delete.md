# U+FDD0 passed for U+007F

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** Under a `const` with U+007F, a tool that is not strict took U+FDD0 for it.

**Cause.** The matcher uses U+007F as a flag, so a token's own was replaced by U+FDD0, which a model can write too.

**Fix.** A token's own is now followed by U+FDD0. No model can write that pair otherwise.

**Test.** `no_other_letter_passes_for_a_delete` in `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** None.
