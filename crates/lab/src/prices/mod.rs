//! What the software under test pays, and what it may hold. The lab sets every price and counts for itself, in
//! the simulator and around real processes alike, and takes no figure from the software.

mod floats;
mod hardware;
mod tariff;

pub use hardware::{Foul, Hardware};
pub use tariff::Tariff;
