# Llama's call came back as text if words came before it

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** A history shows a turn with words and a call as the words, a line break and the call. A model that repeated this form called nothing.

**Cause.** A call with no marker counted only at the start of an answer.

**Fix.** It also counts after words, if it follows its schema and the turn ends with it. No grammar leads the model there, since until then it may be an example.

**Test.** `a_bare_call_after_words_counts_only_if_the_turn_ends_with_it` in `crates/chat/src/grammar/tests/turns.rs`.

**Cost.** A stream holds its text back from a line that begins as a call of an offered tool does. An example with no fence that ends the turn is taken for a call.
