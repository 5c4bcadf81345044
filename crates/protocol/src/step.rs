//! What counts as a step: the few newest rows of a session, which go before all bulk.

/// The most drafts that may follow a session's newest token.
pub const MOST_DRAFTS: u32 = 15;
/// A session's newest token, and the next, which a ring may have sent on before it was missed.
const SURE_ROWS: u32 = 2;

/// How far behind a session whoever keeps up with it may be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Step {
    /// Each trip through the chain yields one token.
    Single,
    /// A trip carries drafts too, and may yield a token for each.
    Drafted,
}

impl Step {
    /// Whether one who lacks so many `rows` is still just decoding. Any more are bulk.
    pub fn covers(self, rows: u32) -> bool {
        rows <= SURE_ROWS + if self == Step::Drafted { MOST_DRAFTS } else { 0 }
    }
}
