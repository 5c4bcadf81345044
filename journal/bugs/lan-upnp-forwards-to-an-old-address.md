# By UPnP, a port was never forwarded again once the machine had a new address

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After a router's reboot and a new DHCP lease, newcomers got `unreachable` until the founder was restarted.

**Cause.** Each new search for the router was made from the address that the machine had lost.

**Fix.** A machine that has lost its address closes the old mapping, and asks again from where the peer listens.

**Test.** `a_port_is_forwarded_by_upnp_to_the_machine_s_new_address` in `tests/test_comebacks.py`.

**Cost.** A router that has not rebooted, and lets only the old address close a mapping, refuses until that expires, in at most 20 minutes.
