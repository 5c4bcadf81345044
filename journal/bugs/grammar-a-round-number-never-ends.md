# A multiple of 100 or 1,000 never ended

**Status:** fixed

**Found by** an independent test of formats, with SmolLM2-135M.

**How it showed.** Asked for a year under `multipleOf: 100`, the model wrote 1918 and wanted to stop. It then wrote digits until `max_tokens`. With that and 1,000, 8 of 12 answers did so.

**Cause.** A number that more digits could make valid went on under the mask. A model that has been made to go on with a number that it had finished sees no reason to end it, and these may have 308 digits.

**Fix.** Only a model that wanted another digit goes on. Any other's number is completed as an amendment, and ends.

**Test.** `it_gets_a_valid_one_with_no_exponent_in_every_format`, in `crates/chat/src/grammar/tests/overruled.rs`.
