//! Who gives way in a full view.

use rustc_hash::FxHashMap;

use super::table::{MOST_ENTRIES, Membership};
use crate::Advert;

impl Membership {
    /// Makes room for a newcomer if an entry deserves its place less: one that is silent, one of the machine that
    /// has the most, or, for a peer that has come in person, one that has never answered.
    pub(crate) fn make_room(&mut self, newcomer: &Advert, is_first_hand: bool) -> bool {
        if self.entries.len() < MOST_ENTRIES {
            return true;
        }
        let mut crowds = FxHashMap::<&str, usize>::default();
        self.entries()
            .for_each(|entry| *crowds.entry(entry.advert.contact.address.machine()).or_default() += 1);
        let crowd = |advert: &Advert| crowds.get(advert.contact.address.machine()).copied().unwrap_or(0);
        let ranked = self
            .entries()
            .map(|it| ((it.silent, crowd(&it.advert), it.answered.is_none()), it.advert.contact.id));
        let newcomers_rank = (false, crowd(newcomer) + 1, !is_first_hand);
        let least = ranked.max().filter(|&(rank, _)| rank > newcomers_rank);
        least.is_some_and(|(_, id)| self.entries.remove(&id).is_some())
    }
}
