//! What one connection does for bulk, and for the decode steps beside it, on a long path that may lose packets.
//!
//! `sudo scripts/lossy-path.py --round-trip-ms 70 --loss 0.003 -- cargo test --offline -p relay-net bulk_and_steps -- --ignored --nocapture`

use relay_protocol::{Address, ReplicaId, Rows, RunningHash};

use super::*;

const ROW_BYTES: usize = 16 << 10;
const STEP_EVERY: Duration = Duration::from_millis(330);
/// As a peer sends bulk beside steps: in pieces, below the link's 100 Mbit/s, and never into backpressure.
const BULK_ROWS: usize = 8;
const BULK_EVERY: Duration = Duration::from_millis(12);
const PHASE: Duration = Duration::from_secs(30);

/// Node 1 sends rows to node 0, each stamped with its time.
struct Stream {
    test_swarm: TestSwarm,
    began: Instant,
    is_backpressured: bool,
}

impl Stream {
    async fn new() -> Stream {
        let mut test_swarm = TestSwarm { far: Some("192.0.2.1:0".parse().unwrap()), ..TestSwarm::default() };
        test_swarm.add().await;
        let address = &mut test_swarm.adverts[0].contact.address;
        *address = Address(address.0.replace("192.0.2.1", "192.0.2.2").into());
        test_swarm.add_as(Reachability::Client { has_port: false }).await;
        test_swarm.send(1, 0, 0);
        test_swarm.receive(0).await;
        Stream { test_swarm, began: Instant::now(), is_backpressured: false }
    }

    fn send(&mut self, count: usize) {
        let (prefixes, values) =
            (vec![RunningHash::ZERO; count].into(), vec![0.1; count * ROW_BYTES / 4].into());
        let rows = Rows {
            start: 0,
            prefixes,
            values,
            hash: RunningHash(self.began.elapsed().as_micros()),
            drafts: 0,
        };
        let from = ReplicaId { session: SessionId(0), epoch: 0, nonce: 0 };
        let message =
            Message::Outputs { from, serial: 0, rows, is_forwarded: false, spent: Default::default() };
        let to = self.test_swarm.id(0);
        self.test_swarm.node(1).machine.outputs.push_back(Output::Send { to, address: None, message });
    }

    async fn measure(&mut self, name: &str, has_bulk: bool) {
        let start = Instant::now();
        let (mut next_step, mut next_bulk, mut delays_ms, mut bulk_rows) = (start, start, Vec::new(), 0);
        while start.elapsed() < PHASE {
            if Instant::now() >= next_step {
                next_step += STEP_EVERY;
                self.send(1);
            }
            if has_bulk && !self.is_backpressured && Instant::now() >= next_bulk {
                next_bulk = next_bulk.max(Instant::now() - BULK_EVERY) + BULK_EVERY;
                self.send(BULK_ROWS);
            }
            self.test_swarm.run_for(Duration::from_millis(1)).await;
            for input in self.test_swarm.node(1).machine.inputs.drain(..) {
                self.is_backpressured = matches!(input, Input::Backpressured(_));
            }
            for input in self.test_swarm.node(0).machine.inputs.drain(..) {
                let Input::Message { message: Message::Outputs { rows, .. }, .. } = input else { continue };
                match rows.prefixes.len() {
                    1 => delays_ms.push((self.began.elapsed().as_micros() - rows.hash.0) as u64 / 1000),
                    count => bulk_rows += count,
                }
            }
        }
        delays_ms.sort_unstable();
        let mbit = (bulk_rows * ROW_BYTES * 8) as f32 / PHASE.as_micros() as f32;
        let [median, p90, most] =
            [50, 90, 100].map(|percent| delays_ms[(delays_ms.len() - 1) * percent / 100]);
        println!(
            "{name}: {mbit:.1} Mbit/s of bulk; steps took {median} / {p90} / {most} ms (p50 / p90 / most)"
        );
    }
}

#[tokio::test]
#[ignore = "a measurement, which needs scripts/lossy-path.py"]
async fn bulk_and_steps_on_one_connection() {
    let mut stream = Stream::new().await;
    stream.measure("before", false).await;
    stream.measure("beside", true).await;
    stream.measure("after", false).await;
}
