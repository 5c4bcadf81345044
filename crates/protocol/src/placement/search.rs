//! The way to a holder for each block, or to a second one, in a swarm that has just the memory for it.
//!
//! Peers of unequal sizes may make whole chains in only one way, and each has chosen its span before the later ones were known.
//! Often no single move then gains anything. So all peers search for the same layout: the chains that the fewest moves lead to,
//! in an order that takes no block's last holder away. After each move, that layout is one move nearer than it was.

use super::coverage::blocks_with_fewer;
use super::layout::{Holder, Layout};
use crate::{NodeId, Span};

/// Among more peers there are too many layouts to search.
const MOST_PEERS: usize = 24;
/// The search gives up after so many steps, which take about 15 ms. Twenty peers with nothing to spare have needed 130,000.
const MOST_STEPS: u32 = 300_000;

/// A sequence of moves, and the first of them.
#[derive(Clone, Copy)]
pub(super) struct Way {
    pub moves: usize,
    pub mover: NodeId,
    pub place: Span,
}

/// To one chain if there is a hole. To two if there is none and the swarm `is_idle`, so that no session pays for the moves.
pub(super) fn way_to_whole_chains(layout: &Layout, is_idle: bool) -> Option<Way> {
    let blocks = layout.counts.len() as u16;
    let (chains, ends) = match layout.counts.iter().min()? {
        0 => (1, [0, blocks]),
        1 if is_idle => (2, [0, 0]),
        _ => return None,
    };
    let memory: u32 = layout.holders.iter().map(|it| u32::from(it.span.len())).sum();
    let spare = memory.checked_sub(chains * u32::from(blocks))?;
    let holders = || layout.holders.iter().enumerate().filter(|(_, holder)| !holder.span.is_empty());
    let most_moves = Some(holders().count()).filter(|&count| count <= MOST_PEERS);
    let may_slide = layout.needs_slides();
    if most_moves.is_none() && !may_slide {
        return None;
    }
    let mut layout =
        Layout { holders: holders().map(|(_, it)| *it).collect(), counts: layout.counts.clone() };
    layout.holders.sort_by_key(|holder| holder.id);
    let mut search = Search { layout: &layout, blocks, places: vec![None; layout.holders.len()], steps: 0 };
    let shortest = (1..=most_moves.unwrap_or(0)).find_map(|moves| search.extend(ends, spare, moves));
    shortest.or_else(|| may_slide.then(|| search.close_ranks())?)
}

/// It lays two chains from the first block on, and always adds to the shorter. Where one is sought, the other counts as whole.
struct Search<'a> {
    layout: &'a Layout,
    blocks: u16,
    /// Of the holders that are in a chain so far.
    places: Vec<Option<Span>>,
    steps: u32,
}

impl Search<'_> {
    /// The way to a layout that continues chains with these `ends`, by at most `moves`, and with overlaps of at most `spare` blocks.
    fn extend(&mut self, ends: [u16; 2], spare: u32, moves: usize) -> Option<Way> {
        let (end, other_end) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
        self.steps += 1;
        if end == self.blocks {
            return self.safe_way();
        }
        // One that the chains have passed can be neither left out nor left in place, unless there is that much to spare.
        let is_passed = |span: Span| u32::from(end.saturating_sub(span.start).min(span.len())) > spare;
        let unplaced = self.layout.holders.iter().zip(&self.places).filter(|(_, place)| place.is_none());
        if unplaced.filter(|(holder, _)| is_passed(holder.span)).count() > moves {
            return None;
        }
        for (index, holder) in self.layout.holders.iter().enumerate() {
            if self.places[index].is_some() || self.steps > MOST_STEPS {
                continue;
            }
            let start = end.min(self.blocks - holder.span.len());
            let moved = Span::new(start, start + holder.span.len());
            let may_move = moves > 0 && !holder.is_pinned && moved != holder.span;
            let stays = holder.span.contains(end).then_some((holder.span, moves));
            for (place, moves) in stays.into_iter().chain(may_move.then(|| (moved, moves - 1))) {
                let Some(spare) = spare.checked_sub((end - place.start).into()) else { continue };
                self.places[index] = Some(place);
                let way = self.extend([place.end, other_end], spare, moves);
                self.places[index] = None;
                if way.is_some() {
                    return way;
                }
            }
        }
        None
    }

    /// The holders keep their order, and slide over each gap from one side and then the other.
    fn close_ranks(&mut self) -> Option<Way> {
        let mut ranks: Vec<(usize, Holder)> = self.layout.holders.iter().copied().enumerate().collect();
        for _ in 0..2 {
            ranks.sort_by_key(|(_, holder)| holder.span.start);
            let mut end = 0;
            for (index, Holder { span, is_pinned, .. }) in &mut ranks {
                let start = if *is_pinned { span.start } else { span.start.min(end) };
                end = end.max(start + span.len());
                *span = Span::new(self.blocks - start - span.len(), self.blocks - start);
                self.places[*index] = Some(*span);
            }
        }
        let gaps = blocks_with_fewer(1, Span::new(0, self.blocks), self.places.iter().flatten().copied());
        gaps.is_empty().then(|| self.safe_way())?
    }

    /// If the holders can go to their places one after another, each giving up only blocks that another has.
    fn safe_way(&mut self) -> Option<Way> {
        let places = self.places.iter().enumerate().filter_map(|(index, place)| Some((index, (*place)?)));
        let mut waiting = Vec::from_iter(places.filter(|&(it, place)| self.layout.holders[it].span != place));
        let (mut layout, moves, mut way) = (self.layout.clone(), waiting.len(), None);
        self.steps += moves as u32;
        while !waiting.is_empty() {
            let next = waiting.iter().position(|&(index, place)| layout.is_safe(index, place))?;
            let (index, place) = waiting.remove(next);
            layout = layout.with(index, place);
            way.get_or_insert(Way { moves, mover: layout.holders[index].id, place });
        }
        way
    }
}
