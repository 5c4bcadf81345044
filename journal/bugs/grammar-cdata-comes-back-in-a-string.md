# MiniCPM5's CDATA came back as part of a string

**Status:** fixed

**Found by** an independent test of the gateway.

**How it showed.** A string with a line break, `<` or `&` came back as `"<![CDATA[a < b]]>"`.

**Cause.** A template's tags were learnt from a plain word. This one wraps other strings.

**Fix.** A string with markup is rendered too. Where the template wraps it, the grammar allows that wrapper around any string, and the reader takes it off. A wrapped string may have the closing tag in it.

**Test.** `minicpm_s_cdata_is_no_part_of_a_string` in `crates/chat/src/grammar/tests/call_formats.rs`.

**Cost.** One more small rendering for a request with tools in tags.
