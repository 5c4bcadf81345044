# A leaving witness that has no warm spare is kept until its peer has gone

**Status:** fixed

**Found by** trying other small swarms, after [a witness had stopped confirming](verifying-a-witness-that-becomes-the-sole-holder-stops-confirming.md).

**How it showed.** A witness's peer said that it was leaving, served for its 8 s, and exited. Only then was another witness opened. With 3,000 positions and no spares the session paused for 0.8 s in the first blocks and for 5.8 s
in the last, where a leaving hop cost 84 ms. The test that compares lost witnesses with lost hops gives both their spares.

**Cause.** A witness in trouble was weighed as in a failover, which looks four tokens ahead. A leaving peer would still confirm those, so no replay was worth its price. The route follows such a search with one for a migration,
which looks to the answer's end. The witnesses did that only if one was cut wrongly.

**Fix.** They also do if one is leaving, and what they find is a hedge, which catches up as urgently as a repair. Those pauses are 76 and 83 ms.

**Cost.** An answer that would have ended within the peer's last 8 s may pay for a replay that it did not need.

**Left as it is.** A sole holder that cannot cache a session twice refuses the hedge. Its wider hop then comes back in parts once the witness has gone, which took 6.0 and 8.5 s with 4,000 positions. It was 6.0 and 8.1 s before.

**Test.** `a_leaving_witness_that_has_no_spare_is_replaced_before_it_goes` in `crates/lab/tests/simulation/witnesses.rs`.
