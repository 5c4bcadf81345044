# A session pauses for a whole replay when its hop leaves and its witness becomes the sole holder

**Status:** fixed

**Found by** tracing a test that failed on 3 of 5 redraws, with a pause of 5.0 s after a clean leave.

**How it showed.** One peer was the hop for all blocks, and said that it was leaving. The witness of blocks 4..8 was then their last holder, and blocks 0..4 needed a replay on another peer. Under the default way of verifying
the session paused for 4.0 s on every draw, although the leaving peer and both witnesses were well all that time.

**Cause.** Tokens wait for a witness until the target that it is in takes over. Sole holders were excepted from that, since their hops have a place among the witnesses without being one. So this witness became part of the
target at once, and read the hop that was still replaying.

**Fix.** A replica that is a witness stays one, whether or not its peer has become a sole holder. The pause is 59 ms.

**The test was wrong too.** It was meant for this case, but its session had to be verified in all blocks. That one rightly stays on the leaving peer to the last, and can never end, as only one holder is left. The test stopped at
the first token after the loss. Whether that came at once or after the replay depended on whether the witness already had the last two rows of the witness before it. So it passed by luck, and never showed the fault.
It now has the default way of verifying, with the same world, seed and limits, and runs to the answer's end. The session that must be verified has a test of its own, in which the limit of 1 s
ends when the peer exits, and that of 10 s holds from then on.

**Wrong guess.** That a leaving hop was priced too low in a failover, so that no other chain was planned. There was no other chain to plan.

**Left as it is.** A session that must be verified still gets its last two tokens a replay late, just before it waits for a second holder. It calls its first 5 s `repairing`.
The checker adds those to the 5.6 s that a new holder's replay takes, and finds a long wait, although the session resumes within 10 s of that holder's coming.
If tokens are taken back during the migration, the witness is opened anew as part of the target, and the pause may come back. That was found by reading, and has not been reproduced.

**Test.** `a_witness_that_is_to_replace_a_leaving_hop_goes_on_while_the_hop_before_it_catches_up` and `a_session_that_must_be_verified_stays_on_a_leaving_hop_to_the_last_and_then_waits_for_a_holder`
in `crates/lab/tests/simulation/witnesses.rs`.
