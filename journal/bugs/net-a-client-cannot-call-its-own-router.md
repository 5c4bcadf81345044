# A friend with a forwarded port could not use his own peer

**Status:** fixed

**Found by** an independent test of peers behind routers.

**How it showed.** On Ben's machine, `generate` and a gateway said that no peer held his blocks. Everybody else was answered.

**Cause.** His peer's advert has only the router's address, which the router did not let him call. A client took its machine's peers only if the named nodes were silent, and even then dialed their adverts.

**Fix.** A client of a swarm on other machines joins by its own machine's running peers too. Whenever it dials one of them, it also tries loopback.

**Test.** `a_friend_with_a_forwarded_port_uses_his_own_peer` in `tests/test_without_founder.py`.

**Cost.** A greeting on loopback at a client's start, or 1 s if that peer is frozen. Other machines behind that router still cannot call the peer.
