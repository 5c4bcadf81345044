//! Choosing hops: a shortest path over (block, peer).

use std::sync::Arc;

use crate::exits::Exits;
use crate::price::Price;
use crate::{Advert, Coordinates, Span};

/// A peer that may serve some blocks.
#[derive(Clone, Copy)]
pub(crate) struct Candidate<'a> {
    pub advert: &'a Arc<Advert>,
    pub span: Span,
    /// `None` where the distance between peers is not to count.
    pub place: Option<Coordinates>,
    pub price: Price,

    /// What it costs besides if it is not the last hop.
    pub onward: f32,
    /// Set for a hop that the session already has, which serves all of its span or none.
    pub epoch: Option<u32>,
}

/// Hops through some blocks.
pub(crate) struct Route {
    /// Each candidate's index, and the blocks that it serves.
    pub hops: Vec<(usize, Span)>,
    /// In ms a token.
    pub price: f32,
}

/// One way to have come to some boundary.
#[derive(Clone, Copy)]
struct Way {
    price: f32,
    candidate: usize,
    /// Where its candidate can go no further.
    end: u16,
    /// Where its last hop began, and the way to there.
    entered: u16,
    before: Option<usize>,
}

/// The cheapest hops through `gap`, for steps that come from one of the `ends` and go on to the other.
pub(crate) fn route(
    gap: Span,
    candidates: &[Candidate<'_>],
    ends: [Option<Coordinates>; 2],
) -> Option<Route> {
    let leg = |a, b| Coordinates::round_trip_ms(a, b) / 2.0;
    let span = |index: usize| candidates[index].span.intersect(gap);
    let mut waiting: Vec<usize> = (0..candidates.len()).filter(|&index| !span(index).is_empty()).collect();
    waiting.sort_by_key(|&index| std::cmp::Reverse(span(index).start));
    // For each candidate that holds the last block, the best way that ends in it.
    let mut current: Vec<Way> = Vec::new();
    let mut past: Vec<Way> = Vec::new();
    let (mut ended, mut going_on) = (Exits::default(), Exits::default());
    let exit = |way: &Way| (way.price + candidates[way.candidate].onward, candidates[way.candidate].place);
    for block in gap.blocks() {
        // Prices are linear in blocks, so the best place to change peers is where one starts or the other ends.
        let first_ended = past.len();
        past.extend(current.extract_if(.., |way| way.end == block));
        ended.set(past[first_ended..].iter().map(exit));
        let (first_going_on, old) = (past.len(), current.len());
        while let Some(candidate) = waiting.pop_if(|index| span(*index).start == block) {
            let end = span(candidate).end;
            current.push(Way { price: f32::INFINITY, candidate, end, entered: block, before: None });
        }
        if current.len() > old {
            past.extend(current[..old].iter().filter(|way| candidates[way.candidate].epoch.is_none()));
            going_on.set(past[first_going_on..].iter().map(exit));
        }
        for (rank, way) in current.iter_mut().enumerate() {
            let to = &candidates[way.candidate];
            if block == gap.start {
                way.price = leg(ends[0], to.place) + to.price.fixed;
            }
            let mut come_from = |exits: &Exits, first: usize| {
                if let Some((source, price)) = exits.cheapest(to.place, to.price.fixed, way.price) {
                    *way = Way { price, entered: block, before: Some(first + source), ..*way };
                }
            };
            if rank >= old || to.epoch.is_none() {
                come_from(&ended, first_ended);
            }
            if rank >= old {
                come_from(&going_on, first_going_on);
            }
            way.price += to.price.per_block;
        }
    }
    current.iter_mut().for_each(|way| way.price += leg(candidates[way.candidate].place, ends[1]));
    let best =
        current.into_iter().filter(|way| way.price.is_finite()).min_by(|a, b| a.price.total_cmp(&b.price))?;
    let mut end = gap.end;
    let ways = std::iter::successors(Some(best), |way| way.before.map(|before| past[before]));
    let mut hops: Vec<_> = ways
        .map(|way| (way.candidate, Span::new(way.entered, std::mem::replace(&mut end, way.entered))))
        .collect();
    hops.reverse();
    Some(Route { hops, price: best.price })
}

/// The cheapest chain whose last hop feeds its first. It tries a few far-flung places for that to happen.
pub(crate) fn ring(all: Span, candidates: &[Candidate<'_>]) -> Option<Route> {
    const MOST_ANCHORS: usize = 6;
    let firsts: Vec<Coordinates> =
        candidates.iter().filter(|c| c.span.start == 0).filter_map(|c| c.place).collect();
    let mut anchors: Vec<Coordinates> = firsts.first().copied().into_iter().collect();
    while anchors.len() < MOST_ANCHORS {
        let remoteness =
            |place: &Coordinates| anchors.iter().map(|anchor| anchor.apart(place)).fold(f32::MAX, f32::min);
        let farthest = firsts.iter().max_by(|a, b| remoteness(a).total_cmp(&remoteness(b)));
        let Some(&next) = farthest.filter(|place| remoteness(place) > place.height) else { break };
        anchors.push(next);
    }
    // The farthest of a cluster is at its edge, so the ring is closed at the middle of those around it.
    let middle = |anchor: &Coordinates| {
        let near: Vec<_> = firsts.iter().filter(|first| first.apart(anchor) <= 2.0 * anchor.height).collect();
        let mean = |axis| near.iter().map(|first| first.point[axis]).sum::<f32>() / near.len() as f32;
        Coordinates { point: std::array::from_fn(mean), height: 0.0 }
    };
    let through = |anchor: &Coordinates| route(all, candidates, [Some(middle(anchor)); 2]);
    let best = anchors.iter().filter_map(through).min_by(|a, b| a.price.total_cmp(&b.price));
    best.or_else(|| route(all, candidates, [None; 2]))
}

/// The first run of blocks in `within` that none of `spans` holds.
pub(crate) fn first_hole(within: Span, spans: impl Iterator<Item = Span>) -> Option<Span> {
    holes(within, spans).into_iter().next()
}

/// Every run of blocks in `within` that none of `spans` holds.
pub(crate) fn holes(within: Span, spans: impl Iterator<Item = Span>) -> Vec<Span> {
    let mut spans: Vec<Span> =
        spans.map(|span| span.intersect(within)).filter(|span| !span.is_empty()).collect();
    spans.sort_unstable();
    spans.push(Span::new(within.end, within.end));
    let mut covered = within.start;
    let mut holes = Vec::new();
    for span in spans {
        if span.start > covered {
            holes.push(Span::new(covered, span.start));
        }
        covered = covered.max(span.end);
    }
    holes
}
