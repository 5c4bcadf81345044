# A third holder that is too small for an answer bars its fallback

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** One of two large holders crashed, beside a small one. The answer waited under `capacity`, and failed after 249 s. After a SIGTERM it failed as too long. Without the small holder it waited 4.7 s.

**Cause.** All of a client's sessions share one census, which counted holders whatever their size.

**Fix.** The census keeps each block's two largest KV caches, and a session asks it for its own length. A small holder is an answer's witness until that outgrows it. A new request falls back only while a second holder
that is large enough is away, and is otherwise refused with the small one's limit, as before. Sizes are their holders' own signed word, so a liar cannot bring this about.

**Test.** `an_answer_goes_on_with_the_one_holder_that_is_left_and_large_enough` and the test after it in `crates/protocol/tests/strangers/public_stalls.rs`.

**Cost.** An answer that outgrows the small holder waits up to 4 s then, while the absent one is called.
