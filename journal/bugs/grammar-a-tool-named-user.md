# With Muse Glimmer, the call of a tool named `user` came back as text

**Status:** fixed

**Found by** an independent test of the gateway, with a scripted model.

**How it showed.** Its markup was given out as the answer, and no schema bound it.

**Cause.** A message's header names a tool, `user` or `self` alike, and free text may begin as a call does.

**Fix.** A request with a tool of either name is refused, and is told why.

**Test.** `muse_refuses_a_tool_whose_calls_would_be_taken_for_words` in `crates/chat/src/grammar/tests/newer_markup.rs`.

**Cost.** The caller must rename such a tool.
