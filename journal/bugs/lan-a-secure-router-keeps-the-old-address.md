# A router in secure mode went on forwarding to the machine's old address

**Status:** fixed

**Found by** an independent test of [an earlier fix](lan-upnp-forwards-to-an-old-address.md).

**How it showed.** 150 s after a new DHCP lease, newcomers still got `unreachable`, by UPnP and by NAT-PMP. The founder had warned once.

**Cause.** Such a router lets only the old address close a mapping, and the peer asked for no other outside port.

**Fix.** A founder then has [her spare port](net-a-taken-port-hides-a-friend.md) forwarded, which those who remember her try by themselves, and prints an invitation with it. She asks for her own port each minute, and goes back to it.

**Test.** `a_router_in_secure_mode_forwards_the_port_to_the_machine_s_new_address` and `a_founder_announces_a_spare_port_until_the_router_has_let_go_of_her_own` in `tests/test_comebacks.py`. Both use UPnP.

**Cost.** For up to 20 minutes a newcomer needs that other invitation, which leads nowhere afterwards.
