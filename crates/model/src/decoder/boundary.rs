//! What passes from one block to the next, beside one residual stream.

use super::{Config, Projection};
use crate::RowShape;

/// A block's input: its floats, then the token's id if this block or a later one reads that, and then an earlier block's picks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Boundary {
    pub floats: usize,
    pub has_token: bool,
    pub picks: usize,
}

impl Boundary {
    pub fn shape(self) -> RowShape {
        RowShape { floats: self.floats, integers: usize::from(self.has_token) + self.picks }
    }
}

impl Config {
    /// The input of each block, and then the last one's output.
    pub fn boundaries(&self) -> impl Iterator<Item = Boundary> {
        let routes_by_token = self.layers.iter().rposition(|layer| layer.routes_by_token());
        let last_reader = routes_by_token.max(self.ngrams().map(|ngrams| ngrams.block.into()));
        (0..=self.layers.len()).map(move |index| {
            let streams = self.streams().filter(|_| (1..self.layers.len()).contains(&index));
            Boundary {
                floats: streams.map_or(1, |streams| streams.count) * self.width,
                has_token: last_reader >= Some(index),
                picks: match self.layers.get(index).map(|layer| layer.attention.projection) {
                    Some(Projection::Following(_, picks)) => picks,
                    _ => 0,
                },
            }
        })
    }

    /// The input and the output of one block.
    pub fn boundaries_of(&self, index: u16) -> [Boundary; 2] {
        let mut boundaries = self.boundaries().skip(index.into());
        [(); 2].map(|()| boundaries.next().expect("it has the block"))
    }

    /// Whether a block takes and gives one residual stream, and nothing else.
    pub fn has_plain_rows(&self, index: u16) -> bool {
        self.boundaries_of(index).iter().all(|boundary| boundary.shape() == RowShape::plain(self.width))
    }

    /// Each block that follows another's picks must get as many as it takes, and floats must hold them exactly.
    pub(super) fn check_picks(&self) -> Result<(), String> {
        let mut given = None;
        for (index, layer) in self.layers.iter().enumerate() {
            given = match layer.attention.projection {
                Projection::Sparse(_, indexer) => Some(indexer.chosen),
                Projection::Following(..) if self.context > 1 << f32::MANTISSA_DIGITS => {
                    return Err(format!(
                        "its context of {} is too long for blocks that share an indexer",
                        self.context
                    ));
                }
                Projection::Following(_, picks) if given == Some(picks) => given,
                Projection::Following(..) => {
                    return Err(format!("its block {index} shares an indexer, and none comes before it"));
                }
                _ => None,
            };
        }
        Ok(())
    }
}
