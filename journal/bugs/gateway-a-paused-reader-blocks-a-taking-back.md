# A paused reader's answer was told `capacity`, and an idle swarm refused others

**Status:** fixed

**Found by** an independent test of [picking ahead](../picks-ahead.md), which brought it.

**How it showed.** A stream with log probabilities was not read for 35 s, and its hop turned faulty just before the socket filled. Another caller was then refused as `busy`, beside four idle holders. No token was wrong.

**Cause.** The gateway picks only while its stream is read, and no token can be taken back while a pick is open. The session took that wait for the swarm's, and kept newcomers out.

**Fix.** A session whose caller has left a choice open for a second is held, as one is whose events go unread: see `crates/net/src/open_choices.rs`.

**Test.** `only_a_choice_that_is_left_open_is_named_and_only_once`, in that file. The whole story needs a network namespace with small socket buffers, and was run by hand.

**Cost.** None.
