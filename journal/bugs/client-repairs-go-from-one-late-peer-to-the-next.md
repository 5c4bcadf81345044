# Repairs went from one delayed peer to the next

**Status:** fixed

**How it showed.** With other random draws, `sessions_leave_peers_that_answer_ever_later_and_do_not_go_back` failed. One wait took 16 s.

**Cause.** [A standing delay](../standing-delays.md) takes two timed answers to know, and the answers for replicas that had been given up were not timed. A peer that was first met behind its queue also passed for a distant one.

**Fix.** A suspect's first answer is timed from its silence, and a round trip of over 500 ms is believed only if the peer's coordinates bear it out (`protocol/src/health/failure_detector.rs`).
One late answer keeps a waiting session from a peer that has none of its rows (`client/pipeline/choices.rs`).

**Test.** `a_peer_that_has_been_seconds_late_from_the_first_is_behind_a_queue_unless_it_is_so_far_away` and `one_late_answer_keeps_a_waiting_session_only_from_a_peer_that_has_none_of_its_rows`, in those files.

**Cost.** A peer that has just thawed gets no new repair until it has answered promptly, unless nobody else could be quicker.
