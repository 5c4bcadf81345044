//! SIMD arithmetic that gives the same bits on every CPU and in every batch.
//!
//! Float addition is not associative, so each kernel fixes its order of summation and says what it is.
//! Vectors always have 16 lanes, however many registers that takes; multiply-adds always round once,
//! in software if need be; and nothing calls the platform's maths library. CPUs may differ only in what
//! becomes of a NaN.
//!
//! ```
//! use relay_kernels::{Kernels, Matrix};
//!
//! let weights: Vec<f32> = (1..=16 * 3).map(|i| 1.0 / i as f32).collect();
//! let matrix = Matrix::new(&weights, 3);
//! let product = |kernels: Kernels| {
//!     let mut outputs = [0.0; 16];
//!     kernels.matmul(&matrix, &[0.1, 0.2, 0.3], &mut outputs);
//!     outputs
//! };
//! assert!(Kernels::available().into_iter().all(|kernels| product(kernels) == product(Kernels::best())));
//! ```

mod attention;
mod detect;
mod exp;
mod integers;
mod kv_cache;
mod line;
mod linear;
mod linear_attention;
mod matmul;
mod norm;
mod pool;
mod precision;
mod read_ahead;
mod sparse;
mod threads;

pub use attention::{Attention, AttentionScratch};
pub use kv_cache::{KvCache, KvFormat, KvShape};
pub use linear::{Arena, CODEBOOK_ENTRIES, Format, Linear, Packed, Rows};
pub use linear_attention::LinearAttention;
pub use matmul::Matrix;
pub use precision::{MOST_ATTENDED, Precision, ShortFloat};
pub use read_ahead::ReadAhead;
pub use threads::{LARGE_TASK, keep_threads_awake, on_threads, share_out};

use fearless_simd::Level;

/// The kernels of one instruction set. Which one it is shows only in the speed.
#[derive(Clone, Copy, Debug)]
pub struct Kernels(Level);

impl Kernels {
    /// The fastest that this CPU has.
    pub fn best() -> Self {
        Self(detect::best_level())
    }

    /// All that this CPU has, from scalar up.
    pub fn available() -> Vec<Self> {
        let best = detect::best_level();
        let levels = [
            Some(Level::fallback()),
            #[cfg(target_arch = "x86_64")]
            best.as_sse2().map(Level::Sse2),
            #[cfg(target_arch = "x86_64")]
            best.as_sse4_2().map(Level::Sse4_2),
            #[cfg(target_arch = "x86_64")]
            best.as_avx2().map(Level::Avx2),
            #[cfg(target_arch = "x86_64")]
            best.as_avx512().map(Level::Avx512),
            #[cfg(not(target_arch = "x86_64"))]
            Some(best),
        ];
        levels.into_iter().flatten().map(Self).collect()
    }
}
