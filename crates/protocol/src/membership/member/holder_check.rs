//! How a peer that has no gossip notices a hole. The DHT shows a crashed holder for minutes, and nobody reports it down.
//!
//! So the peer keeps in touch with one holder of each block. That takes about as many pings as watching two successors does with gossip.

use std::cmp::Reverse;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::local::Local;
use super::probes::Probes;
use crate::limits::SUCCESSOR_PROBE_PERIOD;
use crate::placement::blocks_with_fewer;
use crate::random::Mechanism;
use crate::{Span, Time};

/// A holder's answer stands for its blocks for this long.
const ANSWER_TRUST: Duration = Duration::from_secs(12);
/// A block's holders are probed one at a time, and this many more for each that has been found down.
const MORE_FOR_EACH_DOWN: u16 = 2;
const MOST_PROBES_A_BLOCK: u16 = 4;

pub(super) struct HolderCheck {
    next_round: Time,
}

impl HolderCheck {
    pub fn new(now: Time) -> HolderCheck {
        HolderCheck { next_round: now + ANSWER_TRUST }
    }

    pub fn tick(&mut self, now: Time, local: &mut Local, probes: &mut Probes) {
        let own = local.own.current();
        // Only a peer that can move has a use for the news.
        if now < self.next_round || own.pinned || own.span.is_empty() {
            return;
        }
        self.next_round = now + SUCCESSOR_PROBE_PERIOD;
        let (table, lately) = (&local.table, now.saturating_sub(ANSWER_TRUST));
        let heard = table.serving().filter(|it| table.has_answered_ping(it.contact.id, lately));
        let mut wanted = vec![0; local.blocks.into()];
        for gap in blocks_with_fewer(1, Span::new(0, local.blocks), heard.map(|it| it.span).chain([own.span]))
        {
            wanted[gap.indices()].fill(1);
        }
        let is_wanted = |wanted: &[u16], span: Span| wanted[span.indices()].iter().any(|&count| count > 0);
        let down =
            Vec::from_iter(table.entries().filter(|it| it.is_down() && is_wanted(&wanted, it.advert.span)));
        for entry in &down {
            for count in wanted[entry.advert.span.indices()].iter_mut().filter(|count| **count > 0) {
                *count = MOST_PROBES_A_BLOCK.min(*count + MORE_FOR_EACH_DOWN);
            }
        }
        // The DHT would show as late that one of these is back.
        if let Some(entry) = down.iter().choose(local.random.of(Mechanism::Probes)) {
            local.actions.ping(now, &entry.advert.contact);
        }
        // Those that have just been asked need no dial. Among the rest, each peer has an order of its own.
        let mut holders = Vec::from_iter(table.serving().map(|it| (it.contact.id, it.span)));
        holders.retain(|&(_, span)| is_wanted(&wanted, span));
        let is_connected = |id| table.has_answered_ping(id, lately.saturating_sub(ANSWER_TRUST));
        holders.sort_by_cached_key(|&(id, _)| (Reverse(is_connected(id)), id.short() ^ local.id.short()));
        for (id, span) in holders {
            if is_wanted(&wanted, span) {
                wanted[span.indices()].iter_mut().for_each(|count| *count = count.saturating_sub(1));
                probes.probe_if_up(now, local, id);
            }
        }
    }
}
