# A peer that had joined at `localhost` was lost to its own machine with its last relay

**Status:** fixed

**Found by** an independent test of [the fix that brought it](net-a-peer-that-joins-on-loopback.md).

**How it showed.** A founder listened on all interfaces, and two peers and a gateway joined her on loopback. She was killed before the gateway had used the peers, and every request was then `unreachable`.

**Cause.** Their adverts named only the circuit through the founder, and no longer their ports on loopback.

**Fix.** The advert names both ways. A caller dials the peer's home first, and its relay if that fails or has taken a quarter of a second (`net/src/reach/home_dials.rs`).
The home has a dial of its own, since libp2p gives up all of a dial's addresses when another node answers at one.

**Test.** `peers_on_loopback_serve_their_own_machine_without_their_founder` in `tests/test_routers.py`.

**Cost.** A caller elsewhere makes one dial in vain.
