# A founder keeps to her first network when a wider one comes

**Status:** open (other)

**Found by** an independent test of [an earlier fix](net-a-founder-announces-a-unique-local-address.md).

**How it showed.** She started with only `fd00::5`. A global address came, and her invitation still named the first.

**Cause.** A founder has nobody to ask which network her friends are on, and leaves only an address that no other machine can call.

**Tried.** Following the default route, which [took her away from friends on a switch](net-a-founder-follows-the-default-route.md).

**Test.** `a_founder_takes_a_global_address_that_comes_after_her_unique_local_one` in `tests/test_comebacks.py`, which is expected to fail.

**Cost.** None.

**Known issue.** A founder who starts with only a unique local IPv6 address, a VPN's, or that of a bridge with an unusual name, goes on announcing it when a wider network comes. Start it again, or give `--announce`.
