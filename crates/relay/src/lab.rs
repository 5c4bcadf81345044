//! `relay lab`: run scenarios, and judge what happened.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use relay_lab::check::{self, Promise, Violation};
use relay_lab::history::History;
use relay_lab::report;
use relay_lab::scenario::Scenario;
use relay_lab::score::Scores;

use crate::failure::BadInput;
use crate::output::{Output, json_line};

const SCENARIO: &str = "scenario.toml";
const HISTORY: &str = "history.jsonl";
const REPORT: &str = "report.html";

/// One bug can break a promise to thousands of sessions, and must not hide the others.
const SHOWN_OF_EACH_PROMISE: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Check and score a finished run again
    Check(CheckArgs),
}

#[derive(clap::Args)]
struct CheckArgs {
    /// The folder that `relay lab run` wrote
    dir: PathBuf,
    /// List every violation, not only the first few of each promise
    #[arg(long)]
    all: bool,
    /// Write report.html again
    #[arg(long)]
    report: bool,
}

/// A broken promise is a result, not an error: the scores stay the last line, and the exit code is 1.
pub fn run(args: Args, output: Output) -> anyhow::Result<ExitCode> {
    match args.command {
        Command::Check(args) => check_again(args, output),
    }
}

fn check_again(CheckArgs { dir, all, report }: CheckArgs, output: Output) -> anyhow::Result<ExitCode> {
    let scenario = read_scenario(&dir.join(SCENARIO), &[])?;
    let path = dir.join(HISTORY);
    let history = History::read(&path).map_err(|error| bad_file(&path, error))?;
    let shown = if all { usize::MAX } else { SHOWN_OF_EACH_PROMISE };
    judge(&scenario, &history, report.then_some(&dir), shown, output)
}

fn judge(
    scenario: &Scenario,
    history: &History,
    report_in: Option<&Path>,
    shown: usize,
    output: Output,
) -> anyhow::Result<ExitCode> {
    output.note(format_args!("checking {} sessions against the reference", history.sessions.len()));
    let violations = check::check(scenario, history)?;
    let scores = Scores::of(scenario, history, &violations);
    list(&violations, shown, output);
    if !scores.scores_count {
        let late = history.run.late_p99_ms;
        output.note(format_args!(
            "timers ran {late:.1} ms late: the machine was too busy for the scores to count"
        ));
    }
    if let Some(dir) = report_in {
        let path = dir.join(REPORT);
        fs::write(&path, report::html(scenario, history, &violations, &scores))
            .with_context(|| cannot_write(&path))?;
        output.note(format_args!("report: {}", path.display()));
    }
    json_line(&scores)?;
    Ok(if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn list(violations: &[Violation], shown: usize, output: Output) {
    if violations.is_empty() {
        output.note("all six promises were kept");
    }
    for promise in Promise::ALL {
        let mut broken = violations.iter().filter(|violation| violation.promise == promise);
        broken.by_ref().take(shown).for_each(|violation| output.note(violation));
        if let more @ 1.. = broken.count() {
            output.note(format_args!("and {more} more like these, which `relay lab check DIR --all` lists"));
        }
    }
}

fn read_scenario(path: &Path, settings: &[String]) -> Result<Scenario, BadInput> {
    Scenario::read(path, settings).map_err(|error| bad_file(path, error))
}

fn bad_file(path: &Path, error: impl Into<anyhow::Error>) -> BadInput {
    BadInput(format!("{}: {:#}", path.display(), error.into()))
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
