//! What a later build might write.

use relay_protocol::{Advert, Features, Keys};

/// They mean nothing to this one.
pub const LATER_FIELDS: &[u8] = &[1, 0xff, 0x80, 0, 0xfe];

/// The encoding of `advert` with every feature, and with `further` fields both in its load and at its end.
pub fn later_advert(advert: &Advert, further: &[u8], keys: &dyn Keys) -> Vec<u8> {
    let grown = |record: &[u8]| {
        postcard::to_stdvec(&[postcard::from_bytes(record).unwrap(), further].concat()).unwrap()
    };
    let advert = Advert { features: Features(u64::MAX), ..advert.clone() };
    let mut fields: Vec<u8> = postcard::from_bytes(&postcard::to_stdvec(&advert).unwrap()).unwrap();
    let load = postcard::to_stdvec(&advert.load).unwrap();
    let at = fields.windows(load.len()).position(|bytes| bytes == load).unwrap();
    fields.splice(at..at + load.len(), grown(&load));
    let text = grown(&postcard::to_stdvec(&fields).unwrap());
    [&text, keys.sign(&[b"relay-chain gossip\0", &text[..]].concat()).0.as_flattened()].concat()
}
