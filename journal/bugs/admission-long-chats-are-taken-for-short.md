# Chats with no limit were taken for short, however long the last ones had been

**Status:** fixed

**Found by** an attempt on [answers that outgrow the KV cache](admission-answers-without-a-limit-outgrow.md).

**How it showed.** All of a gateway's chats ran to 1,800 tokens, and a cache of 16,384 has room for nine. When 14 asked, more were let in, and some waited under `capacity`.

**Cause.** Each asked room for 1,024 tokens, whatever its model and its users usually write.

**Fix.** A client remembers the lengths of its last 16 such answers, and the next asks room for the fourth longest (`client/shared/answer_lengths.rs`). A repair that finds no such room gives it up, as it does a named limit.
The figure is at most an eighth of the KV cache that its chains can have, so no history makes chats run one at a time.

**Test.** `test_chats_with_no_limit_are_given_room_to_become_as_long_as_the_last_ones` in `tests/test_kept_room.py`. Its namesake and the next test in `crates/protocol/tests/strangers/growth.rs` hold what must not be lost.

**Cost.** After four long answers, a cache of 65,536 may take as few as seven new chats where it took sixty, until shorter ones have taken their place among the 16. A gateway's keys share one history.
