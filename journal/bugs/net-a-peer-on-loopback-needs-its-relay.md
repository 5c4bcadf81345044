# A peer that has joined at `localhost` is lost to its own machine with its last relay

**Status:** open (other)

**Found by** an independent test of [the fix that brought it](net-a-peer-that-joins-on-loopback.md).

**How it showed.** A founder listened on all interfaces, and two peers and a gateway joined her on loopback. She was killed before the gateway had used the peers, and every request was then `unreachable`.

**Cause.** Their adverts name only the circuit through the founder, and no longer their ports on loopback.

**Tried.** Nothing yet. An advert needs room for both ways. The fix was kept, since the bug that it mends took no fault at all.

**Test.** `peers_on_loopback_serve_their_own_machine_without_their_founder` in `tests/test_routers.py`, which is expected to fail.

**Cost.** None.

**Known issue.** If a peer has joined at `localhost` a swarm that is open to other machines, its own machine's clients can lose it too while no member can be dialed. Give it a `--listen`.
