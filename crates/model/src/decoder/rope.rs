//! Rotary position embedding (RoPE). Its sines and powers come from the `libm` crate, which is the same
//! code on every platform, unlike those of `std`.

use relay_kernels::share_out;
use serde::{Deserialize, Serialize};

/// Turns pairs of a head's dimensions by angles that grow with the position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rope {
    /// Radians a position, for each pair.
    pub frequencies: Vec<f32>,
    /// What the turned dimensions are multiplied by. Only YaRN has another than 1.
    pub gain: f32,
    pub pairing: Pairing,
    /// So many dimensions at the end of a head are not turned.
    pub unturned: usize,
}

/// Which two dimensions turn together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Pairing {
    /// `i` and `i + width / 2`.
    Halves,
    /// `2i` and `2i + 1`.
    Neighbours,
}

impl Rope {
    /// For `width` dimensions, before any stretching of the context.
    pub fn plain(theta: f32, width: usize, pairing: Pairing) -> Rope {
        let pairs = width / 2;
        let frequencies = (0..pairs).map(|pair| 1.0 / libm::powf(theta, pair as f32 / pairs as f32));
        Rope { frequencies: frequencies.collect(), gain: 1.0, pairing, unturned: 0 }
    }

    /// How many dimensions of a head it turns, or leaves unturned after those.
    pub fn width(&self) -> usize {
        self.unturned.saturating_add(2 * self.frequencies.len())
    }

    /// The sine and the cosine by which each pair turns at a position, times the gain.
    #[inline]
    pub fn turns(&self, position: usize) -> impl Iterator<Item = (f32, f32)> {
        self.frequencies.iter().map(move |&frequency| self.turn(position, frequency))
    }

    #[inline]
    fn turn(&self, position: usize, frequency: f32) -> (f32, f32) {
        let (sin, cos) = libm::sincosf(position as f32 * frequency);
        (sin * self.gain, cos * self.gain)
    }

    /// Applies one position's `turns` to the last [`width`](Self::width) dimensions of each of `heads[any number][head_width]`.
    pub fn rotate(&self, turns: &[(f32, f32)], heads: &mut [f32], head_width: usize) {
        let (pairs, start) = (self.frequencies.len(), head_width - self.width());
        for (pair, &(sin, cos)) in turns.iter().enumerate() {
            let (i, j) = match self.pairing {
                Pairing::Halves => (start + pair, start + pair + pairs),
                Pairing::Neighbours => (start + 2 * pair, start + 2 * pair + 1),
            };
            for head in heads.chunks_exact_mut(head_width) {
                let (x, y) = (head[i], head[j]);
                (head[i], head[j]) = (x * cos - y * sin, y * cos + x * sin);
            }
        }
    }
}

/// The turns of a pass's rows. The next block usually has the same RoPE and the same positions, and finds them here.
#[derive(Default)]
pub struct Turns {
    /// The bits of the gain and of each frequency.
    rope: Vec<u32>,
    positions: Vec<usize>,
    /// `[rows][pairs]`
    turns: Vec<(f32, f32)>,
}

impl Turns {
    /// Holds [`Rope::turns`] for each of `positions` from now on.
    pub fn set(&mut self, rope: &Rope, positions: &[usize]) {
        /// Memory delivers about so much in the time of one turn.
        const TURN_BYTES: usize = 128;
        let bits = [&rope.gain].into_iter().chain(&rope.frequencies).map(|float| float.to_bits());
        if self.positions == positions && bits.clone().eq(self.rope.iter().copied()) {
            return;
        }
        self.rope.clear();
        self.rope.extend(bits);
        positions.clone_into(&mut self.positions);
        let pairs = rope.frequencies.len();
        self.turns.resize(positions.len() * pairs, (0.0, 0.0));
        share_out(&mut self.turns, TURN_BYTES, |first, turns| {
            for (turn, index) in turns.iter_mut().zip(first..) {
                *turn = rope.turn(positions[index / pairs], rope.frequencies[index % pairs]);
            }
        });
    }

    pub fn of_row(&self, row: usize) -> &[(f32, f32)] {
        let pairs = self.rope.len() - 1;
        &self.turns[row * pairs..][..pairs]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kept_turns_follow_the_positions_the_frequencies_and_the_gain() {
        let plain = |theta, width| Rope::plain(theta, width, Pairing::Halves);
        let (many, mut turns) = (Vec::from_iter(0..300), Turns::default());
        for (rope, positions) in [
            (plain(1e4, 8), &[5, 9][..]),
            (plain(1e4, 8), &[5, 9]),
            (plain(1e4, 8), &[5, 10]),
            (plain(1e6, 8), &[5, 10]),
            (Rope { gain: 1.5, ..plain(1e6, 8) }, &[5, 10]),
            (plain(1e6, 24), &many),
        ] {
            turns.set(&rope, positions);
            for (row, &position) in positions.iter().enumerate() {
                assert_eq!(turns.of_row(row), Vec::from_iter(rope.turns(position)));
            }
        }
    }
}
