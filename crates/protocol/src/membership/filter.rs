//! A Bloom filter of the adverts that a node already has, so that a sync carries only the others.
//!
//! It costs about one byte for each advert, where the advert costs about 190. It also needs no state on either side,
//! so any peer can answer any node, whatever has happened to either since they last spoke.

use serde::{Deserialize, Serialize};

use crate::{Advert, NodeId};

/// With eight bits for each item, five hashes give the fewest false positives: about 2%.
const HASHES: u64 = 5;
/// Makes false positives rare in small filters, at next to no cost.
const SPARE_BYTES: usize = 64;

/// The adverts that the sender of a [`Message::Sync`](crate::Message::Sync) has. The default is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AdvertFilter {
    /// New for each request, so that an advert that a false positive hides comes with the next sync.
    salt: u64,
    bits: Vec<u8>,
}

/// One version of one peer's advert, and whether the peer is reported down.
#[derive(Clone, Copy)]
pub(super) struct Fingerprint(u64);

impl Fingerprint {
    pub fn new(id: NodeId, version: u64, is_down: bool) -> Fingerprint {
        Fingerprint(id.short() ^ mix(version << 1 | u64::from(is_down)))
    }
}

impl AdvertFilter {
    pub(super) fn new(items: &[Fingerprint], salt: u64) -> AdvertFilter {
        let bytes = if items.is_empty() { 0 } else { items.len() + SPARE_BYTES };
        let mut filter = AdvertFilter { salt, bits: vec![0; bytes] };
        for &item in items {
            for bit in filter.bits_of(item) {
                filter.bits[bit / 8] |= 1 << (bit % 8);
            }
        }
        filter
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bits.is_empty()
    }

    pub(super) fn has(&self, advert: &Advert) -> bool {
        self.contains(Fingerprint::new(advert.contact.id, advert.version, false))
    }

    pub(super) fn contains(&self, item: Fingerprint) -> bool {
        !self.is_empty() && self.bits_of(item).all(|bit| self.bits[bit / 8] & 1 << (bit % 8) != 0)
    }

    /// Double hashing: the two halves of one hash give all the positions.
    fn bits_of(&self, item: Fingerprint) -> impl Iterator<Item = usize> + use<> {
        let (hash, len) = (mix(item.0 ^ self.salt), 8 * self.bits.len() as u64);
        (0..HASHES).map(move |nth| {
            let position = hash.wrapping_add(nth.wrapping_mul(hash >> 32)) as u32;
            ((u64::from(position) * len) >> 32) as usize
        })
    }
}

/// The finalizer of SplitMix64.
fn mix(mut x: u64) -> u64 {
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_all_its_items_and_another_salt_hides_other_strangers() {
        let item = |version| Fingerprint::new(NodeId([7; 32]), version, false);
        let items: Vec<_> = (0..1000).map(item).collect();
        let [first, second] = [1, 2].map(|salt| AdvertFilter::new(&items, salt));
        assert!(items.iter().all(|&item| first.contains(item)));

        let hidden: Vec<_> = (1000..11_000).map(item).filter(|&item| first.contains(item)).collect();
        assert!(hidden.len() < 300, "{} of 10,000", hidden.len());
        assert!(hidden.iter().filter(|&&item| second.contains(item)).count() < 15);
        assert!(!AdvertFilter::default().contains(item(0)));
    }
}
