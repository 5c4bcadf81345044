//! Adverts with their owners' signatures.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};

use libp2p::identity::ed25519::PublicKey;
use relay_protocol::{Advert, SourceIp};

use crate::Identity;
use crate::clock_offset::{clock_offset, unix_s};

/// Keeps an advert's signature from meaning anything elsewhere.
const DOMAIN: &[u8] = b"relay-chain card\0";
const SIGNATURE_BYTES: usize = 64;

/// Several times a real advert, so that nobody can fill a reply with one.
const MOST_BYTES: usize = 768;

/// The memo is emptied when it has this many.
const MOST_REMEMBERED: usize = 16_384;

/// Signatures found good. A check takes as long as handling a message, and each advert is read many times.
static CHECKED: LazyLock<Mutex<Memo>> = LazyLock::new(Mutex::default);

type Memo = HashMap<Arc<[u8]>, (Arc<Advert>, u64)>;

/// An advert whose signature is good.
#[derive(Clone)]
pub struct Signed {
    pub advert: Arc<Advert>,
    /// The advert and the second of its signing in postcard, and then the signature.
    pub bytes: Arc<[u8]>,
    /// The IP address that its owner wrote it from. Adverts that were copied from other replicas all have the default.
    pub source: SourceIp,
}

impl Signed {
    pub fn new(identity: &Identity, advert: Arc<Advert>) -> Signed {
        Signed::dated(identity, advert, clock_offset().date_s(unix_s()))
    }

    pub fn dated(identity: &Identity, advert: Arc<Advert>, signed_s: u64) -> Signed {
        let mut bytes = postcard::to_stdvec(&(&*advert, signed_s)).expect("adverts always encode");
        bytes.extend(identity.keys.sign(&[DOMAIN, &bytes].concat()));
        Signed { advert, bytes: bytes.into(), source: SourceIp::default() }
    }

    /// `None` unless the bytes are an advert, signed about now by the node that it names. Any other date is a replay, or meant for one.
    pub fn check(bytes: &[u8]) -> Option<Signed> {
        let is_current = |signed_s| clock_offset().is_current(signed_s, unix_s());
        let memo = || CHECKED.lock().expect("nothing panics with the memo");
        if let Some((bytes, (advert, signed_s))) = memo().get_key_value(bytes) {
            return is_current(*signed_s).then(|| Signed {
                advert: advert.clone(),
                bytes: bytes.clone(),
                source: SourceIp::default(),
            });
        }
        let (body, signature) =
            bytes.split_last_chunk::<SIGNATURE_BYTES>().filter(|_| bytes.len() <= MOST_BYTES)?;
        let (advert, signed_s): (Advert, u64) =
            postcard::from_bytes(body).ok().filter(|&(_, at)| is_current(at))?;
        if !PublicKey::try_from_bytes(&advert.contact.id.0).ok()?.verify(&[DOMAIN, body].concat(), signature)
        {
            return None;
        }
        let signed = Signed { advert: Arc::new(advert), bytes: bytes.into(), source: SourceIp::default() };
        let mut memo = memo();
        if memo.len() >= MOST_REMEMBERED {
            memo.clear();
        }
        memo.insert(signed.bytes.clone(), (signed.advert.clone(), signed_s));
        Some(signed)
    }
}
