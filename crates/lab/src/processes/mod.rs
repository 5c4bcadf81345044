//! Runs a scenario as real processes on this machine: real sockets, the real DHT and real signals.
//!
//! The lab's own process only obeys the [`Director`]. It starts a process for each peer and a few for the
//! clients, all from the binary that it runs in, which must call [`node_main`] when given [`SUBCOMMAND`].
//! Each takes orders and sends reports over one stream, and times what it sees by itself, so a busy lab
//! distorts no measurement.

mod channel;
mod child;
mod fleet;
mod limits;
mod messages;
mod node;
mod part;
mod reporter;
mod status;
#[cfg(target_os = "linux")]
mod turns;
mod usage;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use relay_model::{Model, ModelError, ModelSpec};
use relay_net::NetError;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::register_conditional_default;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout_at};

use self::fleet::{Fleet, News};
use self::messages::Report;
pub use self::node::node_main;
pub use self::part::run_part;
pub use self::status::Status;
use self::usage::MemoryGauge;
use crate::edge::{self, Lateness};
use crate::history::{History, Mode};
use crate::hosts::{Entry, Part, Recorder};
use crate::link::Nanos;
use crate::prices::Foul;
use crate::scenario::Scenario;
use crate::world::{Director, Observation, Progress, RunOptions, key_name};

/// The one argument that the lab's processes are started with.
pub const SUBCOMMAND: &str = "lab-node";

/// How long the clients' last reports may take, on a machine that is badly overloaded.
const LAST_WORDS: Duration = Duration::from_secs(30);

/// Why a run, or one of its processes, could not go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The system refused something.
    #[error("cannot {doing}")]
    System {
        /// What.
        doing: &'static str,
        /// Why.
        source: io::Error,
    },
    /// The hard limit on open files is too low.
    #[error(
        "this scenario needs {needed} open files a process, but the hard limit is {allowed}; \
         raise it with `ulimit -Hn {needed}` as root, or use --simulate"
    )]
    OpenFiles {
        /// By the busiest process.
        needed: u64,
        /// The limit.
        allowed: u64,
    },
    /// There is nowhere to listen.
    #[error("no port in {0:?} is free on 127.0.0.1")]
    NoPort(Range<u16>),
    /// The hosts file's `port` leaves too few.
    #[error("a peer would listen on port {0}; lower `port` in the hosts file")]
    PortTooHigh(u32),
    /// Its sessions would be missing.
    #[error("the run started {0:.1?} ago, and a host with clients cannot join late; pick a later --start-at")]
    TooLate(Duration),
    /// Part of the record is lost, so the run proves nothing.
    #[error("a process that ran clients died ({0}), and its sessions with it")]
    ClientsDied(ExitStatus),
    /// The same.
    #[error("a process that runs clients did not report within {LAST_WORDS:?} of the end")]
    ClientsStuck,
    /// The software held more than its machine has room for, so the run proves nothing.
    #[error("{peer} broke the rules of {foul}")]
    Foul {
        /// Its name in the history.
        peer: String,
        /// How.
        foul: Foul,
    },
    /// The user asked.
    #[error("interrupted; every process of the run has been stopped")]
    Interrupted,
    /// The model could not be opened.
    #[error(transparent)]
    Model(#[from] ModelError),
    /// A node could not start, or go on.
    #[error(transparent)]
    Net(#[from] NetError),
}

impl Error {
    fn doing<E: Into<io::Error>>(doing: &'static str) -> impl FnOnce(E) -> Error {
        move |source| Error::System { doing, source: source.into() }
    }
}

/// Runs `scenario`, with the peers' data folders under `dir` while it lasts, and calls `progress` once a
/// second. However it ends, no process is left.
pub fn run(
    scenario: &Scenario,
    options: &RunOptions,
    dir: &Path,
    progress: impl FnMut(&Status),
) -> Result<History, Error> {
    // These listen on loopback alone.
    #[cfg(target_os = "linux")]
    turns::lay_out_alike();
    play(scenario, options, None, dir, progress)
}

fn play(
    scenario: &Scenario,
    options: &RunOptions,
    part: Option<(&Part, &Recorder)>,
    dir: &Path,
    progress: impl FnMut(&Status),
) -> Result<History, Error> {
    let (part, recorder) = part.unzip();
    let model = ModelSpec::Seeded(scenario.model.blocks);
    let mut director = Director::new(scenario, Model::open(&model)?.info(), options);
    part.inspect(|part| director.keep_to(part));
    limits::raise_open_files(&director)?;
    let cpu_before_s = usage::reaped_cpu_s();
    let mut history = runtime()?.block_on(async {
        let fleet = Fleet::new(scenario, model, options, &director, part, dir)?;
        let mut run = Run {
            director,
            fleet,
            began: part.map_or_else(|| edge::now() as i64, part::start),
            recorder,
            memory: MemoryGauge::start(),
            lateness: Lateness::default(),
            recent: Recent::default(),
        };
        tokio::select! {
            result = run.play(scenario, progress) => result?,
            error = interruption() => return Err(error),
        }
        Ok(run.into_history())
    })?;
    // The runtime's handlers stay for good, and would leave the caller deaf to Ctrl-C.
    for signal in [SIGINT, SIGTERM] {
        register_conditional_default(signal, Arc::new(true.into()))
            .map_err(Error::doing("restore Ctrl-C"))?;
    }
    history.run.cpu_s = Some(usage::reaped_cpu_s() - cpu_before_s);
    Ok(history)
}

/// One thread is enough, and the kernel ties a child's life to the thread that started it.
fn runtime() -> Result<tokio::runtime::Runtime, Error> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .on_thread_park(crate::edge::nap)
        .build()
        .map_err(Error::doing("start a runtime"))
}

async fn interruption() -> Error {
    let signals = signal(SignalKind::interrupt()).and_then(|int| Ok((int, signal(SignalKind::terminate())?)));
    match signals {
        Ok((mut interrupt, mut terminate)) => tokio::select! {
            _ = interrupt.recv() => Error::Interrupted,
            _ = terminate.recv() => Error::Interrupted,
        },
        Err(source) => Error::System { doing: "catch Ctrl-C", source },
    }
}

/// A run under way.
struct Run<'a> {
    director: Director,
    fleet: Fleet,
    /// The director's 0 on the machine's clock.
    began: i64,
    /// For a host's part.
    recorder: Option<&'a Recorder>,
    memory: MemoryGauge,
    lateness: Lateness,
    recent: Recent,
}

/// Since the last status.
#[derive(Default)]
struct Recent {
    tokens: u32,
    lateness: Lateness,
}

impl Run<'_> {
    async fn play(&mut self, scenario: &Scenario, mut progress: impl FnMut(&Status)) -> Result<(), Error> {
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut pulses = interval(part::PULSE);
        pulses.set_missed_tick_behavior(MissedTickBehavior::Delay);
        if self.recorder.is_some() {
            match u64::try_from(self.began - edge::now() as i64) {
                Ok(ahead) => sleep(Duration::from_nanos(ahead)).await,
                Err(_) => self.director.catch_up(self.now()),
            }
        }
        loop {
            self.director.advance(self.now());
            while let Some(command) = self.director.poll_command() {
                self.fleet.obey(command, &self.director)?;
            }
            let Some(due) = self.director.poll_timeout() else { break };
            tokio::select! {
                () = sleep(Duration::from_nanos(due.saturating_sub(self.now()))) => {}
                news = self.fleet.news() => self.hear(news?)?,
                _ = pulses.tick(), if self.recorder.is_some() => self.record(),
                _ = seconds.tick() => {
                    self.memory.watch(self.fleet.process_ids());
                    progress(&self.status(scenario));
                }
            }
        }
        self.fleet.finish();
        let deadline = Instant::now() + LAST_WORDS;
        while self.fleet.has_clients() {
            let news = timeout_at(deadline, self.fleet.news()).await.map_err(|_| Error::ClientsStuck)?;
            self.hear(news?)?;
        }
        if self.recorder.is_some() {
            sleep(part::LINGER).await;
        }
        Ok(())
    }

    fn now(&self) -> Nanos {
        self.since_start(edge::now())
    }

    fn since_start(&self, at: Nanos) -> Nanos {
        at.saturating_add_signed(-self.began)
    }

    fn record(&mut self) {
        if let Some(recorder) = self.recorder {
            self.director.take_entries(self.now()).into_iter().for_each(|entry| recorder.write(entry));
        }
    }

    fn hear(&mut self, news: News) -> Result<(), Error> {
        match news {
            News::Report(Report::Identity(node, id)) => {
                self.director.identify(node, id);
                if let Some(recorder) = self.recorder {
                    let peer = self.director.spec(node).name.clone();
                    recorder.write(Entry::Identity { peer, key: key_name(&id) });
                }
            }
            News::Report(Report::Hops(node, hops)) => self.director.note_hops(node, hops),
            News::Report(Report::Seen(observations)) => {
                for (at, observation) in observations {
                    let is_token = matches!(observation, Observation::Session(_, Progress::Token { .. }));
                    self.recent.tokens += u32::from(is_token);
                    self.director.observe(self.since_start(at), observation);
                }
            }
            News::Report(Report::Lateness(lateness)) => {
                self.recent.lateness.merge(&lateness);
                // The quiet of settling would only dilute the figure.
                if self.director.time_zero().is_some() {
                    self.lateness.merge(&lateness);
                }
            }
            News::Exited(node) => self.director.observe(self.now(), Observation::Exited(node)),
            News::Report(Report::Foul(node, foul)) => {
                return Err(Error::Foul { peer: self.director.spec(node).name.clone(), foul });
            }
            News::Finished => {}
        }
        Ok(())
    }

    fn status(&mut self, scenario: &Scenario) -> Status {
        let recent = std::mem::take(&mut self.recent);
        Status {
            at_s: self.director.time_zero().map(|zero| (self.now() - zero) as f64 / 1e9),
            end_s: scenario.end_s(),
            serving_peers: self.director.serving_peers(),
            open_sessions: self.director.open_sessions(),
            tokens: recent.tokens,
            late_p99_ms: recent.lateness.quantile_ms(0.99),
            peak_memory_bytes: self.memory.peak_bytes(),
        }
    }

    fn into_history(self) -> History {
        drop(self.fleet);
        let mut history = self.director.into_history(Mode::Processes);
        history.run.late_p99_ms = self.lateness.quantile_ms(0.99);
        history.run.peak_memory_bytes = self.memory.peak_bytes();
        history
    }
}
