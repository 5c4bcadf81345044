//! New scores beside recorded ones.

use std::collections::BTreeMap;
use std::fmt;

use super::{HELD_SCORES, Job, Outcome, SEEDS};
use crate::score::Ranked;

/// Five seeds can agree closely by luck, so a spread counts as at least this share of the recorded median.
const LEAST_SPREAD: f64 = 0.02;

/// The verdicts on a set of outcomes. It displays as a table for each scenario and transport.
#[derive(Debug, Default)]
pub struct Comparison {
    /// One for each score of each scenario and transport.
    pub rows: Vec<Row>,
    /// Jobs that gave no scores, and why.
    pub errors: Vec<(Job, String)>,
}

/// One score of one scenario and transport, over the seeds that were run.
#[derive(Debug)]
pub struct Row {
    /// As in `smoke:real`.
    pub group: String,
    /// One of [`HELD_SCORES`].
    pub score: &'static str,
    /// The least, the median and the most.
    pub now: [f64; 3],
    /// The same for the recorded scores, but the median is of the seeds that were run now. They meet the same worlds.
    pub recorded: Option<[f64; 3]>,
    /// How the two compare.
    pub verdict: Verdict,
}

/// How a score has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// By no more than the recorded spread.
    Same,
    /// By more, for the better.
    Better,
    /// By more, for the worse. Or a promise is broken where none was.
    Worse,
    /// Nothing was recorded for these seeds.
    Unrecorded,
}

impl Comparison {
    /// Compares `outcomes`, which may be of any of the jobs, with the `recorded` ones.
    pub fn of(outcomes: &[Outcome], recorded: &[Outcome]) -> Comparison {
        let errors = outcomes.iter().filter_map(|it| Some((it.job.clone(), it.error.clone()?))).collect();
        let (recorded, mut rows) = (by_group(recorded), Vec::new());
        for (group, outcomes) in by_group(outcomes) {
            let recorded = recorded.get(&group).map_or(&[][..], Vec::as_slice);
            rows.extend(
                HELD_SCORES.into_iter().filter_map(|score| Row::of(&group, score, &outcomes, recorded)),
            );
        }
        Comparison { rows, errors }
    }

    /// The rows that have this verdict.
    pub fn with(&self, verdict: Verdict) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(move |row| row.verdict == verdict)
    }

    /// Whether every job gave scores, and none is worse.
    pub fn passes(&self) -> bool {
        self.errors.is_empty() && self.with(Verdict::Worse).next().is_none()
    }
}

fn by_group(outcomes: &[Outcome]) -> BTreeMap<String, Vec<&Outcome>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for outcome in outcomes {
        groups
            .entry(format!("{}:{}", outcome.job.scenario, outcome.job.transport()))
            .or_default()
            .push(outcome);
    }
    groups
}

impl Row {
    /// `None` if these outcomes have no such score.
    fn of(group: &str, score: &'static str, outcomes: &[&Outcome], recorded: &[&Outcome]) -> Option<Row> {
        let by_seed = |outcomes: &[&Outcome]| -> BTreeMap<u64, f64> {
            outcomes.iter().filter_map(|it| Some((it.job.seed, it.scores.get(score)?.0))).collect()
        };
        let (now, all) = (by_seed(outcomes), by_seed(recorded));
        let paired = summary(now.keys().filter_map(|seed| all.get(seed).copied()));
        let now = summary(now.into_values())?;
        let recorded =
            paired.zip(summary(all.values().copied())).map(|(paired, all)| [all[0], paired[1], all[2]]);
        let verdict = recorded.map_or(Verdict::Unrecorded, |[_, median, most]| {
            // A range grows with the number of seeds, so further ones steady the medians and leave the limit as it is.
            let finite = summary(all.range(SEEDS).map(|(_, &value)| value).filter(|value| value.is_finite()));
            let spread =
                finite.map_or(0.0, |[least, median, most]| (most - least).max(LEAST_SPREAD * median));
            let rise = if now[1] == median { 0.0 } else { now[1] - median };
            let worsening = if score == "tokens_per_s" { -rise } else { rise };
            let is_first_breach =
                matches!(score, "violations" | "false_routes") && most == 0.0 && now[2] > 0.0;
            match worsening {
                _ if is_first_breach || worsening > spread => Verdict::Worse,
                _ if worsening < -spread => Verdict::Better,
                _ => Verdict::Same,
            }
        });
        Some(Row { group: group.into(), score, now, recorded, verdict })
    }
}

/// The least, the median and the most, if there are any values.
fn summary(values: impl Iterator<Item = f64>) -> Option<[f64; 3]> {
    let mut values = values.peekable();
    values.peek()?;
    let ranked: Ranked = values.collect();
    Some([0, 50, 100].map(|percent| ranked.percentile(percent).0))
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimals = match self.score {
            "refused_share" => 3,
            "tokens_per_s" | "pace_p50" | "pace_p99" => 1,
            _ => 0,
        };
        let cell = |[least, median, most]: [f64; 3]| {
            format!("{median:.decimals$} ({least:.decimals$} to {most:.decimals$})")
        };
        let verdict = match self.verdict {
            Verdict::Same | Verdict::Unrecorded => "",
            Verdict::Better => "better",
            Verdict::Worse => "WORSE",
        };
        let (now, recorded) = (cell(self.now), self.recorded.map_or("-".into(), cell));
        f.write_str(format!("  {:<22}{now:<34}{recorded:<34}{verdict}", self.score).trim_end())
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for rows in self.rows.chunk_by(|one, other| one.group == other.group) {
            writeln!(f, "{:<24}{:<34}recorded", rows[0].group, "now")?;
            rows.iter().try_for_each(|row| writeln!(f, "{row}"))?;
        }
        self.errors.iter().try_for_each(|(job, error)| writeln!(f, "{job} gave no scores: {error}"))
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;
    use crate::score::Figure;

    /// For the seeds from 1 on.
    fn outcomes(score: &str, values: &[f64]) -> Vec<Outcome> {
        let outcome =
            |(job, &value)| Outcome { job, scores: [(score.into(), Figure(value))].into(), error: None };
        Job::all_of("smoke").zip(values).map(outcome).collect()
    }

    fn verdict(score: &str, now: &[f64], recorded: &[f64]) -> Verdict {
        Comparison::of(&outcomes(score, now), &outcomes(score, recorded)).rows[0].verdict
    }

    const RECORDED: [f64; 5] = [90.0, 95.0, 100.0, 105.0, 110.0];

    #[test]
    fn a_median_may_move_by_the_recorded_spread() {
        let moved_to = |score, median| verdict(score, &[0.0, 0.0, median, 999.0, 999.0], &RECORDED);
        assert_eq!(
            [79.0, 80.0, 120.0, 121.0].map(|it| moved_to("pace_p99", it)),
            [Better, Same, Same, Worse]
        );
        assert_eq!([79.0, 121.0].map(|it| moved_to("tokens_per_s", it)), [Worse, Better]);
        assert_eq!([102.0, 103.0].map(|it| verdict("pace_p50", &[it], &[100.0; 5])), [Same, Worse]);
    }

    #[test]
    fn further_seeds_do_not_widen_the_spread() {
        let recorded = [&RECORDED[..], &[0.0, 999.0]].concat();
        assert_eq!([120.0, 121.0].map(|it| verdict("pace_p99", &[it; 7], &recorded)), [Same, Worse]);
    }

    #[test]
    fn a_slice_is_compared_with_the_same_seeds() {
        assert_eq!([110.0, 111.0].map(|it| verdict("pace_p99", &[it], &RECORDED)), [Same, Worse]);
        assert_eq!(verdict("pace_p99", &[1.0], &[]), Unrecorded);
    }

    #[test]
    fn one_broken_promise_fails_where_none_was_recorded() {
        assert_eq!(verdict("violations", &[0.0, 0.0, 0.0, 0.0, 1.0], &[0.0; 5]), Worse);
    }

    #[test]
    fn an_infinite_score_does_not_widen_the_spread() {
        let inf = f64::INFINITY;
        assert_eq!(verdict("pace_p99", &[200.0; 3], &[100.0, 110.0, inf]), Worse);
        assert_eq!([500.0, inf].map(|it| verdict("pace_p99", &[it], &[inf])), [Better, Same]);
    }

    #[test]
    fn a_job_without_scores_fails_the_gate() {
        let mut now = outcomes("pace_p99", &RECORDED);
        assert!(Comparison::of(&now, &now).passes());
        (now[4].scores, now[4].error) = (BTreeMap::new(), Some("it panicked".into()));
        assert!(!Comparison::of(&now, &now).passes());
    }
}
