//! `relay lab gate`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::Context;
use relay_disk::Readers;
use relay_lab::gate::{self, Comparison, Job, Outcome, SMALL, Verdict};
use serde_json::json;

use super::folder::{bad_file, read_scenario};
use crate::failure::BadInput;
use crate::output::{Output, json_line};

/// Of a failed job's stderr. A panic's message is in its last lines.
const ERROR_LINES: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// Only these jobs, as in smoke, lanternfish:real, holes:ideal:3 or '*:*:1' [default: all]
    #[arg(value_name = "JOBS")]
    only: Vec<String>,
    /// Leave these jobs out; may repeat
    #[arg(long, value_name = "JOBS")]
    skip: Vec<String>,
    /// Only the scenarios that are quick enough for every test run
    #[arg(long, conflicts_with = "only")]
    small: bool,
    /// Only one of N slices of about equal work, from 0/N on
    #[arg(long, value_name = "K/N", default_value = "0/1", value_parser = parse_part)]
    part: (usize, usize),
    /// Name the jobs, and run nothing
    #[arg(long)]
    list: bool,
    /// How many jobs to run at once. They share the cores, but each needs its own memory
    #[arg(long, value_name = "N", default_value = "1")]
    parallel: NonZeroUsize,
    /// Write each job's scores here, as it ends
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Run nothing, and take the scores from these files, which --out wrote
    #[arg(long, value_name = "FILE", num_args = 1..)]
    merge: Vec<PathBuf>,
    /// Make these jobs' scores the recorded ones, in place of comparing them
    #[arg(long)]
    record: bool,
    /// The recorded scores
    #[arg(long, value_name = "FILE", default_value = "journal/scores.jsonl")]
    recorded: PathBuf,
    /// The folder of scenarios
    #[arg(long, value_name = "DIR", default_value = "scenarios")]
    scenarios: PathBuf,
}

pub fn run(args: Args, output: Output) -> anyhow::Result<bool> {
    let jobs = args.jobs()?;
    if args.list {
        jobs.iter().try_for_each(|job| writeln!(std::io::stdout(), "{job}"))?;
        return Ok(true);
    }
    let mut recorded = if args.recorded.exists() { read(&args.recorded)? } else { BTreeMap::new() };
    let outcomes = if args.merge.is_empty() { args.simulate(&jobs, output)? } else { args.merged(jobs)? };
    if args.record {
        let scored = outcomes.iter().filter(|outcome| outcome.error.is_none());
        recorded.extend(scored.map(|outcome| (outcome.job.clone(), outcome.clone())));
        let text: String = recorded.values().map(line).collect();
        relay_disk::replace(&args.recorded, text.as_bytes(), Readers::Usual)
            .with_context(|| format!("cannot write {}", args.recorded.display()))?;
    }
    let comparison = Comparison::of(&outcomes, &recorded.into_values().collect::<Vec<_>>());
    output.note(comparison.to_string().trim_end());
    let names = |verdict| -> Vec<_> {
        comparison.with(verdict).map(|row| format!("{} {}", row.group, row.score)).collect()
    };
    json_line(&json!({
        "jobs": outcomes.len(),
        "without_scores": comparison.errors.iter().map(|(job, _)| job.to_string()).collect::<Vec<_>>(),
        "violations": outcomes.iter().filter_map(|it| it.scores.get("violations")).map(|it| it.0 as u64).sum::<u64>(),
        "unrecorded": comparison.with(Verdict::Unrecorded).count(),
        "better": names(Verdict::Better).len(),
        "worse": names(Verdict::Worse),
    }))?;
    Ok(comparison.passes())
}

impl Args {
    /// Those that the flags ask for, the largest first.
    fn jobs(&self) -> Result<Vec<Job>, BadInput> {
        let mut jobs = Vec::new();
        for entry in fs::read_dir(&self.scenarios).map_err(|error| bad_file(&self.scenarios, error))? {
            let path = entry.map_err(|error| bad_file(&self.scenarios, error))?.path();
            if let Some(name) = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".toml")) {
                let effort = gate::effort(&read_scenario(&path, &[])?);
                jobs.extend(Job::all_of(name).map(|job| (effort, job)));
            }
        }
        let only = if self.small { &SMALL.map(String::from).to_vec() } else { &self.only };
        if let Some(pattern) =
            only.iter().chain(&self.skip).find(|it| !jobs.iter().any(|(_, job)| job.matches(it)))
        {
            return Err(BadInput(format!("no job matches `{pattern}`; `relay lab gate --list` names them")));
        }
        let is_among = |patterns: &[String], job: &Job| patterns.iter().any(|pattern| job.matches(pattern));
        jobs.retain(|(_, job)| (only.is_empty() || is_among(only, job)) && !is_among(&self.skip, job));
        Ok(gate::deal(jobs, self.part.1).swap_remove(self.part.0))
    }

    /// A job that no file has is an error, so that a lost slice cannot pass the gate.
    fn merged(&self, jobs: Vec<Job>) -> Result<Vec<Outcome>, BadInput> {
        let mut all = BTreeMap::new();
        for path in &self.merge {
            all.extend(read(path)?);
        }
        let find = |job| all.remove(&job).unwrap_or_else(|| failed(job, "it is in none of the files".into()));
        Ok(jobs.into_iter().map(find).collect())
    }

    fn simulate(&self, jobs: &[Job], output: Output) -> anyhow::Result<Vec<Outcome>> {
        let mut out = self.out.as_deref().map(|path| self.open_out(path)).transpose()?;
        let (waiting, (sender, ended)) = (Mutex::new(jobs.iter()), mpsc::channel());
        let next = || waiting.lock().expect("nothing panics under this lock").next();
        thread::scope(|scope| {
            for sender in std::iter::repeat_n(sender, self.parallel.get()) {
                scope.spawn(move || {
                    std::iter::from_fn(next).try_for_each(|job| {
                        let began = Instant::now();
                        let outcome = self
                            .run_job(job)
                            .unwrap_or_else(|error| failed(job.clone(), format!("{error:#}")));
                        sender.send((outcome, began.elapsed())).ok()
                    })
                });
            }
            let mut outcomes = Vec::new();
            for (outcome, took) in ended {
                output.note(format_args!(
                    "{} of {}: {} took {took:.1?}",
                    outcomes.len() + 1,
                    jobs.len(),
                    outcome.job
                ));
                out.iter_mut().try_for_each(|file| file.write_all(line(&outcome).as_bytes()))?;
                outcomes.push(outcome);
            }
            Ok(outcomes)
        })
    }

    /// It replaces only what an earlier `--out` wrote.
    fn open_out(&self, path: &Path) -> anyhow::Result<File> {
        let is_recorded = || fs::canonicalize(path).ok() == fs::canonicalize(&self.recorded).ok();
        if path.is_file() && (is_recorded() || read(path).is_err()) {
            Err(BadInput(format!("{} is not an earlier --out; move it, or choose another", path.display())))?;
        }
        File::create(path).with_context(|| format!("cannot write {}", path.display()))
    }

    /// In a process of its own, so that a job which panics or runs out of memory takes no other with it.
    fn run_job(&self, job: &Job) -> anyhow::Result<Outcome> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["lab", "run", "--simulate"]).arg(self.scenarios.join(format!("{}.toml", job.scenario)));
        command.args(job.settings().iter().flat_map(|setting| ["--set", setting]));
        let threads = rayon::current_num_threads().div_ceil(self.parallel.get());
        // No `RELAY_*` variable may change what is run.
        let ran = command
            .env_clear()
            .env("RAYON_NUM_THREADS", threads.to_string())
            .stdin(Stdio::null())
            .output()?;
        let [stdout, stderr] = [&ran.stdout, &ran.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        let outcome = stdout.lines().last().and_then(|line| Outcome::of(job.clone(), line).ok());
        outcome.filter(|outcome| !outcome.scores.is_empty()).with_context(|| {
            let lines: Vec<_> = stderr.lines().collect();
            format!("{}: {}", ran.status, lines[lines.len().saturating_sub(ERROR_LINES)..].join(" | "))
        })
    }
}

fn failed(job: Job, error: String) -> Outcome {
    Outcome { job, scores: BTreeMap::new(), error: Some(error) }
}

fn line(outcome: &Outcome) -> String {
    serde_json::to_string(outcome).expect("outcomes are plain data") + "\n"
}

fn read(path: &Path) -> Result<BTreeMap<Job, Outcome>, BadInput> {
    let text = fs::read_to_string(path).map_err(|error| bad_file(path, error))?;
    let parse = |line| serde_json::from_str(line).map(|outcome: Outcome| (outcome.job.clone(), outcome));
    text.lines().map(parse).collect::<Result<_, _>>().map_err(|error| bad_file(path, error))
}

fn parse_part(text: &str) -> Result<(usize, usize), &'static str> {
    let part = text.split_once('/').and_then(|(index, parts)| index.parse().ok().zip(parts.parse().ok()));
    part.filter(|(index, parts)| index < parts).ok_or("write K/N with K from 0 to N - 1, as in 0/8")
}
