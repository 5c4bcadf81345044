//! `relay lab check`, which is also how every run ends.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use relay_lab::check::{Promise, Violation, check, false_routes};
use relay_lab::history::History;
use relay_lab::report;
use relay_lab::scenario::Scenario;
use relay_lab::score::Scores;

use super::folder::Folder;
use crate::output::{Output, count, json_line};

/// One bug can break a promise to thousands of sessions, and must not hide the others.
pub const SHOWN_OF_EACH_PROMISE: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `relay lab run` wrote
    dir: PathBuf,
    /// List every violation, not only the first few of each promise
    #[arg(long)]
    all: bool,
    /// Write report.html again
    #[arg(long)]
    report: bool,
}

pub fn run(Args { dir, all, report }: Args, output: Output) -> anyhow::Result<bool> {
    let folder = Folder(dir);
    let (scenario, history) = folder.read()?;
    let shown = if all { usize::MAX } else { SHOWN_OF_EACH_PROMISE };
    judge(&scenario, &history, report.then_some(&folder), shown, output)
}

/// Lists the violations, writes the report, prints the scores, and returns whether every promise was kept.
pub fn judge(
    scenario: &Scenario,
    history: &History,
    report_in: Option<&Folder>,
    shown: usize,
    output: Output,
) -> anyhow::Result<bool> {
    output.note(format_args!("checking {} sessions against the reference", history.sessions.len()));
    let violations = check(scenario, history)?;
    let scores = Scores::of(scenario, history, &violations);
    list(&violations, shown, output);
    if scores.false_routes > 0 {
        output.note(format_args!("{} sessions had a route that was not true:", scores.false_routes));
        false_routes(scenario, history).iter().take(shown).for_each(|route| output.note(route));
    }
    if !scores.scores_count {
        let late = history.run.late_p99_ms;
        output.note(format_args!(
            "timers ran {late:.1} ms late: the machine was too busy for the scores to count"
        ));
    }
    if let Some(folder) = report_in {
        let path = folder.write_report(&report::html(scenario, history, &violations, &scores))?;
        output.note(format_args!("report: {}", path.display()));
    }
    if output.json || !io::stdout().is_terminal() {
        json_line(&scores)
    } else {
        output.text(summary(&scores))
    }?;
    Ok(violations.is_empty())
}

/// The main scores, for people.
fn summary(scores: &Scores) -> String {
    let rows = [
        ("a token", scores.pace_p50, scores.pace_p99),
        ("longest pause", scores.pause_p50, scores.pause_p99),
        ("first token", scores.first_token_p50, scores.first_token_p99),
    ];
    let rows = rows.map(|(what, p50, p99)| format!("  {what:<14} {:>9.1} {:>9.1}\n", p50.0, p99.0)).concat();
    format!(
        "{}, {:.1}% refused, {:.0} tokens a second\n  ms                median       p99\n{rows}--json gives all the scores\n",
        count(scores.sessions, "session"),
        100.0 * scores.refused_share,
        scores.tokens_per_s.0,
    )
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
