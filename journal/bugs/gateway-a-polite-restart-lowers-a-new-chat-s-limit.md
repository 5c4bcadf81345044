# A polite restart of the only large holder lowers a new chat's limit

**Status:** open (answers)

**Found by** an independent test of the clients, on real processes.

**How it showed.** Two holders have 8,192 and 600 positions. The large one gets SIGTERM, and is back 11 s later. A chat with `max_tokens` 900 that is asked meanwhile ends with `length` after 580 tokens. After SIGKILL the same chat waits, and is whole.

**Cause.** By reading: a peer that has said that it leaves counts at once for nothing in the limit to which a new chat is cut. A crashed one still counts for a while.

**Tried.** Chats that are already running keep their limit, and `relay chat` no longer forgets what it leaves out. For new ones, a larger holder that has just left could count for some seconds.

**Test.** `test_a_chat_keeps_its_limit_while_the_only_large_holder_restarts` in `tests/test_known_sizes.py`, expected to fail.

**Known issue.** A chat that begins just after the only large holder was stopped is cut to the smaller ones' room, and can end early with `length`.
