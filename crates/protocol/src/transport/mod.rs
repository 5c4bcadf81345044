//! The rules for connections that `relay_net` and the simulator both follow.

mod keep_warm;
mod repeats;
pub mod settings;

pub use keep_warm::KeepWarm;
pub use repeats::{Repeats, is_repeated};
