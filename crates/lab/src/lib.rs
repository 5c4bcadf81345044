//! The lab: a scenario describes a world, a run of it writes a history, and the history is checked and
//! scored. `docs/SCENARIOS.md` defines all three.

pub mod check;
pub mod fuzz;
pub mod history;
pub mod hosts;
pub mod link;
pub mod prices;
pub mod report;
pub mod rogue;
pub mod scenario;
pub mod score;
pub mod sim;
pub mod world;
