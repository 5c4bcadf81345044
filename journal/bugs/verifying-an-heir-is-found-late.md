# An answer learned late of the holder that could succeed its sole one

**Status:** fixed

**Found by** other draws of `a_sole_holder_that_leaves_hands_its_answer_to_holders_that_have_joined`, which failed with 12 of `REDRAW=1` to `20`.

**How it showed.** Three holders had joined 40 s before the sole one got SIGTERM. The answer paused for 10.0 to 14.9 s.

**Cause.** The [heir](verifying-a-sole-holder-hands-nothing-over.md) needs 48 s of compute for both chains, and has those 40 s and the leaver's 8. So the pause is as long as the client takes to hear of it.
A client read the membership table only when it reviewed a chain, every 8 to 16 s.

**Fix.** While a sole holder has no heir, the client keeps its table fresh, which is one sync every 5 s. In 24 redraws the pause is 7.4 to 8.1 s, of which 4 s are the time that a peer takes to serve.

**Not tried.** An heir for each chain would halve the 48 s. But the session would then change from unverified to verified blocks at the handover, which begins both chains anew.

**Test.** `a_holder_that_joins_a_sole_one_stands_by_within_six_seconds_whenever_it_comes` in `crates/lab/tests/simulation/public_repairs.rs`.

**Cost.** That sync. A sole holder that leaves before its heir has had the time to catch up still costs the rest of that time.
