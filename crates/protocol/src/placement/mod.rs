//! Which blocks a peer holds, and how it moves to others.

mod coverage;
mod mover;
mod seams;
mod supply;

pub(crate) use self::mover::Mover;
pub(crate) use self::supply::{Block, Supply};
