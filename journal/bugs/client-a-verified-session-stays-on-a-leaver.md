# A verified session stays on a peer that is stopping, if the other holders have been on one side

**Status:** fixed

**How it showed.** In the audit's `trio:501`, a verified session's route had been on two of the three peers, and its witness was told to leave. The witness was not handed
over. Its peer waited its 8 s and exited, and the session then paused for 4.1 s. No token was wrong. The test shows the same at 8729bcd.

**Cause.** A peer that has been in the route may not join the witness. Both chains started anew only once the session had starved for 4 s, and it did not
starve while the leaving peer still served it.

**Fix.** Those 4 s now begin when a hop's peer says that it is leaving, if all other holders of its blocks are on the other side (`Verifier::is_left`). The session
streams on meanwhile, and a new holder that comes is used as before. If the other holders do not suffice for two chains, it stays.

**Test.** `test_a_verified_session_leaves_a_peer_that_is_stopping_although_the_others_have_been_on_one_side` in `tests/test_faults.py`, and
`nor_does_it_wait_until_a_peer_that_is_leaving_has_gone` in `crates/lab/tests/simulation/liars.rs`.

**Attacked.** Independently, in 96 runs of 600 or 700 tokens in swarms of four to six peers. The fastest peer, or two in turn, said that it was leaving or gone and then that it served, every 0.3 to 14 s.
All ran to their end, with no wait over 4.4 s. The honest peers were asked for at most twice the replicas of a quiet run, so no session started anew again and again: after a new start each side keeps
the chain that was set aside for it. In 60 of the runs the digest was compared, and in 20 of those the peer also forged its rows while it was leaving. None differed.
The split of `lopsided` in the lab's `liars.rs` was reviewed too. The older tests get the same 200 tokens as before, which their world gave them.

**Cost.** The session still pauses for one replay, since no peer may change sides unless both chains start anew.
