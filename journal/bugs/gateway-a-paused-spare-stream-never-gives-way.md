# A spare stream whose reader paused never gave way

**Status:** fixed

**Found by** an independent test of the gateway's clients.

**How it showed.** One key's spare stream had all of `--max-sessions`, and was not read. Another key's request got 503 after 28 s, again and again.

**Cause.** A session looks at `Signal::GiveWay` only while it is polled.

**Fix.** One that is still there a second later has its request's sessions dropped from outside (`session/eviction.rs`). Its reader gets `busy` when it comes back.

**Test.** `test_a_spare_stream_gives_way_although_it_is_not_read` in `tests/test_turns.py`.

**Cost.** One more tokio task for each spare session.
