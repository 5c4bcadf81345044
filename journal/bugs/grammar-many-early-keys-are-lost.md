# A valid object lost its keys if many came before a required one

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** A model wrote five keys that the schema does not name, or 32 where it invites them, and then the required one. It was overruled at the last of them.

**Cause.** The rules bound such keys, so that a weak model comes to the required one.

**Fix.** The bound holds only once a model has been overruled, and so is not writing a valid answer anyway. Until then, a token that no model has is slipped into the matcher before each further key (`crates/chat/src/grammar/early_keys.rs`). That needs no fork of llguidance.

**Test.** `any_number_of_keys_may_come_before_a_required_one` in `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** A session has no drafts after such a key. A model that never wants to end an object runs to its limit, as it would with no schema.
