//! The one error for numbers that are not finite.
//!
//! A [`Block`](crate::Block) passes a NaN on to all later blocks and positions, so it is enough to look at what is read
//! off the end.

/// The model has made a NaN or an infinity, or a value too large to be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the model's output for this text is not a finite number: its weights are damaged, or its activations overflow; \
     use another file or quantisation of it"
)]
pub struct NotFinite;

impl NotFinite {
    /// Whether all `values` are finite.
    #[inline]
    pub fn check(values: &[f32]) -> Result<(), NotFinite> {
        if are_within(values, f32::MAX) { Ok(()) } else { Err(NotFinite) }
    }
}

/// False for a NaN. It does not stop early, so that it compiles to SIMD.
#[inline]
pub(crate) fn are_within(values: &[f32], most: f32) -> bool {
    values.iter().fold(true, |all, value| all & (value.abs() <= most))
}
