# A pause of the largest holder ended an answer early, as if it were whole

**Status:** fixed

**How it showed.** Two independent tests of the gateway paused a large holder beside a small one. With caches of 2,048 and 256, a pause of 3 s ended a chat with
`length` after 238 of its 2,030 tokens.

**Cause.** An answer with no limit ended when its length equalled the room of the holders that answered at that moment. One that was already longer waited out
its stall time-out, even if the large holder had left for good, and was then called `busy`.

**Fix.** `client/session/limit.rs` works the limit out from all holders that serve or may be back. Once the session is under way it only rises. A session that
outgrows the holders that answer waits under `capacity`, and keeps nobody out. If no larger holder is known for 8 s, it ends with the error that names the
limit. Ending with `length` there was rejected, since a fault would again make a normal end.

**Test.** `a_pause_of_the_largest_holder_does_not_end_an_answer` and `an_answer_that_outgrows_the_holders_that_are_left_is_soon_told_their_limit` in
`crates/protocol/tests/strangers/cache_ends.rs`. A test of [C4](c4-no-failover-to-a-smaller-holder.md) demanded the early end, and now demands the wait.

**Cost.** If the only large holder has crashed, an answer that fills the others waits until that one's advert expires, at most 240 s, and then gets an error. A
stranger that advertises a large cache and stays silent has the same effect, for as long as it renews its advert.
