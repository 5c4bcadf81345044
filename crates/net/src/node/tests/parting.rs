//! A newcomer that is sent elsewhere does not hold on to the node that sent it.

use super::*;

impl TestSwarm {
    /// Node 1 calls node 0, and is referred. It is a client, or it would stay as a neighbour in the DHT.
    async fn after_a_referral() -> TestSwarm {
        let mut test_swarm = TestSwarm::with_a_client().await;
        test_swarm.send(1, 0, 1);
        assert_eq!(test_swarm.receive(0).await, 1);
        let (to, message) = (test_swarm.id(1), Message::Redirect { depth: 1, entries: Vec::new() });
        test_swarm.node(0).machine.outputs.push_back(Output::Send { to, address: None, message });
        assert!(matches!(
            test_swarm.input(1).await,
            Input::Message { message: Message::Redirect { .. }, .. }
        ));
        test_swarm
    }

    fn let_ten_quiet_seconds_pass(&mut self) {
        for seconds in [0, 10] {
            self.node(1).wire.sweep(Instant::now() + Duration::from_secs(seconds), false);
        }
    }
}

#[tokio::test]
async fn a_referred_caller_soon_hangs_up_and_nobody_is_lost() {
    let mut test_swarm = TestSwarm::after_a_referral().await;
    test_swarm.let_ten_quiet_seconds_pass();
    test_swarm.until(|test_swarm, _| test_swarm.node(0).wire.is_closed().then_some(())).await;
    assert!((0..2).all(|node| test_swarm.node(node).machine.inputs.is_empty()));
}

#[tokio::test]
async fn a_referred_caller_that_has_more_to_say_stays() {
    let mut test_swarm = TestSwarm::after_a_referral().await;
    test_swarm.send(1, 0, 2);
    assert_eq!(test_swarm.receive(0).await, 2);
    test_swarm.let_ten_quiet_seconds_pass();
    // Time for a bye to arrive, had there been one.
    test_swarm.run_for(Duration::from_millis(100)).await;
    assert!(!test_swarm.node(0).wire.is_closed());
}

#[tokio::test]
async fn a_client_hangs_up_early_only_after_what_may_be_its_last_word() {
    let id = relay_protocol::ReplicaId { session: SessionId(1), epoch: 1, nonce: 1 };
    for retain in [false, true] {
        let mut test_swarm = TestSwarm::with_a_client().await;
        test_swarm.send(1, 0, 1);
        assert_eq!(test_swarm.receive(0).await, 1);
        let (to, message) = (test_swarm.id(0), Message::Close { id, retain });
        test_swarm.node(1).machine.outputs.push_back(Output::Send { to, address: None, message });
        test_swarm.input(0).await;
        for quiet in [Duration::ZERO, crate::settings::IDLE_AFTER_LAST_WORD] {
            test_swarm.node(1).wire.sweep(Instant::now() + quiet, false);
        }
        if retain {
            test_swarm.run_for(Duration::from_millis(100)).await;
            assert!(!test_swarm.node(0).wire.is_closed());
        } else {
            test_swarm.until(|test_swarm, _| test_swarm.node(0).wire.is_closed().then_some(())).await;
        }
        assert!((0..2).all(|node| test_swarm.node(node).machine.inputs.is_empty()));
    }
}
