# The audit blamed a client whose survivor had just fallen silent

**Status:** fixed

**Found by** the world `two_holders`, which broke promise 86 in two of five runs of CI, each time for one session near 140 s.

**How it showed.** "A fallback that left out a holder which was not away." One holder was deaf for 4.1 s, and the client rightly named its blocks as unverified. The other holder was muted 14 ms before that
notice arrived. So the first chains after the notice used the first holder, which was back by then.

**Cause.** The judge passed over chains that answer a later fault, but only if that fault came after the notice. Seed 1 deals the second fault 4.68 s after the first, and the clients' notices came 4.2 to 4.7 s after
the first. So it was a race of milliseconds, in which the clients did the same either way.

**Fix.** A fallback is also true if all holders but one were away, by the same rule as before, and that one still runs and fell silent in the last second. A holder that was killed does not count, since a client hears of that at once.
Nor does one that had lied or been in a dispute: the first form of this rule excused that, which an independent check found by forging the record.

**Wrong guesses.** Three faults of connections, and [the dating of a notice](audit-a-fallback-was-dated-by-its-arrival.md). Each was real, and none was this. They were found without the failing run's record.

**Test.** `test_a_fallback_may_have_counted_on_a_holder_that_has_just_fallen_silent` in `tests/test_audit.py`. The failing record holds under the new rule.
