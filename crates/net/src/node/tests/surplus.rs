//! Connections that two nodes have beyond those that they send on.

use super::*;

#[tokio::test]
async fn further_connections_to_a_node_that_is_kept_are_closed() {
    let mut test_swarm = TestSwarm::of(2, Duration::ZERO).await;
    let (other, socket) = (test_swarm.id(0), test_swarm.adverts[0].contact.address.0.parse().unwrap());
    let count = |test_swarm: &mut TestSwarm| {
        test_swarm.node(1).swarm.network_info().connection_counters().num_established()
    };
    for wanted in 2..=4 {
        let node = test_swarm.node(1);
        node.wire.dial_back(&mut node.swarm, other, socket);
        node.swarm_source.wake();
        test_swarm.until(|test_swarm, _| (count(test_swarm) >= wanted).then_some(())).await;
    }
    let is_shed = |test_swarm: &mut TestSwarm, _: &mut Context<'_>| {
        test_swarm.node(1).wire.keep(other);
        (count(test_swarm) <= 2).then_some(())
    };
    test_swarm.until(is_shed).await;
    test_swarm.send(1, 0, 7);
    assert_eq!(test_swarm.receive(0).await, 7);
}
