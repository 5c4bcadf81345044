# A member whose port was taken was lost to a friend behind a router

**Status:** fixed

**Found by** the trials of [seats](commands-members-come-back-as-strangers.md).

**How it showed.** A member came back on another port while the founder was off. A friend behind a router never found him, whether that friend had been away or not.

**Cause.** The friend remembered only the old port, and cannot be dialed himself.

**Fix.** A peer whose port is taken takes a spare one that follows from it, below those that systems hand out. Nodes that rejoin try that too, and so do relayed peers that find no relay.

**Test.** `a_friend_whose_port_was_taken_is_found_without_the_founder` and `a_relayed_peer_finds_its_only_relay_again_on_another_port` in `tests/test_routers.py`.

**Cost.** Up to eight more dials when a node rejoins. If the spare port is taken too, the peer takes any, as before.
