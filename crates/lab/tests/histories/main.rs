//! The checker, the scores and the report, on histories made by hand.

mod fuzzed;
mod promises;
mod report;
mod routes;
mod scores;
mod slack;
mod story;
