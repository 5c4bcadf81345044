# A founder who started before her line was back, with a new address, never called her swarm again

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut her machine was up before her line. A friend with a public address was up all along, and 90 s later the two had not met.

**Cause.** A founder tried the peers that she remembered once, and then counted on them to call her. They called her old address.

**Fix.** She goes on calling the latest eight, as a member who starts alone does.

**Test.** `a_founder_who_starts_before_her_line_with_a_new_address_calls_her_friend` in `tests/test_founder_s_faults.py`.

**Cost.** If all of those are silent, she chooses her blocks up to 3 s later, and her lookups wait for dead ones.
