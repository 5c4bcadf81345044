//! `relay lab run --hosts` and `relay lab merge`, with a loopback address standing for each machine.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use relay_lab::history::{Cause, History, PeerState};
use tempfile::TempDir;

/// Every peer holds the whole model, so any one host can be spared.
const SCENARIO: &str = r#"
seed = 1
warmup_s = 1
measure_s = 12
tail_s = 3
model = { blocks = 8, position_bytes = 16384 }
network = { regions = ["east"], rtt_ms = [[20]], jitter = 0.1 }
clients = [{ class = "user", count = 6, share = 1, up_mbit = 100, down_mbit = 100, regions = [1] }]
events = [{ at_s = 1.5, do = "crash", who = { busiest = 1 } }]

[[peers]]
class = "desktop"
count = 9
pin = [0, 8]
step_ms = 5
position_ms = 0.05
cache_positions = 16384
load_s = 0
up_mbit = 100
down_mbit = 100
regions = [1]

[load]
open_sessions = 24
prompt_tokens = { median = 8, sigma = 0.5, max = 16 }
output_tokens = [40, 80]
temperature = 0.8
"#;

const SETTLE_S: u64 = 4;

#[test]
fn promises_hold_while_one_host_is_paused_and_another_loses_its_power() {
    let run = Run::new(&["'peers', 'clients'", "'peers'", "'peers'", "'clients'"]);
    let mut hosts: Vec<Host> = (0..4).map(|part| run.start(part)).collect();
    run.wait_until(3);
    hosts[1].signal(Signal::SIGSTOP);
    run.wait_until(6);
    hosts[1].signal(Signal::SIGCONT);
    run.wait_until(8);
    hosts[2].0.kill().unwrap();
    run.wait_until(10);
    hosts[2] = run.start(2);
    assert!(hosts.iter_mut().all(|host| host.0.wait().unwrap().success()));

    let (kept, said) = run.merge(0..4);
    assert!(kept && said.contains("paused at") && said.contains("off at"), "{said}");
    let history = History::read(&run.dir.path().join("merged/history.jsonl")).unwrap();
    let lines = |cause| history.peers.iter().filter(move |line| line.cause == Some(cause));
    assert_eq!(lines(Cause::Crash).count(), 1);
    assert!(history.peers.iter().filter(|line| line.state == PeerState::Frozen).count() >= 2);
    assert!(lines(Cause::Vanish).count() >= 2);
    for lost in lines(Cause::Vanish) {
        let last_word = history.peers.iter().rfind(|line| line.peer == lost.peer).unwrap();
        assert_eq!(last_word.state, PeerState::Serving);
    }
    let mut hops = history.sessions.iter().flat_map(|session| &session.routes).flat_map(|route| &route.chain);
    assert!(hops.all(|hop| history.peers.iter().any(|line| line.peer == hop.peer)));
    assert!(history.sessions.iter().any(|session| session.routes.len() > 1));

    let (kept, said) = run.merge(0..3);
    assert!(!kept && said.contains("each of the 4 parts is needed"), "{said}");
}

#[test]
fn hosts_merge_only_if_all_or_none_ran_the_hashed_model() {
    let run = Run::new(&["'peers', 'clients'", "'peers'"]);
    let mut hosts = [0, 1].map(|part| run.start_with(part, " --hashed --set measure_s=3"));
    assert!(hosts.iter_mut().all(|host| host.0.wait().unwrap().success()));

    let (_, said) = run.merge(0..2);
    let history = History::read(&run.dir.path().join("merged/history.jsonl")).expect(&said);
    assert_eq!(history.run.model, "hashed:8");
    assert!(history.sessions.iter().any(|session| !session.tokens.is_empty()), "{said}");
    assert!(!said.contains("promise 1 "), "{said}");

    let record = run.dir.path().join("1/part.jsonl");
    fs::write(&record, fs::read_to_string(&record).unwrap().replace("hashed:8", "seeded:8")).unwrap();
    let (kept, said) = run.merge(0..2);
    assert!(!kept && said.contains("the hosts ran different models"), "{said}");
}

struct Run {
    dir: TempDir,
    start_at: Duration,
}

impl Run {
    fn new(hosts: &[&str]) -> Run {
        let dir = TempDir::new().unwrap();
        // No other run on this machine has these addresses.
        static NEXT: AtomicU8 = AtomicU8::new(200);
        let [.., high, low] = std::process::id().to_be_bytes();
        let mut file = String::from("port = 19000\nreal_links = true\n");
        for runs in hosts {
            let address = format!("127.{}.{high}.{low}", NEXT.fetch_add(1, Ordering::Relaxed));
            file += &format!("[[hosts]]\naddress = '{address}'\nregion = 'east'\nruns = [{runs}]\n");
        }
        fs::write(dir.path().join("hosts.toml"), file).unwrap();
        fs::write(dir.path().join("scenario.toml"), SCENARIO).unwrap();
        Run { dir, start_at: Duration::from_secs(since_1970().as_secs() + 4) }
    }

    fn start(&self, part: usize) -> Host {
        self.start_with(part, "")
    }

    fn start_with(&self, part: usize, flags: &str) -> Host {
        let at = self.start_at.as_secs();
        let line = format!("run scenario.toml --hosts hosts.toml --settle-s {SETTLE_S} --start-at {at}");
        Host(lab(self.dir.path(), &format!("{line} --part {part} --out {part}{flags}")).spawn().unwrap())
    }

    fn wait_until(&self, at_s: u64) {
        sleep((self.start_at + Duration::from_secs(SETTLE_S + at_s)).saturating_sub(since_1970()));
    }

    fn merge(&self, parts: std::ops::Range<usize>) -> (bool, String) {
        let mut merge = lab(self.dir.path(), "merge --out merged");
        let Output { status, stderr, .. } = merge.args(parts.map(|part| part.to_string())).output().unwrap();
        (status.success(), String::from_utf8_lossy(&stderr).into())
    }
}

fn lab(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_relay"));
    command.arg("lab").args(line.split(' ')).current_dir(dir).stdin(Stdio::null());
    command
}

fn since_1970() -> Duration {
    relay_clock::unix_time()
}

/// Killed when dropped, and its nodes with it.
struct Host(Child);

impl Host {
    fn signal(&self, signal: Signal) {
        let lab = self.0.id().to_string();
        let is_ours = |pid: &i32| {
            let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
            let parent = stat.rsplit_once(") ").and_then(|(_, fields)| fields.split(' ').nth(1));
            pid.to_string() == lab || parent == Some(&lab)
        };
        let all =
            fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        all.filter(is_ours).for_each(|pid| kill(Pid::from_raw(pid), signal).unwrap());
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}
