//! What a node says while it fetches weights.

use relay_model::Part;

/// How a fetch is going.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FetchEvent {
    /// Some of this part is on disk, but the rest is missing or damaged.
    Incomplete(Part),
    /// So many of the bytes that were lacking have come. The fetch is over when all have.
    #[allow(missing_docs, reason = "the variant's text explains them")]
    Progress { bytes: u64, total_bytes: u64 },
    /// Nobody who could be reached has this part.
    Waiting(Part),
}
