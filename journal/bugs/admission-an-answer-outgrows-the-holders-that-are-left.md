# An answer that outgrows the holders that a fault has left waits 240 s, and then fails

**Status:** open (waits)

**Found by** a review of the documented limits against the promises.

**How it showed.** Two holders have 8,192 and 600 positions. The large one crashes under an answer of over 1,000. Every block still has a holder, but the answer waits under `capacity` for about 250 s, and then ends with an error.

**Cause.** A hop's whole KV cache must fit one peer. The client waits for a larger holder for as long as it remembers one (`Membership::former_holders`), since that may only be restarting.

**Tried.** Where the large holder moves, having it stay [kept holes open](placement-a-long-chat-keeps-a-hole-open.md). Ending sooner loses the answers whose holder does come back. To go on, a hop would have to split its positions among peers, which was not tried.

**Test.** `test_an_answer_that_no_holder_that_is_left_can_cache_goes_on_or_ends_in_time` in `tests/test_known_waits.py`, expected to fail.

**Known issue.** An answer that outgrows the holders that a fault has left waits 240 s for a larger one, and then fails.
