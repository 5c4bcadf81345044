# After words, only the last of two calls was returned

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** A model whose calls are bare JSON wrote some words and then two calls. The first stayed in the text, so a caller ran half of a plan.
The same happened in unclosed thoughts, if the calls were parted otherwise than in the template.

**Cause.** The reader searched for one place from which the rest was calls in the template's own layout, and did not look at what came before.

**Fix.** It takes the longest run of calls that ends the turn, parted by any blank space, commas or semicolons. If a call would still be left in the words, even a
malformed one, one in single quotes or one that breaks off after its name, none is returned. A draft that the turn's end repeats letter for letter is not left behind.

**Test.** `all_the_calls_that_end_a_turn_are_returned_however_they_are_parted` and `no_call_is_returned_if_another_would_be_left_in_the_words`, in
`crates/chat/src/grammar/tests/turns.rs`.

**Cost.** A turn that leaves a call in its words, and then ends with another, calls nothing, unless [the first is plainly an example](grammar-an-example-keeps-a-call-back.md). A reader keeps a copy of an answer's words.
