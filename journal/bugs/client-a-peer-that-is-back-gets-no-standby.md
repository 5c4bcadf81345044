# A peer that is back from a crash or a cut gets no standby for about a minute

**Status:** fixed

**How it showed.** In the audit's `standby:708`, four idle peers held half of the model each. One had been back for 36 s when the other holder of its blocks was lost. It had no standby,
and the answer paused for 9.4 s, where it otherwise takes 0.2 to 0.4 s. Tried apart, that happened 10 times in 10. It also did after a cut of 10 s, and in a session that began 20 s after the return,
but not in one that began 60 s after. It did not after a crash of 1 s, a freeze, a SIGTERM, or with a new identity.

**Cause.** By the gateway's log, the client still takes the peer for a suspect, and `Choices::add_holder` (`protocol/src/client/pipeline/choices.rs`) passes a suspect over. Once the sessions that lost it
have ended, the client hears nothing from it until some session has no other holder left. "A suspect has answered" came 1 ms after the second loss, after 49 s of silence.

**Fix.** When a hop is worth a standby and the planner finds none, the client pings the suspects that its table lists as live holders of those blocks (`Shared::probe_returned_holders`), within its budget of dials.
One that answers is a candidate at the session's next review, some 12 s later.

**Test.** `test_a_peer_that_is_back_from_a_crash_gets_a_standby` in `tests/test_standbys.py`.

**Attacked.** Independently, as processes: in `standby:761`, and in the four trials that had failed (crashes of 10 and 30 s, a cut, and a session that began 20 s after the return). Each of the four paused for 0.4 s.
Again, once each: the peer came back after 4 s, after 25 s, and beside four more holders that were killed with it and stayed dead. It got its
standby in time in all three.

**Cost.** A few dials at each review of a session that lacks a standby, while the table lists a dead peer as live.
