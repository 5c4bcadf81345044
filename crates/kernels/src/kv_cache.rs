//! One session's keys and values in one head of one block.

use crate::line::{LANES, Line};

/// Lines of positions to a page: enough independent sums to keep a core busy.
pub const PAGE_LINES: usize = 4;
pub const PAGE_POSITIONS: usize = PAGE_LINES * LANES;
/// Loops over a head are unrolled this far.
pub const HEAD_STRIDE: usize = 8;

/// One dimension of the keys or values of one page: a float for each position.
pub type Strip = [Line; PAGE_LINES];

/// Keys and values in pages of 64 positions, so that memory follows the length and nothing is ever moved.
#[derive(Clone, Debug)]
pub struct KvCache {
    pub(crate) head_width: usize,
    pub(crate) positions: usize,
    /// Each is `[keys, values][head_width]`, and zero where no position has come yet.
    pub(crate) pages: Vec<Box<[Strip]>>,
}

impl KvCache {
    /// An empty cache. It allocates nothing yet.
    pub fn new(head_width: usize) -> Self {
        assert!(head_width.is_multiple_of(HEAD_STRIDE), "heads are a multiple of {HEAD_STRIDE} wide");
        Self { head_width, positions: 0, pages: Vec::new() }
    }

    /// How many positions it holds.
    pub fn positions(&self) -> usize {
        self.positions
    }

    /// Appends one position.
    pub fn push(&mut self, key: &[f32], value: &[f32]) {
        assert!(key.len() == self.head_width && value.len() == self.head_width);
        let (page, slot) = (self.positions / PAGE_POSITIONS, self.positions % PAGE_POSITIONS);
        if slot == 0 {
            self.pages.push(vec![Strip::default(); 2 * self.head_width].into());
        }
        for (strips, floats) in self.pages[page].chunks_exact_mut(self.head_width).zip([key, value]) {
            for (strip, &float) in strips.iter_mut().zip(floats) {
                strip[slot / LANES].0[slot % LANES] = float;
            }
        }
        self.positions += 1;
    }

    /// Forgets all from `positions` on, as if they had never come.
    pub fn truncate(&mut self, positions: usize) {
        self.positions = self.positions.min(positions);
        self.pages.truncate(self.positions.div_ceil(PAGE_POSITIONS));
        for strip in self.pages.get_mut(self.positions / PAGE_POSITIONS).into_iter().flatten() {
            (self.positions % PAGE_POSITIONS..PAGE_POSITIONS)
                .for_each(|slot| strip[slot / LANES].0[slot % LANES] = 0.0);
        }
    }
}
