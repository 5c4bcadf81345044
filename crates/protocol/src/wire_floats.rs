//! Encodes rows in as few bytes as loses nothing: `#[serde(with = "crate::wire_floats")]`.
//!
//! A checkpoint's blocks round their floats to [`ShortFloat`]s, and the rest of a row is whole numbers, such as token ids. So the values travel
//! as runs of those two kinds. The receiver gets the sender's very bits in any case, and neither needs to know a row's shape.

use std::borrow::Cow;
use std::fmt;

use relay_model::ShortFloat;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::{SmallVec, smallvec};

/// From here on, not every whole number is a float.
const WHOLE_LIMIT: u32 = 1 << f32::MANTISSA_DIGITS;

#[derive(Serialize, Deserialize)]
enum Run<'a> {
    Full(Cow<'a, [f32]>),
    /// Little-endian.
    Short(#[serde(borrow, serialize_with = "as_bytes")] Cow<'a, [u8]>),
    Whole(Vec<u32>),
}

/// Serde would otherwise pass them one at a time.
fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

fn whole(float: f32) -> Option<u32> {
    Some(float as u32).filter(|&it| it < WHOLE_LIMIT && (it as f32).to_bits() == float.to_bits())
}

/// `None` if some value is of neither kind.
fn runs(mut floats: &[f32]) -> Option<SmallVec<[Run<'_>; 1]>> {
    let mut runs = SmallVec::new();
    while !floats.is_empty() {
        let shorts = ShortFloat::pack(floats);
        let (run, count) = if !shorts.is_empty() {
            let count = shorts.len() / size_of::<ShortFloat>();
            (Run::Short(shorts.into()), count)
        } else {
            let numbers = Vec::from_iter(floats.iter().map_while(|&float| whole(float)));
            let count = numbers.len();
            (Run::Whole(numbers), count)
        };
        if count == 0 {
            return None;
        }
        runs.push(run);
        floats = &floats[count..];
    }
    Some(runs)
}

pub fn serialize<S: Serializer>(floats: &[f32], serializer: S) -> Result<S::Ok, S::Error> {
    // A run's head takes two bytes or more, so very short runs would make a frame larger than its sender has reckoned.
    let runs = runs(floats).filter(|runs| runs.len() <= 1 + floats.len() / 8);
    runs.unwrap_or_else(|| smallvec![Run::Full(floats.into())]).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>, T: From<Vec<f32>>>(deserializer: D) -> Result<T, D::Error> {
    deserializer.deserialize_seq(Runs).map(T::from)
}

/// Joins the runs as they are read, so that empty ones take no memory.
struct Runs;

impl<'de> Visitor<'de> for Runs {
    type Value = Vec<f32>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("runs of values")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut runs: A) -> Result<Vec<f32>, A::Error> {
        let mut floats = Vec::new();
        while let Some(run) = runs.next_element()? {
            match run {
                Run::Full(full) if floats.is_empty() => floats = full.into_owned(),
                Run::Full(full) => floats.extend_from_slice(&full),
                Run::Short(bytes) => {
                    let (shorts, []) = bytes.as_chunks() else {
                        return Err(de::Error::custom("half of a float"));
                    };
                    ShortFloat::unpack(shorts, &mut floats);
                }
                Run::Whole(numbers) => floats.extend(numbers.into_iter().map(|number| number as f32)),
            }
        }
        Ok(floats)
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Activations(#[serde(with = "super")] Vec<f32>);

    /// Checks that every bit comes through.
    fn bytes_of(floats: &[f32]) -> usize {
        let encoded = postcard::to_stdvec(&Activations(floats.to_vec())).unwrap();
        let Activations(decoded) = postcard::from_bytes(&encoded).unwrap();
        assert!(decoded.iter().map(|it| it.to_bits()).eq(floats.iter().map(|it| it.to_bits())));
        encoded.len()
    }

    fn rounded() -> Vec<f32> {
        Vec::from_iter((0..1000).map(|i| ShortFloat::nearest((i - 500) as f32 * 0.3217).into()))
    }

    #[test]
    fn rounded_activations_take_half_the_bytes_and_all_keep_their_bits() {
        let bytes = [-0.0, 0.1, f32::NAN].map(|last| bytes_of(&[&rounded()[1..], &[last]].concat()));
        assert_eq!(bytes, [2004, 4004, 4004]);
    }

    #[test]
    fn a_row_s_integers_do_not_double_its_floats() {
        let row = [rounded(), vec![151_001.0, 7.0, 1025.0]].concat();
        assert_eq!(bytes_of(&row.repeat(3)), 1 + 3 * (2003 + 8));
    }

    #[test]
    fn no_mixture_loses_a_bit_or_takes_much_more_than_its_floats() {
        let kinds = [0.5, -0.0, 3.0, 1025.0, -1025.0, 16_777_215.0, 16_777_218.0, 1e30];
        let mut rng = crate::Rng::seed_from_u64(1);
        for _ in 0..2000 {
            let (some, mut floats) = (Vec::from_iter(kinds.sample(&mut rng, 2)), Vec::new());
            for _ in 0..rng.random_range(0..20) {
                floats.extend([**some.choose(&mut rng).unwrap()].repeat(rng.random_range(1..20)));
            }
            assert!(bytes_of(&floats) <= 4 + floats.len() * 9 / 2);
        }
    }

    #[test]
    fn an_odd_number_of_bytes_is_refused() {
        assert!(postcard::from_bytes::<Activations>(&[1, 1, 3, 0, 0, 0]).is_err());
    }
}
