# A founder on `[::]` announced a unique local address in place of her global one

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** She announced fd00::5, which no friend elsewhere can dial.

**Cause.** The first address that reached beyond its link was taken.

**Fix.** A global address goes first.

**Test.** `a_founder_announces_her_global_address_and_not_her_unique_local_one` in `tests/test_comebacks.py`.

**Cost.** A peer on `[::]` with no global address starts 1 s later.
