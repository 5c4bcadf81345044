//! The checker, the scores and the report, on histories made by hand.

mod promises;
mod scores;
mod story;
