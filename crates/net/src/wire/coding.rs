//! Makes a frame of rows smaller, and loses no bit.
//!
//! A row's values take two bytes each. One is as good as random. The other has the exponent, which varies little within a row. So every
//! second byte of the frame goes through a Huffman code, and the rest go as they are. `journal/coded-rows.md` has the figures.
//!
//! The coded form is: which byte of a pair is coded (0 or 1), how many bytes are left over (0 or 1), the number of pairs as four
//! little-endian bytes, any byte left over, each pair's plain byte, and the coded bytes in bare DEFLATE.

use zlib_rs::{DeflateConfig, InflateConfig, ReturnCode, Strategy, compress_slice, decompress_slice};

/// Bare DEFLATE, with its smallest window. Rows repeat nothing, so no match is looked for.
const WINDOW_BITS: i32 = -9;
/// So many pairs of bytes show which of the two has the exponent.
const SAMPLED_PAIRS: usize = 128;

/// Appends the coded form of `bytes` to `coded`. None if that would be no shorter in all.
pub fn code(bytes: &[u8], mut coded: Vec<u8>) -> Option<Vec<u8>> {
    let (pairs, odd) = bytes.as_chunks::<2>();
    let side = (0..2).min_by_key(|&side| variety(pairs, side))?;
    coded.reserve(bytes.len());
    coded.extend([side as u8, odd.len() as u8]);
    coded.extend(u32::try_from(pairs.len()).ok()?.to_le_bytes());
    coded.extend(odd);
    coded.extend(pairs.iter().map(|&pair| byte_of(pair, 1 - side)));
    let exponents = Vec::from_iter(pairs.iter().map(|&pair| byte_of(pair, side)));
    let start = coded.len();
    coded.resize(bytes.len(), 0);
    let config = DeflateConfig {
        window_bits: WINDOW_BITS,
        strategy: Strategy::HuffmanOnly,
        ..DeflateConfig::default()
    };
    let (deflated, ReturnCode::Ok) = compress_slice(coded.get_mut(start..)?, &exponents, config) else {
        return None;
    };
    let end = start + deflated.len();
    coded.truncate(end);
    Some(coded)
}

/// The bytes that were coded, or None if `coded` is malformed. Half of them come as they are, so they are under twice as many.
pub fn restore(coded: &[u8]) -> Option<Vec<u8>> {
    let (&[side @ 0..2, odd @ 0..2], rest) = coded.split_first_chunk()? else { return None };
    let (&pairs, rest) = rest.split_first_chunk()?;
    let (odd, rest) = rest.split_at_checked(odd.into())?;
    let (plain, deflated) = rest.split_at_checked(u32::from_le_bytes(pairs) as usize)?;
    let mut exponents = vec![0; plain.len()];
    let (inflated, result) =
        decompress_slice(&mut exponents, deflated, InflateConfig { window_bits: WINDOW_BITS });
    if result != ReturnCode::Ok || inflated.len() != plain.len() {
        return None;
    }
    let (first, second) = if side == 0 { (&exponents[..], plain) } else { (plain, &exponents[..]) };
    let mut pairs = Vec::with_capacity(plain.len() + 1);
    pairs.extend(first.iter().zip(second).map(|(&first, &second)| [first, second]));
    let mut bytes = pairs.into_flattened();
    bytes.extend(odd);
    Some(bytes)
}

/// With a shift and no index, a loop over pairs runs on vectors.
fn byte_of(pair: [u8; 2], side: usize) -> u8 {
    (u16::from_le_bytes(pair) >> (8 * side)) as u8
}

/// How many different bytes one side has, in the middle of some `pairs`.
fn variety(pairs: &[[u8; 2]], side: usize) -> usize {
    let mut seen = [false; 256];
    pairs[pairs.len() / 2..].iter().take(SAMPLED_PAIRS).for_each(|pair| seen[usize::from(pair[side])] = true);
    seen.into_iter().filter(|&it| it).count()
}
