//! The runs of weights that share a scale.

/// Every quantised format divides its rows into groups of so many weights.
pub const GROUP: usize = 32;
/// The K-quants scale so many weights together, and so many inputs are rounded together.
pub const SUPERBLOCK: usize = 256;
pub const GROUPS: usize = SUPERBLOCK / GROUP;
/// Weights `i` and `i + 16` of a group are a pair.
pub const PAIRS: usize = GROUP / 2;
