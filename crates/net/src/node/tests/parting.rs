//! A newcomer that is sent elsewhere does not hold on to the node that sent it.

use super::*;

impl Theatre {
    /// Node 1 calls node 0, and is referred. It is a client, or it would stay as a neighbour in the DHT.
    async fn after_a_referral() -> Theatre {
        let mut theatre = Theatre::with_a_client().await;
        theatre.send(1, 0, 1);
        assert_eq!(theatre.receive(0).await, 1);
        let (to, message) = (theatre.id(1), Message::Redirect { depth: 1, entries: Vec::new() });
        theatre.node(0).machine.outputs.push_back(Output::Send { to, address: None, message });
        assert!(matches!(theatre.input(1).await, Input::Message { message: Message::Redirect { .. }, .. }));
        theatre
    }

    fn let_ten_quiet_seconds_pass(&mut self) {
        for seconds in [0, 10] {
            self.node(1).wire.sweep(Instant::now() + Duration::from_secs(seconds), false);
        }
    }
}

#[tokio::test]
async fn a_referred_caller_soon_hangs_up_and_nobody_is_lost() {
    let mut theatre = Theatre::after_a_referral().await;
    theatre.let_ten_quiet_seconds_pass();
    theatre.until(|theatre, _| theatre.node(0).wire.is_closed().then_some(())).await;
    assert!((0..2).all(|node| theatre.node(node).machine.inputs.is_empty()));
}

#[tokio::test]
async fn a_referred_caller_that_has_more_to_say_stays() {
    let mut theatre = Theatre::after_a_referral().await;
    theatre.send(1, 0, 2);
    assert_eq!(theatre.receive(0).await, 2);
    theatre.let_ten_quiet_seconds_pass();
    // Time for a bye to arrive, had there been one.
    theatre.run_for(Duration::from_millis(100)).await;
    assert!(!theatre.node(0).wire.is_closed());
}
