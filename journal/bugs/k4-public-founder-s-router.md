# K4. The founder of a public swarm does not follow a change of its router's address, if its port was forwarded by hand

**Status:** open (other)

**How it showed.** The router in front of a founder got another outside address. The founder could still call its members, but went on announcing the old one,
so its own blocks had no holder.

**Cause.** Only other nodes can see the new address, and to the founder of a public swarm they are all strangers. Its own machine shows no change.

**Tried.** [Witnesses](k4-address-changes.md) mend this for every peer that joins by a named node, and for a private swarm. Believing a stranger would let one take
any founder off the network (N13), and so would taking a relay at a stranger's word. Where the port was mapped by UPnP or NAT-PMP,
[the router is now asked](k4-founder-s-mapped-port.md). Otherwise no fix is known. The founder could check a stranger's word by calling itself at the new address, but many routers
do not allow that, and a stranger can pass such a call on from an address of its own.

No rule can mend the test's case and keep N13. Let one stranger run the founder's only member and its only client. It drops their packets for a moment, connects again, says that it sees the founder
at an address of its own, and passes calls to that address on to the true one. The founder then receives just what it receives in the test, where the change is real. So it must follow both or neither.
Only a sign that no stranger controls can tell them apart: the router's word, or a router that lets the founder call its own outside address, which then stops working. The test's router gives neither: it answers no UPnP, and forwards the port only for calls from outside.

Following was then built and run in network namespaces: a public founder believed any member that had dialed it at its announced address before, as a private one does. The test passed.
But a member that rewrote the founder's address in its own firewall, and fell silent for 10 s, then made the founder announce `203.0.113.7:4001`, where nobody else could reach it. Without the change the same attack moved nothing.
A founder that any member can take off the network is worse than one that must be restarted after a change of address, so the change was taken out.

**Test.** `a_public_founder_follows_its_router` in `tests/test_nat.py`, which is expected to fail.

**Cost.** None.

**Known issue.** If the founder of a public swarm has forwarded its port by hand, and its router's outside address changes, its blocks cannot be reached until it is restarted.
Other peers, the founders of private swarms, those who give `--announce` a dynamic DNS name, and those whose router speaks UPnP or NAT-PMP follow such a change by themselves.
