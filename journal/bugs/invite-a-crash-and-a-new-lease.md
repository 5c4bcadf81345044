# A founder who came back from a crash with another address at home got no port

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The router still forwarded 4001 to her old address, and refused it to the new one. She announced a private address, and her swarm was down until the lease ended, 20 minutes later.

**Cause.** Only a peer that had moved while it ran asked for the spare port.

**Fix.** One that the router has refused at its start asks for the spare too, from its second try on.

**Test.** `a_founder_who_comes_back_from_a_crash_with_another_address_takes_the_spare_port` in `tests/test_founder_s_faults.py`.

**Cost.** None.
