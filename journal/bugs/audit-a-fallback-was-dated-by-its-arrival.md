# The audit dated a fallback by when its notice arrived

**Status:** fixed

**Found by** the world `two_holders`, which broke promise 86 for one session in CI. That record was lost. This was taken for its cause, and [was not](audit-a-survivor-that-had-just-fallen-silent.md).

**How it showed.** "A fallback that left out a holder which was not away", while the count of holders passed. So the survivor had itself left or been away, which a flapping second holder alone does not explain.
It did not recur in 4 runs of that world. Of 35 runs of worlds with more such faults, one broke 86, in two sessions and by both checks.
Their notices arrived 5.5 and 5.9 s after a new holder had begun to serve, and 2.2 and 2.1 s after their requests. The judge grants 5 s to learn of a holder.

**Cause.** A gateway keeps notices back until the stream begins, since the request may still be refused. That takes 2 s if the first token is late, and longer in a stall.
The judge counted its 5 s back from the arrival.

**Fix.** A notice that comes as the stream begins must have been true at one moment since the request, by the same rule as before. Any other is judged by its arrival.

**Wrong guesses.** A fourth cause in the connections to a flapping holder, and a follow-up that inherits its sole holder.

**Test.** `test_a_fallback_is_judged_by_when_it_can_have_been_decided` in `tests/test_audit.py`, and two forgeries of the world `calm` in which a false notice is kept back.

**Cost.** A false fallback goes unnoticed if a true one was possible earlier in the same wait for the stream. The record does not tell them apart.
