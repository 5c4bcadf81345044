//! Finding the widest instructions that this CPU has.

use fearless_simd::Level;
use std::sync::LazyLock;

pub fn best_level() -> Level {
    static BEST: LazyLock<Level> = LazyLock::new(|| avx512().unwrap_or_else(Level::new));
    *BEST
}

/// The library takes AVX-512 only with every feature of an Ice Lake. That includes `xsaves`, which only an operating
/// system may use, and which some virtual machines lack. This is its list without that one.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the library's own detection cannot be told to leave a feature out")]
fn avx512() -> Option<Level> {
    macro_rules! has_all {
        ($($feature:tt)*) => { $(std::arch::is_x86_feature_detected!($feature))&&* };
    }
    let has_all = has_all!(
        "adx" "aes" "avx512bitalg" "avx512bw" "avx512cd" "avx512dq" "avx512f" "avx512ifma" "avx512vbmi" "avx512vbmi2"
        "avx512vl" "avx512vnni" "avx512vpopcntdq" "bmi1" "bmi2" "cmpxchg16b" "fma" "fxsr" "gfni" "lzcnt" "movbe"
        "pclmulqdq" "popcnt" "rdrand" "rdseed" "sha" "vaes" "vpclmulqdq" "xsave" "xsavec" "xsaveopt"
    );
    // SAFETY: `xsaves` and `xrstors` are privileged, so the compiler never emits them unasked, and no kernel asks.
    has_all.then(|| Level::Avx512(unsafe { fearless_simd::x86::Avx512::assume_supported() }))
}

#[cfg(not(target_arch = "x86_64"))]
fn avx512() -> Option<Level> {
    None
}
