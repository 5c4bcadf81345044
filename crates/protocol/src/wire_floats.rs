//! Encodes activations in 16 bits each whenever that loses nothing: `#[serde(with = "crate::wire_floats")]`.
//!
//! A checkpoint's blocks round their outputs to [`ShortFloat`]s, so its activations always qualify. The receiver gets
//! the sender's very bits either way, and so neither needs to know which model they belong to.

use std::borrow::Cow;

use relay_model::ShortFloat;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

#[derive(Serialize, Deserialize)]
enum Encoded<'a> {
    Full(Cow<'a, [f32]>),
    /// Little-endian.
    Short(#[serde(serialize_with = "as_bytes")] &'a [u8]),
}

/// Serde would otherwise pass them one at a time.
fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub fn serialize<S: Serializer>(floats: &[f32], serializer: S) -> Result<S::Ok, S::Error> {
    // Within a run it does not stop early, so that it compiles to SIMD.
    let are_short =
        |run: &[f32]| run.iter().fold(true, |all, &float| all & ShortFloat::exactly(float).is_some());
    if !floats.chunks(64).all(are_short) {
        return Encoded::Full(floats.into()).serialize(serializer);
    }
    let shorts = Vec::from_iter(floats.iter().map(|&float| ShortFloat::nearest(float).0.to_le_bytes()));
    Encoded::Short(shorts.as_flattened()).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>, T: From<Vec<f32>>>(deserializer: D) -> Result<T, D::Error> {
    let floats = match Encoded::deserialize(deserializer)? {
        Encoded::Full(floats) => floats.into_owned(),
        Encoded::Short(bytes) => {
            let (shorts, []) = bytes.as_chunks() else { return Err(de::Error::custom("half of a float")) };
            shorts.iter().map(|&bytes| ShortFloat(u16::from_le_bytes(bytes)).into()).collect()
        }
    };
    Ok(floats.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Activations(#[serde(with = "super")] Vec<f32>);

    #[test]
    fn rounded_activations_take_half_the_bytes_and_all_keep_their_bits() {
        let rounded = Vec::from_iter((0..1000).map(|i| ShortFloat::nearest((i - 500) as f32 * 321.7).into()));
        let but_for = |last: f32| [&rounded[1..], &[last]].concat();
        for (floats, bytes) in [(but_for(-0.0), 2003), (but_for(0.1), 4003), (but_for(f32::NAN), 4003)] {
            let encoded = postcard::to_stdvec(&Activations(floats.clone())).unwrap();
            assert_eq!(encoded.len(), bytes);
            let Activations(decoded) = postcard::from_bytes(&encoded).unwrap();
            assert!(decoded.into_iter().map(f32::to_bits).eq(floats.into_iter().map(f32::to_bits)));
        }
    }

    #[test]
    fn an_odd_number_of_bytes_is_refused() {
        assert!(postcard::from_bytes::<Activations>(&[1, 3, 0, 0, 0]).is_err());
    }
}
