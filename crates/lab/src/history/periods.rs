//! Sets of instants.

use std::ops::Range;

use super::Ms;

/// Earlier and later than anything in a run, yet safe to add to.
pub(crate) const ALWAYS: Range<Ms> = Ms::MIN / 4..Ms::MAX / 4;

/// Half-open periods, in order, none empty and no two touching.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Periods(Vec<Range<Ms>>);

impl Periods {
    pub fn iter(&self) -> impl Iterator<Item = Range<Ms>> {
        self.0.iter().cloned()
    }

    pub fn contains(&self, ms: Ms) -> bool {
        self.within(ms..ms + 1).next().is_some()
    }

    /// The first instant from `ms` on that lies inside.
    pub fn next_inside(&self, ms: Ms) -> Option<Ms> {
        self.within(ms..ALWAYS.end).next().map(|part| part.start)
    }

    /// The parts that lie in `window`.
    pub fn within(&self, window: Range<Ms>) -> impl Iterator<Item = Range<Ms>> {
        self.0[self.0.partition_point(|period| period.end <= window.start)..]
            .iter()
            .map(move |period| period.start.max(window.start)..period.end.min(window.end))
            .take_while(|part| !part.is_empty())
    }

    /// The parts of `window` that lie outside.
    pub fn gaps(&self, window: Range<Ms>) -> impl Iterator<Item = Range<Ms>> {
        let mut from = window.start;
        self.within(window.clone())
            .chain(std::iter::once(window.end..window.end))
            .map(move |period| std::mem::replace(&mut from, period.end)..period.start)
            .filter(|gap| !gap.is_empty())
    }
}

/// The union.
impl FromIterator<Range<Ms>> for Periods {
    fn from_iter<I: IntoIterator<Item = Range<Ms>>>(periods: I) -> Periods {
        let mut periods: Vec<_> = periods.into_iter().filter(|period| !period.is_empty()).collect();
        periods.sort_unstable_by_key(|period| period.start);
        periods.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        Periods(periods)
    }
}
