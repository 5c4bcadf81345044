use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use relay_protocol::Advert;

use super::script;
use crate::Identity;
use crate::clock_offset::unix_s;
use crate::dht::signed::Signed;
use crate::dht::store::Adverts;

/// Enough to put two adverts of two peers against each other. Signatures take most of the time.
const MOST_ENTRIES: usize = 4;
/// The ten minutes that are promised, and the seconds that an input may take.
const MOST_SKEW_S: u64 = 610;

static OWNERS: LazyLock<[Identity; 2]> =
    LazyLock::new(|| [1, 2].map(|byte| Identity::from_secret([byte; 32])));

#[derive(Arbitrary)]
struct Entry<'a> {
    seconds: u64,
    /// Who makes the bytes their own advert and signs it, as no fuzzer could.
    owner: Option<bool>,
    /// How wrong their clock is, in seconds.
    skew: Option<i64>,
    /// Where it is then changed, and by what.
    damage: Option<(u8, u8)>,
    bytes: &'a [u8],
}

/// A replica's answer: the input as it is, and then as entries. No advert in an owner's name may be kept unless
/// the owner signed it of late, and none may outlive its lifetime.
pub fn dht(input: &[u8]) {
    let (mut genuine, mut model) = (Vec::new(), 0);
    let mut encode = |Entry { seconds, owner, skew, damage, bytes }| {
        let mut bytes = bytes.to_vec();
        if let (Some(owner), Ok(mut advert)) = (owner, postcard::from_bytes::<Advert>(&bytes)) {
            let owner = &OWNERS[usize::from(owner)];
            (advert.contact.id, model) = (owner.id(), advert.model);
            bytes = Signed::dated(owner, Arc::new(advert), unix_s().wrapping_add_signed(skew.unwrap_or(0)))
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

    let (now, mut adverts) = (Instant::now(), Adverts::default());
    adverts.merge(now, input, model);
    adverts.merge(now, &postcard::to_stdvec(&entries).unwrap(), model);
    for (signed, _) in adverts.live(now) {
        let is_owned = OWNERS.iter().any(|owner| owner.id() == signed.advert.contact.id);
        assert!(signed.advert.model == model && (!is_owned || genuine.contains(&signed.bytes.to_vec())));
    }
    let (later, mut copy) = (now + Duration::from_secs(1), Adverts::default());
    copy.merge(later, &adverts.encode(later).unwrap_or_default(), model);
    assert_eq!(copy.live(now + relay_protocol::DHT_LIFETIME).count(), 0);
}
