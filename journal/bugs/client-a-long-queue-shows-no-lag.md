# A crowd at one gateway starved its running answers

**Status:** fixed

**Found by** an independent test of full swarms.

**How it showed.** A gateway on one core had 24 answers when 4,000 requests came. The answers waited up to 41 s, and thousands of requests got `no_holder`.

**Cause.** A client measured its lag at any input that came after a timer was due. While it works through a queue, the next input always comes just then. So a full core showed a lag of 0.1 ms, and the brake, the slack in deadlines and the refusal of newcomers all stayed off.

**Fix.** The driver tells the client how long an input has queued, going by the lengths of its turns if it is mostly busy, and all beyond 8 ms counts as lag. Counting all of it would let an ordinary turn of 2 ms pass for a wait for a core, at which a client sheds standbys and drafts. Taking the shorter of the last two turns, to leave out a freeze, brought the bug back: answers waited 21 s. The simulator's clients still see their queue only if they share a core.

**Test.** `a_client_whose_inputs_queue_starts_no_session_although_its_timers_are_punctual` in `crates/protocol/tests/strangers/short_of_cpu.rs`, and the one in `crates/net/src/node/backlog.rs`.

**Cost.** An overloaded gateway refuses sooner.
