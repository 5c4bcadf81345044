//! `relay lab run`, with every peer a real process.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use relay_lab::history::{Cause, End, History, Mode, NoticeKind, PeerState, Reason};
use tempfile::TempDir;

/// Only turns a hang into a failure.
const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn every_promise_holds_through_each_kind_of_fault() {
    let history = run_keeping_promises("smoke");

    let causes: Vec<_> = history.peers.iter().filter_map(|line| line.cause).collect();
    assert_eq!(causes, [Cause::Crash, Cause::Vanish, Cause::Leave, Cause::Restart]);
    let restarted = history.peers.iter().find(|line| line.cause == Some(Cause::Restart)).unwrap();
    let last_word = history.peers.iter().rfind(|line| line.peer == restarted.peer).unwrap();
    assert_eq!(last_word.state, PeerState::Serving);
    assert!(history.sessions.iter().any(|session| session.end == End::Done && session.routes.len() > 1));

    let run = history.run;
    assert_eq!(run.mode, Mode::Processes);
    assert!(run.late_p99_ms > 0.0 && run.cpu_s > Some(0.0) && run.peak_memory_bytes > Some(0), "{run:?}");
}

#[test]
fn sessions_outlive_the_last_holders_of_a_block() {
    let history = run_keeping_promises("return");

    let resumed = history.sessions.iter().filter(|session| {
        let hole = |kind| matches!(kind, NoticeKind::Stalled { reason: Reason::NoHolder, .. });
        let stall = session.notices.iter().find(|notice| hole(notice.kind));
        stall.is_some_and(|stall| session.tokens.iter().any(|token| token.ms > stall.ms))
    });
    assert!(resumed.count() > 0);
}

#[test]
fn ctrl_c_leaves_no_process_and_no_data_folder() {
    let (mut lab, nodes) = Lab::with_a_frozen_node();
    kill(lab.pid(), Signal::SIGINT).unwrap();
    wait_until("the lab exits", || lab.process.try_wait().unwrap().is_some());

    assert!(nodes.into_iter().all(|node| state_and_parent(node).is_none()));
    assert!(fs::read_dir(lab.out.path()).unwrap().all(|entry| entry.unwrap().path().is_file()));
    assert!(!lab.process.wait().unwrap().success());
}

#[test]
fn killing_the_lab_kills_even_its_frozen_nodes() {
    let (lab, nodes) = Lab::with_a_frozen_node();
    kill(lab.pid(), Signal::SIGKILL).unwrap();

    // Reaping orphans is the business of the machine's first process.
    let is_dead = |&node| state_and_parent(node).is_none_or(|(state, _)| state == 'Z');
    wait_until("every node is dead", || nodes.iter().all(is_dead));
}

#[test]
fn too_low_a_limit_on_open_files_is_explained() {
    let out = TempDir::new().unwrap();
    let lab = command(&scenario("lanternfish"), out.path());
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 512 && exec "$@""#, "sh"]).arg(lab.get_program()).args(lab.get_args());
    let Output { status, stderr, .. } = limited.output().unwrap();

    let said = String::from_utf8_lossy(&stderr);
    assert!(!status.success() && said.contains("is 512") && said.contains("ulimit -Hn"), "{said}");
}

#[test]
fn a_run_leaves_a_folder_of_the_user_s_alone_that_has_the_name_of_its_own() {
    let out = TempDir::new().unwrap();
    let hers = out.path().join("peer-disks/notes.txt");
    fs::create_dir(hers.parent().unwrap()).and_then(|()| fs::write(&hers, "mine")).unwrap();
    let Output { status, stderr, .. } = command(&scenario("smoke"), out.path()).output().unwrap();
    assert!(hers.exists() && !status.success() && String::from_utf8_lossy(&stderr).contains("peer-disks"));
}

fn scenario(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/{name}.toml"))
}

fn command(scenario: &Path, out: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_relay"));
    command.args(["lab", "run"]).arg(scenario).arg("--out").arg(out).stdin(Stdio::null());
    command
}

/// A failed run's folder is kept, since a run of processes cannot be replayed.
fn run_keeping_promises(name: &str) -> History {
    let out = TempDir::new().unwrap();
    let Output { status, stderr, .. } = command(&scenario(name), out.path()).output().unwrap();
    assert!(status.success(), "{}\nthe run is in {}", String::from_utf8_lossy(&stderr), out.keep().display());
    History::read(&out.path().join("history.jsonl")).unwrap()
}

/// A run under way, killed when dropped.
struct Lab {
    process: Child,
    out: TempDir,
}

impl Lab {
    /// Also returns all of its processes.
    fn with_a_frozen_node() -> (Lab, Vec<Pid>) {
        let out = TempDir::new().unwrap();
        let freeze = "[[events]]\nat_s = 0\ndo = 'freeze'\nwho = { bootstrap = 1 }\nfor_s = 60";
        let path = out.path().join("frozen.toml");
        fs::write(&path, format!("{}\n{freeze}", fs::read_to_string(scenario("return")).unwrap())).unwrap();
        let process =
            command(&path, out.path()).args(["--settle-s", "2"]).stderr(Stdio::null()).spawn().unwrap();
        let lab = Lab { process, out };

        wait_until("a node is frozen", || lab.nodes().iter().any(|&(_, state)| state == 'T'));
        let nodes: Vec<Pid> = lab.nodes().into_iter().map(|(node, _)| node).collect();
        assert_eq!(nodes.len(), 3 + 6 + 1, "bootstrap nodes, peers, and one process of clients");
        (lab, nodes)
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.process.id() as i32)
    }

    fn nodes(&self) -> Vec<(Pid, char)> {
        let all =
            fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let own = |pid| {
            state_and_parent(pid).filter(|&(_, parent)| parent == self.pid()).map(|(state, _)| (pid, state))
        };
        all.map(Pid::from_raw).filter_map(own).collect()
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

fn state_and_parent(process: Pid) -> Option<(char, Pid)> {
    let stat = fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    Some((fields.next()?.parse().ok()?, Pid::from_raw(fields.next()?.parse().ok()?)))
}

#[track_caller]
fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "still waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
