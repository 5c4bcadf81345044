//! Each decoder of this crate, fed by a fuzzer; see `relay-fuzz`.

mod dht;
mod frames;
mod noise;
mod yamux;

pub use self::dht::dht;
pub use self::frames::frames;
pub use self::noise::noise;
pub use self::yamux::yamux;
use crate::JoinAddress;
use crate::address::{circuit_relay, dialable};

/// An address on an advert, or one to join by, which must read the same once printed.
pub fn addresses(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let on_advert = relay_protocol::Address(text.as_ref().into());
    assert!([dialable(&on_advert).is_some(), circuit_relay(&on_advert).is_some()] != [true; 2]);
    if let Ok(address) = text.parse::<JoinAddress>() {
        assert_eq!(address.to_string().parse::<JoinAddress>().ok(), Some(address));
    }
}

/// As many values as `input` has bytes for.
fn script<'a, T: arbitrary::Arbitrary<'a>>(input: &'a [u8]) -> impl Iterator<Item = T> {
    let mut input = arbitrary::Unstructured::new(input);
    std::iter::from_fn(move || if input.is_empty() { None } else { input.arbitrary().ok() })
}
