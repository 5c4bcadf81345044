//! One running `relay` command, and all that it has said.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::NamedTempFile;

/// How long any wait may take. It only turns a hang into a failure: promised times are checked by name.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// A line of stdout, and when it came.
#[derive(Clone, Debug)]
pub struct Line {
    pub at: Instant,
    pub json: Value,
}

impl Line {
    fn parse((at, text): (Instant, String)) -> Line {
        Line { at, json: serde_json::from_str(&text).unwrap_or_else(|_| panic!("not JSON: {text}")) }
    }

    pub fn is(&self, event: &str) -> bool {
        self.json["event"] == event
    }

    pub fn text(&self, field: &str) -> &str {
        self.json[field].as_str().unwrap_or_else(|| panic!("no `{field}` in {}", self.json))
    }
}

/// Killed when dropped. A failing test prints what each of its processes said.
pub struct Process {
    name: String,
    child: Child,
    stdout: Receiver<(Instant, String)>,
    stderr: NamedTempFile,
    /// The lines read so far.
    pub lines: Vec<Line>,
}

/// `relay --json ARGS`, with `args` split at spaces.
pub fn relay(args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_relay"));
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("RELAY_")) {
        command.env_remove(name);
    }
    command.env("XDG_CACHE_HOME", env!("CARGO_TARGET_TMPDIR"));
    command.env("XDG_STATE_HOME", concat!(env!("CARGO_TARGET_TMPDIR"), "/state"));
    command.arg("--json").args(args.split_whitespace());
    command
}

impl Process {
    pub fn start(command: &mut Command) -> Process {
        let stderr = NamedTempFile::new().unwrap();
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(stderr.reopen().unwrap());
        let mut child = command.spawn().unwrap();
        let out = child.stdout.take().unwrap();
        let (sender, stdout) = mpsc::channel();
        thread::spawn(move || {
            BufReader::new(out).lines().try_for_each(|line| sender.send((Instant::now(), line.ok()?)).ok())
        });
        let name = format!("{:.200}", format!("{:?}", command.get_args().collect::<Vec<_>>()));
        Process { name, child, stdout, stderr, lines: Vec::new() }
    }

    /// Gives `input` as the whole of its stdin.
    pub fn fed(mut self, input: &str) -> Process {
        self.child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        self
    }

    /// Writes a line to its stdin, and leaves that open.
    pub fn say(&mut self, line: &str) {
        writeln!(self.child.stdin.as_mut().unwrap(), "{line}").unwrap();
    }

    pub fn pid(&self) -> Pid {
        Pid::from_raw(self.child.id() as i32)
    }

    pub fn signal(&self, signal: Signal) {
        kill(self.pid(), signal).unwrap();
    }

    /// SIGKILL. Its port and its files are free on return.
    pub fn kill(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }

    /// Kills it once `work` is done, or at `latest` if the work takes longer.
    pub fn kill_after<T>(&mut self, work: impl FnOnce() -> T, latest: Instant) -> T {
        let (working, done) = mpsc::channel::<()>();
        let pid = self.pid();
        let result = thread::scope(|scope| {
            scope.spawn(move || {
                let _ = done.recv_timeout(latest.saturating_duration_since(Instant::now()));
                kill(pid, Signal::SIGKILL).unwrap();
            });
            let _working = working;
            work()
        });
        self.kill();
        result
    }

    /// The next line, or `None` once stdout has closed.
    pub fn next_line(&mut self) -> Option<Line> {
        let (at, text) = match self.stdout.recv_timeout(PATIENCE) {
            Ok(line) => line,
            Err(RecvTimeoutError::Disconnected) => return None,
            Err(RecvTimeoutError::Timeout) => panic!("{} said nothing for {PATIENCE:?}", self.name),
        };
        self.lines.push(Line::parse((at, text)));
        self.lines.last().cloned()
    }

    /// All its lines up to now, without waiting for more.
    #[allow(dead_code, reason = "only `three_friends` needs it")]
    pub fn said(&mut self) -> &[Line] {
        self.lines.extend(self.stdout.try_iter().map(Line::parse));
        &self.lines
    }

    /// Reads on to the next line that is `wanted`.
    #[track_caller]
    pub fn until(&mut self, wanted: impl Fn(&Line) -> bool) -> Line {
        let start = Instant::now();
        while let Some(line) = self.next_line() {
            if wanted(&line) {
                return line;
            }
            assert!(start.elapsed() < PATIENCE, "{} never said the awaited line", self.name);
        }
        panic!("{} ended before the awaited line", self.name);
    }

    #[track_caller]
    pub fn until_event(&mut self, event: &str) -> Line {
        self.until(|line| line.is(event))
    }

    /// Reads to the end, and checks the exit code.
    #[track_caller]
    pub fn expect_exit(&mut self, code: i32) -> &[Line] {
        while self.next_line().is_some() {}
        assert_eq!(self.child.wait().unwrap().code(), Some(code), "exit code of {}", self.name);
        &self.lines
    }

    /// Checks that it ends with this exit code, and an error that holds each of `words`.
    #[track_caller]
    pub fn expect_error(&mut self, code: i32, words: &[&str]) {
        self.expect_exit(code);
        let said = self.stderr();
        assert!(words.iter().all(|word| said.contains(word)), "{} lacks {words:?}: {said}", self.name);
    }

    pub fn stderr(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.stderr).unwrap()).into_owned()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        if thread::panicking() {
            let tokens = self.lines.iter().filter(|line| line.is("token")).count();
            eprintln!("--- {} ({tokens} tokens)", self.name);
            for line in self.lines.iter().filter(|line| !line.is("token")) {
                eprintln!("{:>8.2?} ago {}", line.at.elapsed(), line.json);
            }
            eprint!("{}", self.stderr());
        }
    }
}
