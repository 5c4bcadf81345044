use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use libp2p::identity::ed25519::SecretKey;
use relay_protocol::Card;

use super::script;
use crate::Identity;
use crate::calendar::unix_s;
use crate::dht::signed::Signed;
use crate::dht::store::Cards;

/// Enough to put two cards of two peers against each other. Signatures take most of the time.
const MOST_ENTRIES: usize = 4;
/// The ten minutes that are promised, and the seconds that an input may take.
const MOST_SKEW_S: u64 = 610;

static OWNERS: LazyLock<[Identity; 2]> =
    LazyLock::new(|| [1, 2].map(|byte| Identity(SecretKey::try_from_bytes([byte; 32]).unwrap().into())));

#[derive(Arbitrary)]
struct Entry<'a> {
    seconds: u64,
    /// Who makes the bytes their own card and signs it, as no fuzzer could.
    owner: Option<bool>,
    /// How wrong their clock is, in seconds.
    skew: Option<i64>,
    /// Where it is then changed, and by what.
    damage: Option<(u8, u8)>,
    bytes: &'a [u8],
}

/// A replica's answer: the input as it is, and then as entries. No card in an owner's name may be kept unless
/// the owner signed it of late, and none may outlive its lifetime.
pub fn dht(input: &[u8]) {
    let (mut genuine, mut model) = (Vec::new(), 0);
    let mut encode = |Entry { seconds, owner, skew, damage, bytes }| {
        let mut bytes = bytes.to_vec();
        if let (Some(owner), Ok(mut card)) = (owner, postcard::from_bytes::<Card>(&bytes)) {
            let owner = &OWNERS[usize::from(owner)];
            (card.contact.id, model) = (owner.id(), card.model);
            bytes = Signed::dated(owner, Arc::new(card), unix_s().wrapping_add_signed(skew.unwrap_or(0)))
                .bytes
                .to_vec();
            if skew.unwrap_or(0).unsigned_abs() <= MOST_SKEW_S {
                genuine.push(bytes.clone());
            }
        }
        if let Some((at, bits)) = damage
            && let Some(byte) = bytes.get_mut(usize::from(at))
        {
            *byte ^= bits;
        }
        (seconds, bytes)
    };
    let entries: Vec<_> = script(input).take(MOST_ENTRIES).map(&mut encode).collect();

    let (now, mut cards) = (Instant::now(), Cards::default());
    cards.merge(now, input, model);
    cards.merge(now, &postcard::to_stdvec(&entries).unwrap(), model);
    for (signed, _) in cards.live(now) {
        let is_owned = OWNERS.iter().any(|owner| owner.id() == signed.card.contact.id);
        assert!(signed.card.model == model && (!is_owned || genuine.contains(&signed.bytes.to_vec())));
    }
    let (later, mut copy) = (now + Duration::from_secs(1), Cards::default());
    copy.merge(later, &cards.encode(later).unwrap_or_default(), model);
    assert_eq!(copy.live(now + Card::LIFETIME).count(), 0);
}
