# With tools, a turn could not end in its thoughts, and a call there was lost

**Status:** fixed

**Found by.** Independent tests of the gateway and of its clients.

**How it showed.** A scripted model that left out `</think>` made no call, and ran on for 863 tokens in place of 3. In harmony, a turn could not end after a
commentary, and some headers of calls were forbidden.

**Cause.** Only the closing tag ended thoughts, so the end token was forbidden there.

**Fix.** A turn may end in its thoughts unless a call or a format is demanded. Whole and valid calls at that end are calls. A marker alone does not end the
thoughts, since a model may draft a call there and think better of it. Only where the turn could not end does a call's opening end them. Harmony may end in any
channel, and has the missing headers.

**Test.** `crates/chat/src/grammar/tests/turns.rs`.

**Cost.** Thoughts that follow a call's opening are held back until they end.
