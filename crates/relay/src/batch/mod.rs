//! `relay batch`: a file of requests, in the room that a gateway's other callers leave.

mod answers;
mod caller;
mod caveats;
mod lookout;
mod requests;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use url::Url;

use self::answers::Answers;
use self::caller::{Answer, Caller};
use self::caveats::Caveats;
use self::requests::{Failure, Request};
use crate::failure::BadInput;
use crate::flags;
use crate::output::{Event, Output, count, harmless};

const LAYOUT: &str = "{bar:30.cyan} {human_pos}/{human_len}, {eta} left {wide_msg}";
const REDRAW_EVERY: Duration = Duration::from_millis(500);
/// Where no bar can be drawn.
const NOTE_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The requests, one a line, as in {"custom_id": "a", "method": "POST", "url": "/v1/completions", "body": {"prompt": "Hi"}}
    #[arg(value_name = "REQUESTS")]
    input: PathBuf,
    /// Where the answers go, in the order of their coming. A request that has its answer there is not run again
    #[arg(value_name = "ANSWERS")]
    answers: PathBuf,
    /// The gateway to ask
    #[arg(long, env = "RELAY_GATEWAY", value_name = "URL", default_value = "http://127.0.0.1:8080")]
    #[arg(hide_env_values = true)]
    #[arg(value_parser = web_url)]
    gateway: Url,
    /// One of its keys. It is safer in the variable, which other users cannot read
    #[arg(long, env = "RELAY_API_KEY", value_name = "KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// The most requests to have open at once
    #[arg(long, env = "RELAY_PARALLEL", value_name = "N", default_value_t = 64)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1000))]
    parallel: u16,
    /// Stop once the gateway, or a holder of some block, has been missing for this long. Room is awaited without limit
    #[arg(long, env = "RELAY_STALL_TIMEOUT", value_name = "TIME", default_value = "10m")]
    #[arg(value_parser = flags::duration)]
    stall_timeout: Duration,
}

fn web_url(text: &str) -> Result<Url, &'static str> {
    let url = Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    url.ok_or("give a URL such as http://127.0.0.1:8080")
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    let input = std::fs::read(&args.input)
        .map_err(|error| BadInput(format!("cannot read {}: {error}", args.input.display())))?;
    let caller =
        Arc::new(Caller::connect(&args.gateway, args.api_key, args.stall_timeout, args.parallel.into())?);
    let cannot_write = || format!("cannot write answers to {}", args.answers.display());
    let mut answers = Answers::open(&args.answers).with_context(cannot_write)?;

    let lines = Vec::from_iter(requests::read(&input));
    drop(input);
    let (mut progress, mut open) = (Progress::new(lines.len(), output), Vec::new());
    for line in lines {
        match line.map(|request| (answers.claim(&request), request)) {
            Err(failure) => progress.fail(failure)?,
            Ok((None, request)) => open.push(request),
            Ok((Some(true), _)) => progress.bar.inc(1),
            Ok((Some(false), request)) => progress.fail(request.failure(
                "another request with its `custom_id` has been answered; delete that answer, or name another file",
                true,
            ))?,
        }
    }
    progress.bar.reset_eta();
    progress.advance(0)?;

    let (mut awaited, mut caveats) = (open.len(), Caveats::default());
    let (outcomes, mut ignored) = (ask_all(&caller, open, args.parallel.into()), BTreeSet::new());
    while awaited > 0 {
        progress.redraw(&caller.hindrance());
        let Ok(first) = outcomes.recv_timeout(REDRAW_EVERY) else {
            answers.follow().with_context(cannot_write)?;
            continue;
        };
        // All that came during the last write share the next.
        let (mut come, mut failures, mut end) = (Vec::new(), Vec::new(), Ok(()));
        for outcome in [first].into_iter().chain(outcomes.try_iter().take(args.parallel.into())) {
            match outcome {
                Ok(Ok(answer)) => come.push(answer),
                Ok(Err(failure)) => failures.push(failure),
                Err(error) => end = Err(error),
            }
        }
        awaited -= come.len() + failures.len();
        answers
            .append(&String::from_iter(come.iter().map(|it| it.line.as_str())))
            .with_context(cannot_write)?;
        failures.into_iter().try_for_each(|failure| progress.fail(failure))?;
        progress.advance(come.len())?;
        come.iter().for_each(|answer| caveats.add(answer.caveats));
        for names in
            come.into_iter().filter_map(|it| it.ignored).filter(|names| ignored.insert(names.clone()))
        {
            progress.bar.suspend(|| output.warn(format_args!("the gateway ignores these fields: {names}")));
        }
        if awaited == 0 || end.is_err() {
            progress.bar.suspend(|| caveats.warn(output));
        }
        end.context("the batch has stopped, and the same command goes on from here")?;
    }
    answers.finish().with_context(|| format!("{} is not whole", args.answers.display()))?;
    progress.finish()
}

type Outcome = anyhow::Result<Result<Answer, Failure>>;

fn ask_all(caller: &Arc<Caller>, requests: Vec<Request>, parallel: usize) -> Receiver<Outcome> {
    let (sender, outcomes) = mpsc::sync_channel(parallel);
    let (threads, requests) = (parallel.min(requests.len()), Arc::new(Mutex::new(requests.into_iter())));
    for _ in 0..threads {
        let (caller, requests, sender) = (caller.clone(), requests.clone(), sender.clone());
        let next = move || requests.lock().expect("nothing panics with the lock").next();
        std::thread::spawn(move || std::iter::from_fn(next).all(|it| sender.send(caller.ask(&it)).is_ok()));
    }
    let caller = caller.clone();
    std::thread::spawn(move || sender.send(Err(caller.watch())).is_ok());
    outcomes
}

/// Tells how many lines have been dealt with.
struct Progress {
    bar: ProgressBar,
    output: Output,
    total: u32,
    failed: u32,
    is_all_bad_input: bool,
    noted: Instant,
}

impl Progress {
    fn new(total: usize, output: Output) -> Progress {
        let target = if output.quiet { ProgressDrawTarget::hidden() } else { ProgressDrawTarget::stderr() };
        let bar = ProgressBar::with_draw_target(Some(total as u64), target)
            .with_style(ProgressStyle::with_template(LAYOUT).expect("it is well formed"));
        Progress {
            bar,
            output,
            total: total as u32,
            failed: 0,
            is_all_bad_input: true,
            noted: Instant::now(),
        }
    }

    fn advance(&self, answers: usize) -> std::io::Result<()> {
        self.bar.inc(answers as u64);
        self.output.event(&Event::Progress { done: self.bar.position() as u32, total: self.total })
    }

    fn fail(&mut self, Failure { line, custom_id, message, is_bad_input }: Failure) -> std::io::Result<()> {
        self.failed += 1;
        self.is_all_bad_input &= is_bad_input;
        self.bar.inc(1);
        self.bar.suspend(|| self.output.warn(format_args!("line {line}: {message}")));
        self.output.event(&Event::LineFailed { line, custom_id, message })
    }

    fn redraw(&mut self, hindrance: &str) {
        let hindrance =
            if hindrance.is_empty() { String::new() } else { format!("({})", harmless(hindrance)) };
        if self.bar.is_hidden() && self.noted.elapsed() >= NOTE_EVERY {
            self.noted = Instant::now();
            self.output.note(format!("{} of {} {hindrance}", self.bar.position(), self.total).trim_end());
        }
        self.bar.set_message(hindrance);
    }

    fn finish(self) -> anyhow::Result<()> {
        self.bar.finish_and_clear();
        self.output.note(format_args!(
            "answered {} of {}",
            self.total - self.failed,
            count(self.total, "request")
        ));
        let problem =
            format!("{} failed; the same command runs only what has no answer", count(self.failed, "line"));
        match self.failed {
            0 => Ok(()),
            _ if self.is_all_bad_input => Err(BadInput(problem).into()),
            _ => Err(anyhow!(problem)),
        }
    }
}
