# A swarm whose peers came through tunnels on loopback was not verified

**Status:** fixed

**Found by** a reading of the code.

**How it showed.** A peer that advertised a forwarded port on loopback, as `ssh -L` makes one, computed a gateway's answers with no witness and no notice.

**Cause.** A swarm with no key counted as public only once some address in it was beyond loopback.

**Fix.** The side that is dialed says in its hello which port the call came from. Behind a tunnel it sees the tunnel's, and cannot learn the client's. A client that is told a port
which it has not dialed from takes the swarm for public (`net/src/transport/loopback.rs`). A guess must hit one of the few ports in use among about 28,000, and one miss is never forgotten.
Verifying every swarm that has no key would have halved the capacity of `relay up`.

**Test.** `test_a_swarm_is_verified_once_a_peer_of_its_route_is_behind_a_tunnel` in `tests/test_tunnels.py`, with real processes.

**Cost.** Up to four bytes in a hello. One's own peers behind a tunnel or a local proxy are verified too, unless the swarm has a key.
