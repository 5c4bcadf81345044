# S12b. A stranger who lies about its KV cache can make honest holders refuse most new sessions

**Status:** open (strangers)

**How it showed.** As in [S12](s12-one-advert-takes-room.md), but the stranger has fetched one of the peer's blocks. The peer takes 5 sessions instead of 15.
Invented holders alone leave it 12.

**Cause.** A challenge proves weights. The size of a holder's KV cache, and how much of it is in use, are its own word.

**Tried.** Challenges, which raised the price from one message to a block's weights and a live node. A lower cap would take the reserve from honest swarms of two or three
holders, whose sessions need it to outlive a failure. Only filling a KV cache would prove its size.

**Test.** `a_stranger_who_has_one_block_does_not_take_two_thirds_of_a_peer_s_room_by_a_boast` in `crates/protocol/tests/strangers/false_adverts.rs`, expected to fail.

**Cost.** None.

**Known issue.** In a public swarm, a stranger who holds a block and claims a very large KV cache can make its other holders keep up to two thirds of theirs
from new sessions, and one who holds nothing up to a quarter. As a block's third holder, one that claims a small cache can keep nine tenths from verified sessions.
Running sessions and repairs are not affected.
