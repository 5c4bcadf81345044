//! The KV cache of one session in one key-value head of one block.

use crate::line::{LANES, Line};
use crate::pool::Lines;
use crate::{Kernels, MOST_ATTENDED, Precision, ReadAhead, integers};
use half::f16;
use std::ops::Range;

/// Vectors of positions to a page: enough independent sums to keep a core busy.
pub const PAGE_VECTORS: usize = 4;
pub const PAGE_POSITIONS: usize = PAGE_VECTORS * LANES;

/// The lines that one dimension of a page takes.
pub const fn strip_lines(precision: Precision) -> usize {
    PAGE_POSITIONS * precision.bytes() / size_of::<Line>()
}

/// How keys and values are stored, and with that how attention computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KvFormat {
    /// IEEE's.
    Floats(Precision),
    /// Keys of 12 bits and values of 8, with scales for each position. Only [`Kernels::attend`] reads them.
    Integers,
}

impl KvFormat {
    /// Of the floats in a model that has this format. It also bounds what is cached as integers.
    pub fn precision(self) -> Precision {
        if let KvFormat::Floats(precision) = self { precision } else { Precision::Half }
    }
}

impl From<Precision> for KvFormat {
    fn from(precision: Precision) -> KvFormat {
        KvFormat::Floats(precision)
    }
}

/// What a [`KvCache`] holds for each position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KvShape {
    /// The width of a key, and of a query.
    pub key_width: usize,
    /// The width of a value, and of a head's output.
    pub value_width: usize,
    /// Whether the value is the start of the key, as in DeepSeek's latent attention. It is then stored once.
    pub value_is_in_key: bool,
    /// How keys and values are stored.
    pub format: KvFormat,
}

impl KvShape {
    /// Separate keys and values of the same width.
    pub fn new(width: usize, format: KvFormat) -> KvShape {
        KvShape { key_width: width, value_width: width, value_is_in_key: false, format }
    }

    /// The memory that one position takes.
    pub fn position_bytes(self) -> usize {
        self.page_lines() * size_of::<Line>() / PAGE_POSITIONS
    }

    fn page_lines(self) -> usize {
        match self.format {
            KvFormat::Floats(precision) => self.dimensions() * strip_lines(precision),
            KvFormat::Integers => self.strips() * PAGE_VECTORS,
        }
    }

    /// For the kernels that read only floats.
    pub(crate) fn float_precision(self) -> Precision {
        let KvFormat::Floats(precision) = self.format else { panic!("the cache holds integers") };
        precision
    }

    /// Those dimensions of a page that hold the values.
    pub(crate) fn value_dimensions(self) -> Range<usize> {
        let start = if self.value_is_in_key { 0 } else { self.key_width };
        start..start + self.value_width
    }

    fn dimensions(self) -> usize {
        self.key_width.max(self.value_dimensions().end)
    }
}

/// Keys and values in pages of 64 positions, so that memory follows the length and nothing is ever moved.
///
/// A clone shares every page with the original, and whichever of them writes to a page first copies it.
/// So a clone followed by [`truncate`](Self::truncate) reuses a prefix for the price of one page.
#[derive(Clone, Debug)]
pub struct KvCache {
    pub(crate) shape: KvShape,
    pub(crate) positions: usize,
    /// In floats, each is `[key's dimensions, value's][64 positions]`. Slots from `positions` on hold leftovers, to which
    /// attention gives a weight of exactly zero.
    pub(crate) pages: Vec<Lines>,
}

impl KvCache {
    /// An empty cache. It allocates nothing yet.
    pub fn new(shape: KvShape) -> Self {
        assert!(shape.key_width > 0 && shape.value_width > 0, "heads are not empty");
        assert!(!shape.value_is_in_key || shape.value_width <= shape.key_width, "the value fits in the key");
        assert!(shape.format != KvFormat::Integers || shape.suits_integers(), "sums do not overflow");
        Self { shape, positions: 0, pages: Vec::new() }
    }

    /// How many positions it holds.
    pub fn positions(&self) -> usize {
        self.positions
    }

    /// What it holds for each.
    pub fn shape(&self) -> KvShape {
        self.shape
    }

    /// That of its [format](KvFormat::precision).
    pub fn precision(&self) -> Precision {
        self.shape.format.precision()
    }

    /// Appends one position. `value` is ignored if it [is in the key](KvShape::value_is_in_key).
    pub fn push(&mut self, key: &[f32], value: &[f32]) {
        let shape = self.shape;
        assert!(key.len() == shape.key_width && (shape.value_is_in_key || value.len() == shape.value_width));
        let (page, slot) = (self.positions / PAGE_POSITIONS, self.positions % PAGE_POSITIONS);
        if slot == 0 {
            self.pages.push(Lines::from_fn(shape.page_lines(), |_| Line::default()));
        }
        self.positions += 1;
        let page = self.pages[page].make_mut();
        let KvFormat::Floats(precision) = shape.format else {
            return integers::put(Kernels::best(), shape, page, slot, key, value);
        };
        for (strip, &float) in page.chunks_exact_mut(strip_lines(precision)).zip(key.iter().chain(value)) {
            match precision {
                Precision::Full => strip[slot / LANES].0[slot % LANES] = bounded(float),
                Precision::Half => {
                    let half = f16::from_f32(bounded(float).clamp(f16::MIN.to_f32(), f16::MAX.to_f32()));
                    strip[slot / (2 * LANES)].halves_mut()[slot % (2 * LANES)] = half.to_bits();
                }
            }
        }
    }

    /// Starts to fetch what the next two methods look at.
    #[inline]
    pub fn touch(&self) {
        ReadAhead::touch(&self.pages[..]);
    }

    /// Lists what the next [`push`](Self::push) writes to.
    #[inline]
    pub fn announce_push(&self, ahead: &mut ReadAhead) {
        if let Some(page) = self.pages.get(self.positions / PAGE_POSITIONS) {
            page.prepare_to_write();
            ahead.push(page.get());
        }
    }

    /// Lists the other pages that the next position attends to, in a [`window`](crate::Attention::window).
    #[inline]
    pub fn announce_attention(&self, ahead: &mut ReadAhead, window: Option<usize>) {
        let first = window.map_or(0, |window| self.positions.saturating_sub(window));
        let pages = &self.pages[first / PAGE_POSITIONS..self.positions / PAGE_POSITIONS];
        pages.iter().for_each(|page| ahead.push(page.get()));
    }

    /// Becomes the whole pages that have these numbers, with any leftovers. That makes a long context for a test at no cost.
    pub fn repeat_pages(&mut self, numbers: &[usize]) {
        self.pages = numbers.iter().map(|&number| self.pages[number].clone()).collect();
        self.positions = numbers.len() * PAGE_POSITIONS;
    }

    /// Forgets all from `positions` on, as if they had never come.
    pub fn truncate(&mut self, positions: usize) {
        self.positions = self.positions.min(positions);
        self.pages.truncate(self.positions.div_ceil(PAGE_POSITIONS));
    }
}

/// Attention takes in only numbers whose products cannot overflow, so it never makes a NaN. CPUs disagree
/// on the maximum of a NaN, and a weight of zero would not hide one.
#[inline(always)]
pub fn bounded(float: f32) -> f32 {
    if float.is_nan() { 0.0 } else { float.clamp(-MOST_ATTENDED, MOST_ATTENDED) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_truncated_clone_shares_its_full_pages() {
        let mut original = KvCache::new(KvShape::new(1, Precision::Half.into()));
        (0..200).for_each(|position| original.push(&[position as f32], &[0.0]));
        let mut clone = original.clone();
        clone.truncate(130);
        clone.push(&[-1.0], &[0.0]);
        let shared = clone.pages.iter().zip(&original.pages).map(|(a, b)| std::ptr::eq(a.get(), b.get()));
        assert_eq!(Vec::from_iter(shared), [true, true, false]);
    }
}
