# Once the founder had left, a fetch found no source

**Status:** fixed

**Found by** an independent test of peers behind routers.

**How it showed.** A spare peer with a forwarded port, or a new address, waited for ever for blocks that a live peer had. A client whose two holders differed stalled under `capacity`, since it never got the block to judge them by.

**Cause.** A fetch surveys the swarm with a client of its own. That joined by the nodes of `--join`, and in a peer by the address that it had announced at its start, which many routers do not let a machine call.

**Fix.** A node keeps its fetches told of its ways into the swarm (`weights/ways.rs`): where its own machine dials it, and three peers that it is connected to. The survey joins by these too, and they are tried as sources.

**Test.** `a_peer_that_cannot_call_its_own_address_fetches_the_blocks_that_its_swarm_has_lost` in `tests/test_without_founder.py`, and `it_does_so_after_the_node_that_it_joined_by_has_left` in `crates/net/src/weights/answer_key_tests.rs`.

**Cost.** A survey may begin at a stranger, as a session's already does.
