//! One session's keys and values in one block.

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
    pub(crate) heads: usize,
    pub(crate) head_width: usize,
    pub(crate) positions: usize,
    /// Each is `[keys, values][heads][head_width]`, and zero where no position has come yet.
    pub(crate) pages: Vec<Box<[Strip]>>,
}

impl KvCache {
    /// An empty cache for `heads` key-value heads. It allocates nothing yet.
    pub fn new(heads: usize, head_width: usize) -> Self {
        assert!(head_width.is_multiple_of(HEAD_STRIDE), "heads are a multiple of {HEAD_STRIDE} wide");
        Self { heads, head_width, positions: 0, pages: Vec::new() }
    }

    /// How many positions it holds.
    pub fn positions(&self) -> usize {
        self.positions
    }

    /// Appends one position, given as `[keys, values][heads][head_width]`.
    pub fn push(&mut self, entry: &[f32]) {
        assert_eq!(entry.len(), 2 * self.heads * self.head_width);
        let (page, slot) = (self.positions / PAGE_POSITIONS, self.positions % PAGE_POSITIONS);
        if slot == 0 {
            self.pages.push(vec![Strip::default(); entry.len()].into());
        }
        for (strip, &value) in self.pages[page].iter_mut().zip(entry) {
            strip[slot / LANES].0[slot % LANES] = value;
        }
        self.positions += 1;
    }
}
