//! Rotary position embedding (RoPE). Its sines and powers come from the `libm` crate, which is the same
//! code on every platform, unlike those of `std`.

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
        let angles = self.frequencies.iter().map(move |frequency| position as f32 * frequency);
        angles.map(libm::sincosf).map(|(sin, cos)| (sin * self.gain, cos * self.gain))
    }

    /// Applies to the last [`width`](Self::width) dimensions of each of `heads[any number][head_width]`.
    pub fn rotate(&self, position: usize, heads: &mut [f32], head_width: usize) {
        let (pairs, start) = (self.frequencies.len(), head_width - self.width());
        for (pair, (sin, cos)) in self.turns(position).enumerate() {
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
