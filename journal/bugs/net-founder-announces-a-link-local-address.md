# A founder could print and announce a link-local address

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** With `--listen [::]:4001` and an earlier interface that had only such an address, nobody could join by what it printed.

**Cause.** The first address that was not loopback was taken.

**Fix.** A link-local address is taken only if the machine has no better one.

**Test.** `a_founder_does_not_announce_an_address_that_is_only_for_one_link` in `tests/test_comebacks.py`.

**Cost.** None.
