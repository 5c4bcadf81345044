//! What one position's row holds, which may differ from boundary to boundary. [Why](../../../journal/row-sizes.md).

use crate::Precision;

/// A row is its floats, and then its integers, each as the float of that value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowShape {
    /// A multiple of the model's width: one or several residual streams.
    pub floats: usize,
    /// Token ids and positions. They are never rounded.
    pub integers: usize,
}

impl RowShape {
    /// Of boundary 0.
    pub const TOKEN: RowShape = RowShape { floats: 0, integers: 1 };
    /// An integer below 2²¹ takes no more on the wire, and vocabularies and contexts end below that.
    const INTEGER_BYTES: usize = 3;

    /// One that has no integers.
    pub const fn plain(floats: usize) -> RowShape {
        RowShape { floats, integers: 0 }
    }

    /// How many `f32`s it has in all.
    #[expect(clippy::len_without_is_empty, reason = "no row is empty")]
    pub const fn len(self) -> usize {
        self.floats + self.integers
    }

    /// The most that it takes on the wire.
    pub const fn bytes(self, precision: Precision) -> usize {
        self.floats * precision.bytes() + self.integers * RowShape::INTEGER_BYTES
    }

    /// A session's first few rows, with the next of `floats`. Their integers are zeros, which any block takes there.
    pub fn rows(self, count: usize, mut floats: impl Iterator<Item = f32>) -> Vec<f32> {
        let mut rows = Vec::with_capacity(count * self.len());
        for end in 1..=count {
            rows.extend(floats.by_ref().take(self.floats));
            rows.resize(end * self.len(), 0.0);
        }
        rows
    }

    /// `rows` without their integers.
    pub fn floats_of(self, rows: &[f32]) -> Vec<f32> {
        rows.chunks_exact(self.len()).flat_map(|row| &row[..self.floats]).copied().collect()
    }
}

/// The integer that a stranger's `value` stands for, if it is one below `end`.
pub(crate) fn integer_below(value: f32, end: usize) -> Option<usize> {
    Some(value as usize).filter(|&integer| integer < end && integer as f32 == value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_number_within_its_range_is_an_integer() {
        assert_eq!([0.0, 4.0].map(|value| integer_below(value, 5)), [Some(0), Some(4)]);
        for value in [5.0, 0.5, -1.0, f32::NAN, f32::INFINITY, f32::MAX] {
            assert_eq!(integer_below(value, 5), None, "{value}");
        }
    }
}
