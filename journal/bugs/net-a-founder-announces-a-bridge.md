# A founder who started before her network announced Docker's bridge for good

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Her invitation named 172.17.0.1, and she printed no other when the network came.

**Cause.** Only loopback and link-local addresses counted as having no network.

**Fix.** A founder on such a bridge takes the first other address that comes. Following the default route [was wrong](net-a-founder-follows-the-default-route.md). The invitation is printed again at every change of address.

**Test.** `a_founder_who_starts_before_her_network_does_not_stay_on_a_bridge_for_containers` in `tests/test_comebacks.py`.

**Cost.** None.
