//! Rows that contradict each other.

/// The verifier decides what becomes of a pipeline that has one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(in crate::client) enum Dispute {
    /// The rows at this boundary differ from those that came before.
    Mismatch(u16),
    /// The outputs at this boundary, the last, came again as NaN, which disproves nothing.
    ReplayedNan(u16),
}

impl Dispute {
    pub fn boundary(self) -> u16 {
        let (Dispute::Mismatch(boundary) | Dispute::ReplayedNan(boundary)) = self;
        boundary
    }
}
