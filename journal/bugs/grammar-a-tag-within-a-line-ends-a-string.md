# With Qwen's tags, `</parameter>` in the middle of a line ended a string

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** The rest of the string was lost, and the model was overruled.

**Cause.** Models sometimes leave out the line break before the tag, so the tag alone ends a value, and the lexer cannot look ahead.

**Fix.** If the model goes on with anything but a line break or another tag, the tag is part of the string. The matcher is given a misspelling of it (`crates/chat/src/grammar/inner_tags.rs`). Rules that exclude the other endings were not built, since they would put a complement into every long string.

**Test.** `a_closing_tag_in_the_middle_of_a_line_is_part_of_a_string` in `crates/chat/src/grammar/tests/spellings.rs`.

**Cost.** A string with a pattern or a bounded length still cannot have the tag, nor can any at the start or the end of a line.
