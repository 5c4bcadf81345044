# A peer's name could reverse the rest of its line

**Status:** fixed

**How it showed.** [N19](n19-model-name-steers-terminal.md) was tried on the other texts that a stranger gives. A peer's name and device kept the characters that reorder text, and `relay status` prints them.

**Cause.** Only control characters were dropped from those.

**Fix.** They are cleaned as a model's name is.

**Test.** `a_name_cannot_reverse_the_rest_of_its_line` in `crates/net/src/about.rs`.

**Attacked.** Only read. The marks U+200E, U+200F and U+061C are kept, which can move the signs and digits beside them, but reverse no text.

**Cost.** None.
