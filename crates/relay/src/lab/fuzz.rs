//! `relay lab fuzz`.

use std::ops::Range;
use std::path::{Path, PathBuf};

use relay_lab::fuzz::{self, Options};
use relay_lab::scenario::ScenarioError;
use serde_json::json;

use super::check::{SHOWN_OF_EACH_PROMISE, judge};
use super::folder::Folder;
use crate::failure::BadInput;
use crate::output::{Output, json_line};

/// Failures are told after each batch, so a long run need not end before it is of use.
const BATCH: u64 = 1_000;

/// Of many seeds. The first is usually the cause of the rest, and a replay lists all.
const SHOWN_OF_EACH_SEED: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// One seed, or a half-open range of them
    #[arg(long, value_name = "N|A..B", env = "RELAY_SEEDS", default_value = "0..500", value_parser = seeds)]
    seeds: Range<u64>,
    /// Also count waits of over 10 s and holes told late, which some worlds force
    #[arg(long)]
    all_promises: bool,
    /// Have all sessions verified, and add peers that lie
    #[arg(long)]
    liars: bool,
    /// Have timers fire late in spells, as on machines that are short of CPU
    #[arg(long)]
    late: bool,
    /// Fix a design that each seed would otherwise draw; may repeat
    #[arg(long, value_name = "KEY=VALUE", env = "RELAY_STRATEGY")]
    strategy: Vec<String>,
    /// Print what these nodes and sessions do, as in p17,s9, or `all`
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    trace: Vec<String>,
    /// Write the first seed's scenario.toml, history.jsonl and report.html here
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn run(
    Args { seeds, all_promises, liars, late, strategy, trace, out }: Args,
    output: Output,
) -> anyhow::Result<bool> {
    let options = Options { all_promises, liars, late, strategy, trace };
    if let Some(dir) = out {
        keep(seeds.start, &options, &dir, output)?;
    }
    let count = seeds.end - seeds.start;
    let shown = if count == 1 { usize::MAX } else { SHOWN_OF_EACH_SEED };
    let mut failed = Vec::new();
    for start in seeds.clone().step_by(BATCH as usize) {
        let end = seeds.end.min(start.saturating_add(BATCH));
        for failure in fuzz::run(start..end, &options).map_err(bad_strategy)? {
            output.note(format_args!("seed {} failed; replay it with: {}", failure.seed, failure.replay));
            failure.problems.iter().take(shown).for_each(|problem| output.note(format_args!("  {problem}")));
            failed.push(failure.seed);
        }
        output.note(format_args!("{} of {count} seeds tried, {} failed", end - seeds.start, failed.len()));
    }
    json_line(&json!({ "seeds": count, "failures": failed.len(), "failed_seeds": failed }))?;
    Ok(failed.is_empty())
}

fn keep(seed: u64, options: &Options, dir: &Path, output: Output) -> anyhow::Result<()> {
    let trial = fuzz::trial(seed, &Options { trace: Vec::new(), ..options.clone() }).map_err(bad_strategy)?;
    let folder = Folder::begin(dir, &trial.scenario)?;
    folder.write_history(&trial.history)?;
    judge(&trial.scenario, &trial.history, Some(&folder), SHOWN_OF_EACH_PROMISE, output).map(drop)
}

fn bad_strategy(error: ScenarioError) -> BadInput {
    BadInput(format!("--strategy: {error}"))
}

fn seeds(text: &str) -> Result<Range<u64>, &'static str> {
    let range = || match text.split_once("..") {
        Some((start, end)) => Some(start.parse().ok()?..end.parse().ok()?),
        None => text.parse().ok().map(|seed: u64| seed..seed.saturating_add(1)),
    };
    range().filter(|range| !range.is_empty()).ok_or("write one seed, as in 17, or a range, as in 0..10000")
}
