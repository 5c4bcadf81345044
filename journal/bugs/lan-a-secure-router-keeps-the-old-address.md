# A router in secure mode goes on forwarding to the machine's old address

**Status:** open (other)

**Found by** an independent test of [an earlier fix](lan-upnp-forwards-to-an-old-address.md).

**How it showed.** 150 s after a new DHCP lease, newcomers still got `unreachable`, by UPnP and by NAT-PMP. The founder had warned once.

**Cause.** Such a router lets only the old address close a mapping, and the peer asks for no other outside port.

**Tried.** Nothing. Another outside port would need a new invitation.

**Test.** `a_router_in_secure_mode_forwards_the_port_to_the_machine_s_new_address` in `tests/test_comebacks.py`, which is expected to fail.

**Cost.** None.

**Known issue.** If a machine gets another address at home, a router in secure mode forwards its port to the old one until it reboots or the mapping's 20 minutes are over. Have the router reserve the machine's address.
