# A very short prompt waits 10 s after a whole chain has died

**Status:** open (waits)

**Only** in rare cases.

**Found by** [a swarm of 50 processes](../promises-collective.md), in which a member's three peers were removed while three others were away.

**How it showed.** For as long as that chain was missed, first tokens took 3 s, [as they should](../../docs/LIMITS.md). Those of one-token prompts took 10 to 12 s, and had about ten routes. In one run, so did two chats of 19 and 22 tokens.
It needs no members and no load: with 3 of 36 idle peers killed, prompts of 1 and 2 tokens waited 10.3 s, and those of 4, 8, 16 and 30 waited 3.1 s.

**Cause.** By reading: a last hop keeps a newcomer on probation (`server/absentees.rs`), and its status does not quote that wait. The client replaces the hop, and the next one's probation begins anew.
Why a longer prompt usually stays was not traced.

**Tried.** Nothing yet. The peer could quote the rest of the probation as its queue.

**Test.** `test_a_prompt_of_one_token_waits_out_one_probation_like_any_other` in `tests/test_probation.py`, expected to fail.

**Known issue.** For some minutes after a whole chain of peers has died at once, a prompt of one or two tokens, and seldom one of 20, can wait 12 s for its first token, where others wait 3 s.
