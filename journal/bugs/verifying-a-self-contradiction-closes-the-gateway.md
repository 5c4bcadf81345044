# A sole holder that contradicted itself stalled its answer, and got all other requests refused

**Status:** fixed

**Found by** an independent test of verified sessions.

**How it showed.** A sole holder computed wrongly for 0.15 s and was restarted. The answer replayed again and again under `capacity` until its stall time-out, and its gateway refused 8 of 8 other requests. An answer that was too large for its idle holders had the same effect.

**Cause.** Only another peer's receipt could put the delivered tokens in question. A last hop's replay was cut back before its receipts had come. And any long wait under `capacity` counted as starving.

**Fix.** A replay is given time for its receipts, and one that contradicts the tokens a second time puts them in question. A session keeps newcomers out only if room would help it: not when its holders are too small, nor when it has computed disputed rows again in vain.

**Test.** `a_sole_holder_whose_replay_contradicts_the_answer_fails_it_in_seconds_and_serves_the_next` and the next two in `crates/protocol/tests/strangers/lapses.rs`.

**Cost.** A right answer fails if two replays in a row are faulty.
