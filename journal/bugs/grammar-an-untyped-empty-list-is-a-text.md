# MiniMax-M3's empty list came back as an empty text

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** Under `{"default": []}`, an empty element became `""`.

**Cause.** Its markup writes an empty list, object and text alike. Where the schema allowed several, the reader took the text.

**Fix.** It takes the type of the schema's `default` or `examples`. With no type and no example, nothing can tell them apart, and it stays a text.

**Test.** `an_empty_element_has_the_type_of_its_default_or_its_examples` in `crates/chat/src/grammar/tests/newer_markup.rs`.

**Cost.** None.
