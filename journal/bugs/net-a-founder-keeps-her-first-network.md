# A founder kept to her first network when a wider one came

**Status:** fixed

**Found by** an independent test of [an earlier fix](net-a-founder-announces-a-unique-local-address.md).

**How it showed.** She started with only `fd00::5`, or only a VPN. A wider network came, and her invitation still named the first.

**Cause.** A founder has nobody to ask which network her friends are on, and left only an address that no other machine can call.

**Fix.** She goes from a private address to a public one, and from a VPN's to any other, if that leaves nobody behind: either one interface has both, or she is alone and no other machine has called yet.
Following the default route had been tried, and [took her away from friends on a switch](net-a-founder-follows-the-default-route.md).

**Test.** `a_founder_takes_a_global_address_that_comes_after_her_unique_local_one`, and `a_founder_leaves_a_vpn_that_was_up_before_her_network` with the story after it, in `tests/test_comebacks.py`.

**Cost.** A founder who means to be on a VPN that is up first must name its address in `--listen` or `--announce`, as she must if it is up second. [An unusual bridge](net-a-bridge-with-an-unusual-name.md) is still not known.
