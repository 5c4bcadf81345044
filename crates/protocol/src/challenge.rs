//! A *challenge*: a known-answer test whose input only a holder of the blocks can answer.
//!
//! The input follows from who asks, so a stranger who passes the challenge on gets the answer to another. Nor can it have the
//! input computed as a session: no real activation looks like it, and no replica takes rows that do.
//!
//! Every block, even block 0, is given the same two rows. Each value is made from one byte of BLAKE3's extended output, with
//! the asker's id as the key and the stamp's 8 little-endian bytes as the text. Its magnitude is 2.25 + (the low four bits) /
//! 64, and it is negative if the top bit is set.

use relay_model::RowShape;

use crate::known_answer::POSITIONS;
use crate::{Floats, NodeId};

/// Set in the stamp of a [`KnownAnswerTest`](crate::Message::KnownAnswerTest) that is a challenge. A client's stamps are times, which never get there.
pub(crate) const CHALLENGE: u64 = 1 << 63;

/// Every value of an input has a random sign, and one of 16 magnitudes from here up to 2.5. All are exact in 16 bits.
const LEAST_MAGNITUDE: f32 = 2.25;

/// The rows of this `shape` that `asker` means by `stamp`. Every block takes them as activations, even block 0.
pub(crate) fn input(asker: NodeId, stamp: u64, shape: RowShape) -> Floats {
    let mut bytes = vec![0; POSITIONS as usize * shape.floats];
    blake3::Hasher::new_keyed(&asker.0).update(&stamp.to_le_bytes()).finalize_xof().fill(&mut bytes);
    let value = |byte: u8| (LEAST_MAGNITUDE + f32::from(byte & 15) / 64.0).copysign(f32::from(byte as i8));
    shape.rows(POSITIONS as usize, bytes.into_iter().map(value)).into()
}

/// Whether any of these rows is, or is close to, part of some challenge's input. Rounding could hide a small change of it.
pub(crate) fn has_input(shape: RowShape, rows: &[f32]) -> bool {
    rows.chunks_exact(shape.len()).any(|row| relay_model::is_reserved_row(&row[..shape.floats]))
}
