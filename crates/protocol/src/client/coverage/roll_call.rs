//! Whom to ask about blocks for which nobody has answered, as a pure function of what has become of their holders.
//!
//! A question that is under way is as good as a new one, whoever sent it and why. So a session's own polls and specs usually
//! leave nobody to ask, and a late answer never brings a further question. Only a missed one does.

use crate::routing::holes;
use crate::{Coordinates, Span};

/// The likeliest holders are asked first. Once so many have missed, the rest will hardly answer, and a late client cannot ask them all.
/// If fewer than this are left it can, and in a cut they are the ones on its own side.
const ENOUGH_MISSED: usize = 8;
/// A cut silences whole regions and spares others, so misses stand for the rest only in a region that has had so many.
const ENOUGH_NEARBY: usize = 2;

/// A peer whose advert names some of the blocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Holder {
    pub span: Span,
    pub answer: Answer,
    pub coordinates: Option<Coordinates>,
}

impl Holder {
    /// Whether enough of `others` hold some of its blocks in its region to say how it would answer.
    fn is_sampled_by(&self, others: &[&Holder]) -> bool {
        let is_near = |other: &Holder| {
            self.coordinates.zip(other.coordinates).is_none_or(|(own, its)| own.shares_region(&its))
        };
        others.iter().filter(|it| it.span.overlaps(self.span) && is_near(it)).nth(ENOUGH_NEARBY - 1).is_some()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Answer {
    /// It has not been asked, and would probably answer.
    Likely,
    /// It has not been asked, but is loading or is reported down.
    Unlikely,
    /// It has not been asked, but lies among peers that have fallen silent.
    CutOff,
    /// It owes an answer that may yet come.
    Awaited,
    Missed,
}

#[derive(Debug, Default, PartialEq)]
pub(super) struct RollCall {
    /// The indices of the holders to ask, the likeliest first.
    pub ask: Vec<usize>,
    /// The blocks whose known holders have had their chance.
    pub silent: Vec<Span>,
    /// The blocks for which other holders should be searched.
    pub doubtful: Vec<Span>,
    /// The blocks of which so many holders have missed that a hole will be told, unless one of the others answers.
    pub deserted: Vec<Span>,
}

impl RollCall {
    /// The blocks that are silent, or else those that are deserted and overdue.
    pub fn silent_or_deserted(&self, is_overdue: impl Fn(Span) -> bool) -> Vec<Span> {
        if !self.silent.is_empty() {
            return self.silent.clone();
        }
        self.deserted.iter().copied().filter(|&blocks| is_overdue(blocks)).collect()
    }

    /// Adds those of some `holders` that are not to be asked already.
    pub fn also_ask<'a>(&mut self, holders: impl Iterator<Item = &'a usize>) {
        let more = Vec::from_iter(holders.filter(|it| !self.ask.contains(it)));
        self.ask.extend(more);
    }
}

#[derive(Clone, Copy, Default)]
struct Tally {
    likely: usize,
    awaited: usize,
    missed: usize,
}

/// Keeps a question under way for each block of `gaps`, and two where a holder has missed one. `holders` come in the order in
/// which they should be asked. One block without a holder is a hole, so `in_a_hurry` the scarcest alone has all its holders asked.
pub(super) fn roll_call(gaps: &[Span], holders: &[Holder], in_a_hurry: bool) -> RollCall {
    let Some(all) = gaps.iter().copied().reduce(Span::hull) else { return RollCall::default() };
    let mut tallies = vec![None; usize::from(all.end)];
    gaps.iter().for_each(|gap| tallies[gap.indices()].fill(Some(Tally::default())));
    for holder in holders {
        for tally in tallies[holder.span.intersect(all).indices()].iter_mut().flatten() {
            tally.likely += usize::from(holder.answer == Answer::Likely);
            tally.awaited += usize::from(holder.answer == Answer::Awaited);
            tally.missed += usize::from(holder.answer == Answer::Missed);
        }
    }
    let lacking = |it: Tally| (1 + usize::from(it.missed > 0)).saturating_sub(it.awaited);
    let mut wanted: Vec<usize> = tallies.iter().map(|tally| tally.map_or(0, lacking)).collect();
    let hope = |tally: &Tally| tally.likely + tally.awaited;
    // Among many holders one miss is the everyday loss that the session is repairing, and its whole herd would ask them all.
    let is_doubtful = |tally: &Tally| {
        hope(tally) == 0 || in_a_hurry && tally.missed > usize::from(hope(tally) >= ENOUGH_MISSED)
    };
    let doubted = tallies
        .iter()
        .zip(&mut wanted)
        .filter_map(|(tally, wanted)| Some((tally.filter(is_doubtful)?, wanted)));
    if let Some((_, wanted)) = doubted.min_by_key(|(tally, _)| hope(tally)) {
        *wanted = usize::MAX;
    }
    let is_wanted = |&index: &usize| {
        holders[index].answer != Answer::Awaited && take(&mut wanted, holders[index].span.intersect(all))
    };
    let blocks_that = |is_so: &dyn Fn(u16, &Tally) -> bool| {
        let others =
            all.blocks().filter(|&block| !tallies[usize::from(block)].is_some_and(|it| is_so(block, &it)));
        holes(all, others.map(|block| Span::new(block, block + 1)))
    };
    RollCall {
        ask: unsampled_first(holders, (0..holders.len()).filter(is_wanted)),
        silent: blocks_that(&|block, tally| {
            hope(tally) == 0
                || tally.missed.min(hope(tally)) >= ENOUGH_MISSED && has_missed_everywhere(holders, block)
        }),
        doubtful: blocks_that(&|_, tally| is_doubtful(tally)),
        deserted: blocks_that(&|block, tally| tally.missed >= ENOUGH_MISSED && is_sampled(holders, block)),
    }
}

/// Whether holders of `block` have missed in the region of each that is likely to answer, or may yet.
fn is_sampled(holders: &[Holder], block: u16) -> bool {
    let holders = || holders.iter().filter(|it| it.span.contains(block));
    let missed: Vec<_> = holders().filter(|it| it.answer == Answer::Missed).collect();
    let mut hopeful = holders().filter(|it| matches!(it.answer, Answer::Likely | Answer::Awaited));
    hopeful.all(|it| it.is_sampled_by(&missed))
}

/// Whom else to ask when time is running out: enough holders of the scarcest block that their silence would mean something.
pub(super) fn sample(gaps: &[Span], holders: &[Holder]) -> Vec<usize> {
    let Some((block, asked)) = scarcest(gaps, holders) else { return Vec::new() };
    let is_left =
        |&index: &usize| holders[index].span.contains(block) && holders[index].answer == Answer::Likely;
    let mut left = unsampled_first(holders, (0..holders.len()).filter(is_left));
    left.truncate(ENOUGH_MISSED.saturating_sub(asked.len()));
    left
}

/// Once that many have been asked: a few holders from each region of which they say nothing.
pub(super) fn overlooked(gaps: &[Span], holders: &[Holder]) -> Vec<usize> {
    let Some((block, mut asked)) = scarcest(gaps, holders).filter(|it| it.1.len() >= ENOUGH_MISSED) else {
        return Vec::new();
    };
    let is_overlooked = |&index: &usize| {
        let holder = &holders[index];
        let is_so = holder.span.contains(block)
            && matches!(holder.answer, Answer::Likely | Answer::CutOff)
            && !holder.is_sampled_by(&asked);
        asked.extend(is_so.then_some(holder));
        is_so
    };
    (0..holders.len()).filter(is_overlooked).collect()
}

/// Of the blocks whose holders have missed a question, the one with the fewest others, and its holders that have been asked.
fn scarcest<'a>(gaps: &[Span], holders: &'a [Holder]) -> Option<(u16, Vec<&'a Holder>)> {
    let of = |block| holders.iter().filter(move |it| it.span.contains(block));
    let all = gaps.iter().copied().reduce(Span::hull)?;
    let (mut missed, mut others) = (vec![0; all.end.into()], vec![0; all.end.into()]);
    for holder in holders {
        let counts = if holder.answer == Answer::Missed { &mut missed } else { &mut others };
        counts[holder.span.intersect(all).indices()].iter_mut().for_each(|count| *count += 1);
    }
    let blocks = gaps.iter().flat_map(|gap| gap.blocks()).filter(|&block| missed[usize::from(block)] > 0);
    let block = blocks.min_by_key(|&block| others[usize::from(block)])?;
    Some((block, of(block).filter(|it| matches!(it.answer, Answer::Awaited | Answer::Missed)).collect()))
}

/// Whether holders of `block` have missed in each region in which others might still answer. In a cut most of the misses are the cut's,
/// and two that are not may be chance.
fn has_missed_everywhere(holders: &[Holder], block: u16) -> bool {
    is_sampled(holders, block)
        && !holders.iter().any(|it| it.span.contains(block) && it.answer == Answer::CutOff)
}

/// Puts a few likely holders of each region before the others, as the budget may not reach them all.
fn unsampled_first(holders: &[Holder], wanted: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut asked: Vec<_> =
        holders.iter().filter(|it| matches!(it.answer, Answer::Awaited | Answer::Missed)).collect();
    let (first, rest): (Vec<_>, Vec<_>) = wanted.partition(|&index| {
        let holder = &holders[index];
        let is_first = holder.answer == Answer::Likely && !holder.is_sampled_by(&asked);
        asked.extend(is_first.then_some(holder));
        is_first
    });
    [first, rest].concat()
}

/// Whether a holder of `span` is `wanted` for some block. If so, one fewer is wanted for each.
pub(super) fn take(wanted: &mut [usize], span: Span) -> bool {
    let counts = &mut wanted[span.indices()];
    let is_wanted = counts.iter().any(|&count| count > 0);
    counts.iter_mut().for_each(|count| *count = count.saturating_sub(1));
    is_wanted
}

#[cfg(test)]
mod tests {
    use super::Answer::*;
    use super::*;

    const FRONT: Span = Span::new(0, 4);
    const BACK: Span = Span::new(4, 8);

    fn call(front: &[Answer], back: &[Answer], in_a_hurry: bool) -> RollCall {
        let front = front.iter().map(|&answer| Holder { span: FRONT, answer, coordinates: None });
        let holders: Vec<_> = front
            .chain(back.iter().map(|&answer| Holder { span: BACK, answer, coordinates: None }))
            .collect();
        roll_call(&[FRONT.hull(BACK)], &holders, in_a_hurry)
    }

    #[test]
    fn an_answer_that_is_only_late_brings_no_further_question() {
        for in_a_hurry in [false, true] {
            assert_eq!(call(&[Likely, Awaited], &[Likely, Awaited], in_a_hurry), RollCall::default());
        }
    }

    #[test]
    fn a_missed_answer_brings_two_questions_and_in_a_hurry_all_for_the_scarcest_block() {
        let (front, back) = ([Likely, Likely, Likely, Likely, Missed], [Likely, Likely, Likely, Missed]);
        assert_eq!(call(&front, &back, false).ask, [0, 5, 1, 6]);
        assert_eq!(call(&front, &back, true).ask, [0, 5, 1, 6, 7, 8]);
    }

    #[test]
    fn one_miss_among_many_holders_brings_no_search_even_in_a_hurry() {
        let among_many = |missed: &[Answer]| call(&[Awaited], &[&[Likely; 8], missed].concat(), true);
        assert_eq!(among_many(&[Missed]), RollCall { ask: vec![1, 2], ..RollCall::default() });
        assert_eq!(among_many(&[Missed, Missed]).doubtful, [BACK]);
    }

    #[test]
    fn misses_in_one_region_say_nothing_of_another_which_is_asked_next() {
        let at = |x, answer| Holder {
            span: FRONT,
            answer,
            coordinates: Some(Coordinates { point: [x, 0.0, 0.0], height: 10.0 }),
        };
        let mut holders = [[at(0.0, Likely); 8], [at(200.0, Likely); 8], [at(0.0, Missed); 8]].concat();
        let call = roll_call(&[FRONT], &holders, true);
        assert_eq!((&call.ask[..3], call.silent), (&[8, 9, 0][..], vec![]));
        assert_eq!(overlooked(&[FRONT], &holders), [8, 9]);
        holders[8..10].fill(at(200.0, Missed));
        assert_eq!(roll_call(&[FRONT], &holders, true).silent, [FRONT]);
        holders.push(at(400.0, CutOff));
        assert_eq!(roll_call(&[FRONT], &holders, true).silent, []);
    }

    #[test]
    fn a_sample_is_of_the_scarcest_block_that_has_had_a_miss() {
        let holders = |front: &[Answer], back: &[Answer]| {
            let at = |span| move |&answer| Holder { span, answer, coordinates: None };
            Vec::from_iter(front.iter().map(at(FRONT)).chain(back.iter().map(at(BACK))))
        };
        let many = [&[Missed, Awaited][..], &[Likely; 20]].concat();
        assert_eq!(sample(&[FRONT.hull(BACK)], &holders(&[Likely], &many)), [3, 4, 5, 6, 7, 8]);
        assert_eq!(sample(&[FRONT.hull(BACK)], &holders(&[Likely, Missed], &many)), [0]);
    }

    #[test]
    fn blocks_are_silent_only_once_no_holder_is_likely_to_answer() {
        assert_eq!(call(&[Missed, Likely], &[Missed, Awaited], true).silent, []);
        assert_eq!(call(&[Missed, Likely], &[Missed, Unlikely], false).silent, [BACK]);
        assert_eq!(call(&[], &[Likely], false).silent, [FRONT]);
        assert_eq!(call(&[Likely], &[[Likely; 8], [Missed; 8]].concat(), false).silent, [BACK]);
        assert_eq!(call(&[Likely], &[&[Awaited; 3][..], &[Missed; 20]].concat(), true).silent, []);
    }
}
