# A turn that showed an example and then called made no call

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** A model whose calls are bare JSON wrote "A call looks like CALL. For you:" and then its call. All came back as text.

**Cause.** [No call counts if another is left in the words](grammar-only-the-last-call-is-returned.md), since that may be half of a plan.

**Fix.** A call in a code block, or with words on both sides in its line, is an example. Any other still keeps the last one back. The same holds in unclosed thoughts.

**Test.** `a_call_within_a_sentence_or_a_code_block_is_an_example_and_keeps_no_other_back` in `crates/chat/src/grammar/tests/turns.rs`.

**Cost.** A plan whose first call stands within a sentence is taken for an example and a call.
