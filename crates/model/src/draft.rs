//! What a drafter gives, and the protocol carries.

/// A guess at a session's next token.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Draft {
    /// The guess.
    pub token: u32,
    /// Its chance of being right, if all tokens before it are.
    pub confidence: f32,
}
