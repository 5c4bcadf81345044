//! What a message and a connection cost in CPU time. The simulator's `real_transport` charges for both.
//!
//! `cargo test --release -p relay-net costs -- --ignored --nocapture`

use nix::time::{ClockId, clock_gettime};

use relay_model::ShortFloat;
use relay_protocol::{ReplicaId, Rows, RunningHash, SessionId};

use super::*;

const ROUNDS: u32 = 2000;

/// The mean CPU time of `round`. The thread sleeps between rounds, as a node does between messages.
async fn cpu_time(test_swarm: &mut TestSwarm, round: impl AsyncFn(&mut TestSwarm)) -> Duration {
    let used = || Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).unwrap());
    let before = used();
    for _ in 0..ROUNDS {
        round(test_swarm).await;
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    (used() - before) / ROUNDS
}

#[tokio::test]
#[ignore = "a measurement"]
async fn of_a_message_and_of_a_connection() {
    let mut test_swarm = TestSwarm::of(2, Duration::ZERO).await;
    let pass_message = async |test_swarm: &mut TestSwarm| {
        test_swarm.send(1, 0, 1);
        test_swarm.receive(0).await;
    };
    let message = cpu_time(&mut test_swarm, pass_message).await;
    let with_connection = cpu_time(&mut test_swarm, async |test_swarm| {
        let callee = peer_id(test_swarm.id(0));
        test_swarm.node(1).wire.close_all();
        test_swarm
            .until(|test_swarm, _| (0..2).all(|node| test_swarm.node(node).wire.is_closed()).then_some(()))
            .await;
        test_swarm.node(1).swarm.disconnect_peer_id(callee).unwrap();
        test_swarm
            .until(|test_swarm, _| (!test_swarm.node(1).swarm.is_connected(&callee)).then_some(()))
            .await;
        pass_message(test_swarm).await;
    })
    .await;
    println!(
        "at both ends together: a message {message:.0?}, a connection {:.2?}",
        with_connection - message
    );
}

/// One row of a large model: 16 KB on the wire.
fn row() -> Message {
    let values = (0..8192).map(|index| f32::from(ShortFloat::nearest((index as f32).sin()))).collect();
    let rows =
        Rows { start: 0, prefixes: [RunningHash::ZERO].into(), values, hash: RunningHash::ZERO, drafts: 0 };
    let to = ReplicaId { session: SessionId(0), epoch: 0, nonce: 0 };
    Message::Inputs { to, serial: 0, rows, spent: Default::default() }
}

async fn pass(test_swarm: &mut TestSwarm, message: &Message) -> Input {
    let (to, address) = (test_swarm.id(0), Some(test_swarm.adverts[0].contact.address.clone()));
    test_swarm.node(1).machine.outputs.push_back(Output::Send { to, address, message: message.clone() });
    test_swarm.input(0).await
}

#[tokio::test]
#[ignore = "a measurement"]
async fn of_a_row() {
    let (mut test_swarm, row) = (TestSwarm::of(2, Duration::ZERO).await, row());
    assert!(matches!(pass(&mut test_swarm, &row).await, Input::Message { message, .. } if message == row));
    let time = cpu_time(&mut test_swarm, async |test_swarm| drop(pass(test_swarm, &row).await)).await;
    println!("at both ends together: a row of 16 KB {time:.0?}");
}
