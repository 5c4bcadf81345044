# In tags, a bounded string swallowed its closing tag

**Status:** fixed

**Found by** an independent test of the APIs.

**How it showed.** `notes</parameter>` with no line break came back as the value `notes</parameter >`.

**Cause.** Only a string with no bounds could leave the line break out.

**Fix.** Any string can.

**Test.** `any_string_in_tags_may_lack_the_line_break_before_its_closing_tag` in `crates/chat/src/grammar/tests/wrappers.rs`.

**Cost.** None.
