//! Randomness by index. Weights and tokens depend on these very bits, so they come from no library
//! that might change its stream.

/// Number `index` of the SplitMix64 stream that `seed` picks.
#[inline]
pub fn bits(seed: u64, index: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    mix(mix(seed).wrapping_add(index.wrapping_add(1).wrapping_mul(GOLDEN_RATIO)))
}

/// The same, as a uniform number in `[0, 1)`.
pub fn unit(seed: u64, index: u64) -> f64 {
    (bits(seed, index) >> 11) as f64 / (1u64 << 53) as f64
}

#[inline]
fn mix(x: u64) -> u64 {
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
