//! How soon messages pass again after the kernel has dropped every packet between two nodes for a while.
//!
//! It changes the firewall, so it runs only in a network namespace of its own:
//! `unshare -rn cargo test --offline -p relay-net heals -- --ignored --nocapture`

use std::process::Command;

use super::*;

const CUTS_S: [f64; 9] = [1.7, 3.4, 4.1, 6.7, 9.0, 12.3, 17.3, 30.0, 180.0];
const SEND_EVERY: Duration = Duration::from_millis(100);

fn shell(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Node 1 pings node 0 all the time, and node 0 answers over whatever connection it has.
struct Exchange {
    test_swarm: TestSwarm,
    sent: u64,
    /// Each answer's stamp, and when it came.
    answers: Vec<(u64, Instant)>,
}

impl Exchange {
    async fn run_for(&mut self, time: Duration) {
        let end = Instant::now() + time;
        while Instant::now() < end {
            self.sent += 1;
            self.test_swarm.send(1, 0, self.sent);
            let mut pause = Box::pin(tokio::time::sleep(SEND_EVERY));
            let step = |test_swarm: &mut TestSwarm, cx: &mut Context<'_>| {
                while let Some(input) = test_swarm.node(0).machine.inputs.pop_front() {
                    if let Input::Message { from: to, message, .. } = input {
                        test_swarm.node(0).machine.outputs.push_back(Output::Send {
                            to,
                            address: None,
                            message,
                        });
                        cx.waker().wake_by_ref();
                    }
                }
                for input in test_swarm.node(1).machine.inputs.drain(..) {
                    if let Input::Message { message: Message::Ping { stamp, .. }, .. } = input {
                        self.answers.push((stamp, Instant::now()));
                    }
                }
                pause.poll_unpin(cx).is_ready().then_some(())
            };
            self.test_swarm.until(step).await;
        }
    }
}

/// How long after the heal the first ping sent after it was answered. `None` if it never was.
async fn first_answer_after(cut_s: f64) -> Option<Duration> {
    let mut exchange =
        Exchange { test_swarm: TestSwarm::with_a_client().await, sent: 0, answers: Vec::new() };
    exchange.run_for(Duration::from_secs(1)).await;
    let port = exchange.test_swarm.adverts[0].contact.address.0.parse::<SocketAddr>().unwrap().port();
    let rules = format!("type filter hook input priority 0; tcp sport {port} drop; tcp dport {port} drop;");
    shell(&format!("echo 'table ip cut{port} {{ chain input {{ {rules} }}; }}' | nft -f -"));
    exchange.run_for(Duration::from_secs_f64(cut_s)).await;
    shell(&format!("nft delete table ip cut{port}"));
    let (healed, first) = (Instant::now(), exchange.sent + 1);
    exchange.run_for(Duration::from_secs(8)).await;
    exchange.answers.iter().find(|(stamp, _)| *stamp == first).map(|(_, at)| *at - healed)
}

#[test]
#[ignore = "takes three minutes, and needs a network namespace"]
fn the_first_message_after_a_cut_of_any_length_is_answered_in_about_a_second() {
    assert_eq!(shell("ip -brief link").lines().count(), 1, "run this under `unshare -rn`");
    shell("ip link set lo up");
    let run = |cut_s| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        std::thread::spawn(move || runtime.block_on(first_answer_after(cut_s)))
    };
    let waits = CUTS_S.map(run).map(|thread| thread.join().unwrap());
    CUTS_S.iter().zip(waits).for_each(|(cut_s, wait)| println!("after a cut of {cut_s} s: {wait:.2?}"));
    assert!(waits.iter().all(|wait| wait.is_some_and(|wait| wait < Duration::from_millis(1250))));
}
