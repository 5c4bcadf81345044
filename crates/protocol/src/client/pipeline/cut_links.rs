//! Which peers have lately been unable to hear which. Unlike a bridge, that outlasts the replicas and the route.

use crate::limits::CUT_MEMORY;
use crate::{NodeId, Time};

/// Beyond this many links, the one that was silent longest ago is forgotten.
const MOST_LINKS: usize = 64;

#[derive(Clone, Default)]
pub(super) struct CutLinks(Vec<(Link, Time)>);

/// From one hop's peer to the next one's.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Link {
    pub source: NodeId,
    pub reader: NodeId,
}

impl CutLinks {
    /// Notes that a link's reader has long been waiting for its source, which the client hears.
    pub fn add(&mut self, now: Time, link: Link) {
        self.0.retain(|&(other, at)| other != link && now - at < CUT_MEMORY);
        self.0.drain(..self.0.len().saturating_sub(MOST_LINKS - 1));
        self.0.push((link, now));
    }

    /// Notes that a link's reader has heard its source after all.
    pub fn forget(&mut self, link: Link) {
        self.0.retain(|&(other, _)| other != link);
    }

    /// Whether a link should be bridged without waiting for its silence.
    pub fn is_likely_cut(&self, now: Time, link: Link) -> bool {
        let shares_an_end = |it: Link| it.source == link.source || it.reader == link.reader;
        self.recent(now).any(|it| it == link) || self.show_a_cut(now) && self.recent(now).any(shares_an_end)
    }

    /// One silent link may be the fault of either end, so it says nothing of others. Several show a cut, which probably parts their
    /// ends from other peers too.
    pub fn show_a_cut(&self, now: Time) -> bool {
        self.recent(now).count() > 1
    }

    fn recent(&self, now: Time) -> impl Iterator<Item = Link> {
        self.0.iter().filter(move |&&(_, at)| now - at < CUT_MEMORY).map(|&(link, _)| link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_several_silent_links_speak_against_others_and_only_for_a_while() {
        let link = |source, reader| Link { source: NodeId([source; 32]), reader: NodeId([reader; 32]) };
        let mut cuts = CutLinks::default();
        let likely =
            |cuts: &CutLinks, now| [link(1, 2), link(1, 4), link(2, 1)].map(|it| cuts.is_likely_cut(now, it));
        cuts.add(Time::ZERO, link(1, 2));
        assert_eq!(likely(&cuts, Time::ZERO), [true, false, false]);
        cuts.add(Time::ZERO, link(3, 2));
        assert_eq!(likely(&cuts, Time::ZERO), [true, true, false]);
        assert_eq!(likely(&cuts, Time::ZERO + CUT_MEMORY), [false; 3]);
    }
}
