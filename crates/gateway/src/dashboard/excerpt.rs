//! The part of a large swarm that the page lists. The other peers are summed by block, so that neither the picture nor the
//! browser's work grows with the swarm.

use std::sync::Arc;

use relay_protocol::{Advert, PeerState};
use serde::Serialize;

/// The map has a lane for each of so many, at two pixels a lane.
const MOST_LISTED: usize = 1024;

/// The peers that are not listed.
#[derive(Serialize)]
pub(super) struct Unlisted {
    peers: usize,
    /// Of those that serve.
    #[serde(flatten)]
    all: Room,
    blocks: Vec<Room>,
}

#[derive(Clone, Default, Serialize)]
struct Room {
    holders: usize,
    cache_positions: u64,
    free_positions: u64,
}

/// Cuts `peers` down to those of the lowest `rank`, if they are too many, and sums up the others.
pub(super) fn cut<R: Ord>(
    peers: &mut Vec<Arc<Advert>>,
    blocks: u16,
    rank: impl Fn(&Advert) -> R,
) -> Option<Unlisted> {
    let excess = peers.len().checked_sub(MOST_LISTED).filter(|&excess| excess > 0)?;
    peers.sort_by_cached_key(|advert| (rank(advert), advert.contact.id));
    let mut unlisted =
        Unlisted { peers: excess, all: Room::default(), blocks: vec![Room::default(); blocks.into()] };
    for advert in peers.drain(MOST_LISTED..).filter(|advert| advert.state == PeerState::Serving) {
        for room in unlisted.blocks[advert.span.indices()].iter_mut().chain([&mut unlisted.all]) {
            room.holders += 1;
            room.cache_positions += u64::from(advert.cache_positions);
            room.free_positions += u64::from(advert.load.free_positions);
        }
    }
    peers.sort_by_key(|advert| (advert.span, advert.contact.id));
    Some(unlisted)
}

/// Whether the page's search box, holding `text`, asks for this peer.
pub(super) fn is_sought(text: &str, advert: &Advert, name: Option<&str>) -> bool {
    match text.parse() {
        Ok(block) if text.len() <= 4 => advert.span.contains(block),
        _ => {
            let text = text.to_lowercase();
            text.is_empty()
                || name.is_some_and(|name| name.to_lowercase().contains(&text))
                || relay_net::peer_name(advert.contact.id).to_lowercase().contains(&text)
        }
    }
}
