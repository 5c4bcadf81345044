# With no relay left, no weights passed

**Status:** fixed

**Found by** an independent test of peers behind routers.

**How it showed.** The only member who could be dialed was off. A friend's first `generate` said that no peer had the head, though his own peer had a link to one that did.

**Cause.** A call for weights dialed only the relay and the home in the source's advert.

**Fix.** If those fail, it goes through this machine's peer, which passes the circuit on over its link. A source or a relay that the node joins by is also dialed at that address. The error now says that a holder may be out of reach.
Opening the stream on the node's own connection was not done: steps would wait behind weights even where a connection of their own can be had.

**Test.** `with_no_relay_left_a_client_fetches_the_head_over_the_link_of_its_machine_s_peer` in `tests/test_without_founder.py`.

**Cost.** On a detour, weights share the link with steps, and count more than once against `--bandwidth`. A client with no peer on its machine still fetches nothing while no relay is left.
