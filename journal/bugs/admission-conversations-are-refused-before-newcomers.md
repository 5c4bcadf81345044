# Running conversations were refused before new ones, and one refusal started a replay

**Status:** fixed

**Found by** an independent test of verified conversations, in the simulator.

**How it showed.** A third of verified follow-ups kept all their replicas, against three quarters of unverified ones. Of 103 refusals in one world, 102 were of running conversations.

**Cause.** A newcomer took an awaited turn's room at its second try. A backlog of prompts kept out a follow-up's few rows too. And 30 ms after one refusal a follow-up began a replay elsewhere, which took another conversation's room.

**Fix.** For 30 s after a peer has refused a follow-up, awaited replicas count against newcomers as running ones do. A follow-up passes the backlog (`server/admission.rs`).
And it waits for the peer that has its history, for twice the time of a replay and 8 s at most (`client/pipeline/turns.rs`).

**Test.** `once_a_turn_has_been_refused_newcomers_leave_the_room_of_awaited_ones_for_a_while` and `a_conversation_s_next_turn_passes_a_backlog_that_keeps_newcomers_out` in `server/admission.rs`,
and `a_follow_up_that_is_refused_once_starts_no_replay_elsewhere_until_it_has_waited_longer` in `client/pipeline/turns.rs`.

**Cost.** Where conversations outgrow a full swarm, most refusals are still theirs: see [the journal](../full-swarms.md#what-is-left).
