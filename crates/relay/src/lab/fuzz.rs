//! `relay lab fuzz`.

use std::collections::BTreeMap;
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
const BATCH: usize = 1_000;

/// Of many seeds. The gravest come first, and a replay lists all.
const SHOWN_OF_EACH_SEED: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// Seeds, and half-open ranges of them, as in 17,40..50
    #[arg(long, value_name = "N|A..B", env = "RELAY_SEEDS", default_value = "0..500", value_delimiter = ',', value_parser = seeds)]
    seeds: Vec<Range<u64>>,
    /// Keep to the main job's speeds, short prompts and good links, with no liars or late timers unless asked
    #[arg(long)]
    ordinary: bool,
    /// In every seed, have all sessions verified, and add peers that lie [default: in a quarter]
    #[arg(long)]
    liars: bool,
    /// As --liars, and some peers also lie about their `taps`, `copies` or `alarms`, or one about its rows and `receipts`
    #[arg(long, value_name = "WHAT", conflicts_with = "where_possible")]
    forge: Option<fuzz::Forgery>,
    /// Have verified sessions go on where a block has no second holder, as in a public swarm
    #[arg(long)]
    where_possible: bool,
    /// In every seed, have timers fire late in spells, as on machines that are short of CPU [default: in a quarter]
    #[arg(long)]
    late: bool,
    /// In every seed, simulate the real transport
    #[arg(long)]
    real_transport: bool,
    /// Have every token pass through the client, as when its caller chooses them
    #[arg(long)]
    caller_chooses: bool,
    /// Ask as the commands and the gateway do, whose users would sit out a long queue
    #[arg(long)]
    patient: bool,
    /// Give every client a drafter, which may be slow, always wrong or broken
    #[arg(long)]
    drafts: bool,
    /// Have answers run to the end of small KV caches of unequal sizes
    #[arg(long)]
    cache_ends: bool,
    /// Compute a model whose rows differ in size from boundary to boundary
    #[arg(long)]
    ragged: bool,
    /// Have every node follow a rival design; may repeat
    #[arg(long, value_name = "KEY=VALUE", env = "RELAY_STRATEGY")]
    strategy: Vec<String>,
    /// Print what these nodes and sessions do, as in p17,s9, or `all`
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    trace: Vec<String>,
    /// Simulate the same worlds with other random choices by the nodes; 0 is each seed's own history
    #[arg(long, value_name = "N", default_value_t = 0)]
    redraw: u64,
    /// Write the first seed's scenario.toml, history.jsonl and report.html here
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn run(args: Args, output: Output) -> anyhow::Result<bool> {
    let Args {
        seeds,
        ordinary,
        liars,
        forge,
        where_possible,
        late,
        real_transport,
        caller_chooses,
        patient,
        drafts,
        cache_ends,
        ragged,
        strategy,
        trace,
        redraw,
        out,
    } = args;
    let options = Options {
        ordinary,
        liars,
        forge,
        where_possible,
        late,
        real_transport,
        caller_chooses,
        patient,
        drafts,
        cache_ends,
        ragged,
        strategy,
        trace,
        redraw,
    };
    if let Some(dir) = out {
        keep(seeds[0].start, &options, &dir, output)?;
    }
    let count: u64 = seeds.iter().map(|range| range.end - range.start).sum();
    let shown = if count == 1 { usize::MAX } else { SHOWN_OF_EACH_SEED };
    let (mut waiting, mut tried) = (seeds.into_iter().flatten(), 0);
    let (mut failed, mut by_symptom, mut excused) = (Vec::new(), BTreeMap::<_, u64>::new(), 0);
    while tried < count {
        let batch: Vec<u64> = waiting.by_ref().take(BATCH).collect();
        tried += batch.len() as u64;
        let findings = fuzz::run(batch, &options).map_err(bad_strategy)?;
        excused += findings.excused_waits;
        for failure in findings.failures {
            output.note(format_args!("seed {} failed; replay it with: {}", failure.seed, failure.replay));
            failure.problems.iter().take(shown).for_each(|problem| output.note(format_args!("  {problem}")));
            for alike in failure.problems.chunk_by(|one, other| one.symptom == other.symptom) {
                *by_symptom.entry(alike[0].symptom).or_default() += 1;
            }
            failed.push(failure.seed);
        }
        output.note(format_args!(
            "{tried} of {count} seeds tried, {} failed, {excused} long waits excused",
            failed.len()
        ));
    }
    json_line(&json!({
        "seeds": count,
        "failures": failed.len(),
        "by_symptom": by_symptom,
        "excused_by_allowance": excused,
        "failed_seeds": failed,
    }))?;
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
