//! Runs a scenario as real processes on this machine: real sockets, the real DHT and real signals.
//!
//! The lab's own process only obeys the [`Director`]. It starts a process for each peer and a few for the
//! clients, all from the binary that it runs in, which must call [`node_main`] when given [`SUBCOMMAND`].
//! Each takes orders and sends reports over one stream, and times what it sees by itself, so a busy lab
//! distorts no measurement.

mod channel;
mod child;
mod edge;
mod error;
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

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use relay_model::{Model, ModelSpec};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::register_conditional_default;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout_at};

pub use self::child::SUBCOMMAND;
pub use self::error::Error;
use self::error::LAST_WORDS;
use self::fleet::{Fleet, News};
use self::messages::Report;
pub use self::node::node_main;
use self::node::runtime;
pub use self::status::Status;
use self::usage::MemoryGauge;
use crate::edge::Lateness;
use relay_lab::history::{History, Mode};
use relay_lab::hosts::{Entry, Kind, Part, Recorder};
use relay_lab::link::Nanos;
use relay_lab::scenario::Scenario;
use relay_lab::world::{Director, Observation, Progress, RunOptions, key_name};

/// Runs `scenario` on a `model` of its depth, with the peers' data folders under `dir` while it lasts, and calls `progress`
/// once a second. However it ends, no process is left.
pub fn run(
    scenario: &Scenario,
    model: ModelSpec,
    options: &RunOptions,
    dir: &Path,
    progress: impl FnMut(&Status),
) -> Result<History, Error> {
    // These listen on loopback alone.
    #[cfg(target_os = "linux")]
    turns::lay_out_alike();
    play(scenario, model, options, None, dir, progress)
}

/// Runs one host's part of `scenario`, and leaves its record in `dir`. A host without clients may start
/// late, or again after losing its power: its peers then come back with the disks that they had.
pub fn run_part(
    scenario: &Scenario,
    model: ModelSpec,
    options: &RunOptions,
    part: &Part,
    dir: &Path,
    progress: impl FnMut(&Status),
) -> Result<(), Error> {
    #[expect(clippy::disallowed_methods, reason = "the lab's hosts agree on a start by their dates")]
    let late = part.start_at.elapsed().ok();
    if let Some(late) = late.filter(|_| part.host().runs.contains(&Kind::Clients)) {
        return Err(Error::TooLate(late));
    }
    let recorder = Recorder::open(dir, part, late.is_some()).map_err(Error::doing("begin the record"))?;
    let history = play(scenario, model, options, Some((part, &recorder)), dir, progress)?;
    let lines =
        history.peers.into_iter().map(Entry::Peer).chain(history.faults.into_iter().map(Entry::Fault));
    let lines = lines.chain(history.sessions.into_iter().map(Entry::Session));
    lines.chain([Entry::Ended(history.run)]).for_each(|entry| recorder.write(entry));
    recorder.close().map_err(Error::doing("write the record"))
}

fn play(
    scenario: &Scenario,
    model: ModelSpec,
    options: &RunOptions,
    part: Option<(&Part, &Recorder)>,
    dir: &Path,
    progress: impl FnMut(&Status),
) -> Result<History, Error> {
    if scenario.drafts.is_some() {
        return Err(Error::Drafts);
    }
    let (part, recorder) = part.unzip();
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
