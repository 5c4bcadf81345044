//! What a message and a connection cost in CPU time. The simulator's `real_transport` charges for both.
//!
//! `cargo test --release -p relay-net costs -- --ignored --nocapture`

use nix::time::{ClockId, clock_gettime};

use super::*;

const ROUNDS: u32 = 2000;

/// The mean CPU time of `round`. The thread sleeps between rounds, as a node does between messages.
async fn cpu_time(theatre: &mut Theatre, round: impl AsyncFn(&mut Theatre)) -> Duration {
    let used = || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap());
    let before = used();
    for _ in 0..ROUNDS {
        round(theatre).await;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    (used() - before) / ROUNDS
}

#[tokio::test]
#[ignore = "a measurement"]
async fn of_a_message_and_of_a_connection() {
    let mut theatre = Theatre::of(2, Duration::ZERO).await;
    let pass_message = async |theatre: &mut Theatre| {
        theatre.send(1, 0, 1);
        theatre.receive(0).await;
    };
    let message = cpu_time(&mut theatre, pass_message).await;
    let with_connection = cpu_time(&mut theatre, async |theatre| {
        let callee = peer_id(theatre.id(0));
        theatre.node(1).wire.close_all();
        theatre
            .until(|theatre, _| (0..2).all(|node| theatre.node(node).wire.is_closed()).then_some(()))
            .await;
        theatre.node(1).swarm.disconnect_peer_id(callee).unwrap();
        theatre.until(|theatre, _| (!theatre.node(1).swarm.is_connected(&callee)).then_some(())).await;
        pass_message(theatre).await;
    })
    .await;
    println!(
        "at both ends together: a message {message:.0?}, a connection {:.2?}",
        with_connection - message
    );
}
