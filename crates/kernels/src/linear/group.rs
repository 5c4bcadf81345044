//! Consecutive inputs, made ready to meet weights of any format.

/// How many inputs share a scale. Every quantised format divides its rows so, or finer.
pub const GROUP: usize = 32;

/// Inputs as they are, and rounded to 16-bit integers, whose sums are exact in any order.
#[derive(Clone, Default)]
pub struct Group {
    pub floats: [f32; GROUP],
    /// Two integers each.
    pub pairs: [u32; GROUP / 2],
    /// What 1 stands for.
    pub scale: f32,
    /// Of the rounded inputs.
    pub sum: f32,
}

impl Group {
    #[inline(always)]
    pub fn set(&mut self, floats: &[f32; GROUP]) {
        /// Adding this rounds to an integer, and leaves it in the lowest bits.
        const ROUNDER: f32 = (3 << 22) as f32;
        /// Keeps the division finite.
        const LEAST_PEAK: f32 = 1e-30;
        const MOST: f32 = i16::MAX as f32;

        // Magnitudes order as their bits do, and CPUs agree on that even for a NaN.
        let peak = floats.iter().map(|float| float.abs().to_bits()).fold(LEAST_PEAK.to_bits(), u32::max);
        let peak = f32::from_bits(peak);
        let mut integers = [0; GROUP];
        for (integer, float) in integers.iter_mut().zip(floats) {
            *integer = (float * (MOST / peak) + ROUNDER).to_bits() as i16;
        }
        self.floats = *floats;
        self.pairs = bytemuck::cast(integers);
        self.scale = if peak.is_finite() { peak / MOST } else { f32::NAN };
        self.sum = self.scale * integers.into_iter().map(i32::from).sum::<i32>() as f32;
    }
}
