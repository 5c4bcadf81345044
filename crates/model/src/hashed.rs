//! `hashed:N`: a running hash in place of attention. It costs nanoseconds, yet like a real model it
//! betrays any position that was skipped, repeated, reordered or altered, and any block left out.
//! `ragged:N` is the same with rows whose shape differs from boundary to boundary.

use crate::row::integer_below;
use crate::{NotFinite, PAGE_POSITIONS, ROLLBACK_POSITIONS, RowShape, Sampling, random};
use xxhash_rust::xxh3::xxh3_64;

pub const WIDTH: usize = 4;
pub const VOCABULARY: u32 = 256;
/// Caches do not grow, so this only keeps positions far from overflow.
pub const CONTEXT: u32 = 1 << 20;

/// The hash of every row that one block has seen of one session.
#[derive(Clone, Debug)]
pub struct RunningHash {
    hash: u64,
    pub positions: u32,
    /// The hash before each page. The cache can be cut back to these and to the recent ones: a hash for every position
    /// would take a simulation gigabytes.
    page_starts: Vec<u64>,
    /// A ring with the hash before each position from `recent_from` on.
    recent: Box<[u64; ROLLBACK_POSITIONS as usize]>,
    recent_from: u32,
}

impl RunningHash {
    pub fn new(block: u16) -> Self {
        let hash = random::bits(1, block.into());
        Self { hash, positions: 0, page_starts: Vec::new(), recent: Box::default(), recent_from: 0 }
    }

    /// `positions` is fewer than it holds.
    pub fn truncate(&mut self, positions: u32) {
        if positions >= self.recent_from {
            self.hash = self.recent[(positions % ROLLBACK_POSITIONS) as usize];
        } else {
            assert!(
                positions.is_multiple_of(PAGE_POSITIONS),
                "a hashed cache is cut far back only to whole pages"
            );
            (self.hash, self.recent_from) =
                (self.page_starts[(positions / PAGE_POSITIONS) as usize], positions);
        }
        self.positions = positions;
        self.page_starts.truncate(positions.div_ceil(PAGE_POSITIONS) as usize);
    }

    /// Absorbs each row, and replaces it with the hash so far. One that is not finite stays so, as in a real model.
    #[inline]
    pub fn forward(&mut self, rows: &mut [f32]) {
        let (rows, []) = rows.as_chunks_mut() else { panic!("a lane holds whole rows") };
        for row in rows {
            if self.positions.is_multiple_of(PAGE_POSITIONS) {
                self.page_starts.push(self.hash);
            }
            self.recent[(self.positions % ROLLBACK_POSITIONS) as usize] = self.hash;
            self.positions += 1;
            self.hash = absorb(self.hash, *row);
            if NotFinite::check(row).is_ok() {
                *row = spread(self.hash);
            }
        }
        self.recent_from = self.recent_from.max(self.positions.saturating_sub(ROLLBACK_POSITIONS));
    }

    /// The same for rows that go from one shape to another. As in a real model, an integer that is none spoils its row.
    pub fn reshape(&mut self, [input, output]: [RowShape; 2], rows: &mut Vec<f32>) {
        assert!(rows.len().is_multiple_of(input.len()), "a lane holds whole rows");
        for row in std::mem::take(rows).chunks_exact(input.len()) {
            let are_integers =
                row[input.floats..].iter().all(|&it| integer_below(it, VOCABULARY as usize).is_some());
            let is_sound = are_integers && NotFinite::check(row).is_ok();
            let mut narrow =
                if is_sound { spread(xxh3_64(bytemuck::cast_slice(row))) } else { [f32::NAN; WIDTH] };
            self.forward(&mut narrow);
            let bits = |index: usize| random::bits(self.hash, index as u64);
            rows.extend(
                (0..output.floats / WIDTH)
                    .flat_map(|index| if index == 0 { narrow } else { spread(bits(index)) }),
            );
            rows.extend((0..output.integers).map(|index| (bits(index) % u64::from(VOCABULARY)) as f32));
        }
    }
}

/// What a block of `ragged:N` takes. Neighbours differ, and so do most blocks that are a power of two apart.
pub fn ragged_input(block: u16) -> RowShape {
    let block = usize::from(block);
    RowShape { floats: WIDTH * [1, 4, 2][block % 3], integers: [1, 1, 0, 3, 0][block % 5] }
}

pub fn embed(token: u32) -> [f32; WIDTH] {
    spread(random::bits(2, token.into()))
}

/// Logits whose only peak is the greedy token. As in a real model, they are finite only if the activation is.
pub fn logits(activation: &[f32]) -> Vec<f32> {
    if NotFinite::check(activation).is_err() {
        return vec![f32::NAN; VOCABULARY as usize];
    }
    let peak = sample(activation, &Sampling::default(), 0);
    (0..VOCABULARY).map(|token| f32::from(token == peak)).collect()
}

/// Hashes what a real sampler would depend on, without paying for logits.
pub fn sample(activation: &[f32], sampling: &Sampling, position: u32) -> u32 {
    let row = activation.try_into().expect("an activation is one row");
    let draw = if sampling.is_greedy() {
        0
    } else {
        random::bits(sampling.seed, u64::from(sampling.temperature.to_bits()) << 32 | u64::from(position))
    };
    (absorb(draw, row) % u64::from(VOCABULARY)) as u32
}

/// One-to-one in `hash`, so two caches that differ stay different while fed the same rows.
#[inline]
fn absorb(hash: u64, row: [f32; WIDTH]) -> u64 {
    bytemuck::cast::<_, [u64; 2]>(row).into_iter().fold(hash, |hash, word| {
        let product = (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        product ^ (product >> 29)
    })
}

/// Four floats in `[1, 2)` whose mantissas hold all of `hash`.
#[inline]
fn spread(hash: u64) -> [f32; WIDTH] {
    const MANTISSAS: u64 = 0x007f_ffff_007f_ffff;
    const ONES: u64 = 0x3f80_0000_3f80_0000;
    bytemuck::cast([hash, hash >> 9].map(|word| word & MANTISSAS | ONES))
}
