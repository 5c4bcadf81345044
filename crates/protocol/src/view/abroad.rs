//! A few peers of each other cell: whom to ask about it, and where to send the newcomers that belong there.

use std::sync::Arc;

use rand::seq::{IteratorRandom, SliceRandom};

use crate::{Card, Cell, Dice, News, NodeId, PeerState, Time};

/// When full, only a peer that comes in person displaces another. Were hearsay to, the few that happened to be copied
/// most would be copied more, and be sent every newcomer.
pub(crate) const SIGNPOSTS_A_CELL: usize = 8;
/// When full, the one that was heard of first makes room.
const MOST: usize = 256;

/// In the order in which they were heard of, each with when its card was issued.
#[derive(Default)]
pub(crate) struct Abroad(Vec<(Arc<Card>, Time)>);

impl Abroad {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Takes word of a peer, in a swarm that has been halved `depth` times.
    pub fn hear(&mut self, card: Arc<Card>, issued: Time, silent: bool, is_first_hand: bool, depth: u8) {
        let id = card.contact.id;
        if let Some(at) = self.0.iter().position(|(known, _)| known.contact.id == id) {
            if self.0[at].0.version > card.version {
                return;
            }
            self.0.remove(at);
        }
        // Bootstrap nodes have callers enough.
        if silent || card.state != PeerState::Serving || card.span.is_empty() {
            return;
        }
        self.0.push((card, issued));
        let cell = Cell::of(id, depth);
        let mut fellows = (0..self.0.len()).filter(|&at| cell.contains(self.0[at].0.contact.id));
        let first = fellows.next().unwrap_or(0);
        if fellows.count() >= SIGNPOSTS_A_CELL {
            self.0.remove(if is_first_hand { first } else { self.0.len() - 1 });
        } else if self.0.len() > MOST {
            self.0.remove(0);
        }
    }

    pub fn forget(&mut self, id: NodeId) {
        self.0.retain(|(card, _)| card.contact.id != id);
    }

    /// Makes room for the fresh sample that a member of this cell has sent.
    pub fn forget_cell(&mut self, cell: Cell) {
        self.0.retain(|(card, _)| !cell.contains(card.contact.id));
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|&(_, issued)| now - issued < Card::LIFETIME);
    }

    /// Gives up the peers of a cell that is no longer abroad.
    pub fn take(&mut self, now: Time, cell: Cell) -> Vec<News> {
        let taken = self.0.extract_if(.., |(card, _)| cell.contains(card.contact.id));
        taken.map(|known| news(now, &known)).collect()
    }

    pub fn any(&self, dice: &mut Dice) -> Option<&Arc<Card>> {
        self.0.iter().map(|(card, _)| card).choose(dice)
    }

    /// One peer from each cell, in random order.
    pub fn one_of_each(&self, now: Time, depth: u8, dice: &mut Dice) -> Vec<News> {
        let mut chosen: Vec<_> = self.0.iter().collect();
        let cell = |known: &(Arc<Card>, Time)| Cell::of(known.0.contact.id, depth);
        chosen.shuffle(dice);
        chosen.sort_by_key(|known| cell(known));
        chosen.dedup_by_key(|known| cell(known));
        chosen.shuffle(dice);
        chosen.into_iter().map(|known| news(now, known)).collect()
    }

    /// The peers whose ids begin most like `id`, in random order, if they do so more than `me`.
    pub fn nearest(&self, now: Time, id: NodeId, me: NodeId, depth: u8, dice: &mut Dice) -> Vec<News> {
        let likeness = |other: NodeId| (other.short() ^ id.short()).leading_zeros().min(depth.into());
        let best = self.0.iter().map(|(card, _)| likeness(card.contact.id)).max();
        let best = best.filter(|&best| best > likeness(me));
        let nearest = self.0.iter().filter(|(card, _)| Some(likeness(card.contact.id)) == best);
        let mut nearest: Vec<News> = nearest.map(|known| news(now, known)).collect();
        nearest.shuffle(dice);
        nearest
    }
}

fn news(now: Time, (card, issued): &(Arc<Card>, Time)) -> News {
    News { card: card.clone(), age_s: (now - *issued).as_secs_f32().ceil() as u8, silent: false }
}
