//! What one user asked and got.

use serde::{Deserialize, Serialize};

use super::{Ms, Spent};

/// A session's line.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Session {
    /// Its name, as in `s9`.
    pub id: String,
    /// Its client's name, as in `c3`.
    pub client: String,
    /// Where the client is.
    pub region: String,
    /// With `turns`, the conversation that it belongs to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub conversation: Option<String>,
    /// With `turns`, its place in that conversation, from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub turn: Option<u32>,
    /// Token ids.
    pub prompt: Vec<u32>,
    /// The sampling seed.
    pub seed: u64,
    /// The sampling temperature.
    pub temperature: f32,
    /// How many tokens it asked for.
    pub max_tokens: u32,
    /// When it asked.
    pub asked_ms: Ms,
    /// How many positions of the prompt had their KV cache reused at every hop.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cached: Option<u32>,
    /// With drafts, how many trips through the chain its tokens took, and how many rows those carried.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trips: Option<[u32; 2]>,
    /// As they were handed to the user.
    #[serde(default)]
    pub tokens: Vec<Token>,
    /// What the user was told of waits.
    #[serde(default)]
    pub notices: Vec<Notice>,
    /// The chains that it used.
    #[serde(default)]
    pub routes: Vec<Route>,
    /// If it was verified, the chain that confirmed each of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub witnesses: Vec<Route>,
    /// The blocks that its user was told are unverified, and when.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unverified: Vec<([u16; 2], Ms)>,
    /// The peers that it dropped for wrong arithmetic, and when.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub liars: Vec<(String, Ms)>,
    /// A hash of the last block's output for every delivered token.
    #[serde(default)]
    pub digest: String,
    /// How it ended.
    pub end: End,
    /// When it ended.
    pub ended_ms: Ms,
    /// What a refused or failed session's user was told.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// Where the waits for all its tokens went.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub spent: Option<Spent>,
}

/// A token handed to the user. Written as `[index, id, ms]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(u32, u32, Ms)", into = "(u32, u32, Ms)")]
pub struct Token {
    /// Counts from 0.
    pub index: u32,
    /// The token.
    pub id: u32,
    /// When.
    pub ms: Ms,
}

impl From<(u32, u32, Ms)> for Token {
    fn from((index, id, ms): (u32, u32, Ms)) -> Token {
        Token { index, id, ms }
    }
}

impl From<Token> for (u32, u32, Ms) {
    fn from(token: Token) -> Self {
        (token.index, token.id, token.ms)
    }
}

/// A word to the user about a wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// When.
    pub ms: Ms,
    /// What.
    #[serde(flatten)]
    pub kind: NoticeKind,
}

/// What a notice says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum NoticeKind {
    /// The next token is held up.
    Stalled {
        /// Why.
        reason: Reason,
        /// For want of which blocks.
        #[serde(skip_serializing_if = "Option::is_none")]
        blocks: Option<[u16; 2]>,
    },
    /// The stall is over.
    Resumed,
    /// Before the first token: how far the prefill has come.
    Progress {
        /// Positions of the prompt that have passed every block, or were cached.
        done: u32,
        /// The prompt's length.
        total: u32,
    },
}

/// Why a session is stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// Its chain is being mended.
    Repairing,
    /// Some block has no holder that it can reach.
    NoHolder,
    /// The holders lack cache, compute or links.
    Capacity,
}

/// A chain, in force from `ms` until the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// When it came into force.
    pub ms: Ms,
    /// From the first block to the last.
    pub chain: Vec<Hop>,
}

/// A token that did not come through the route in force, or through its witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stray {
    /// Whose.
    pub session: String,
    /// Which.
    pub index: u32,
    /// A chain that it did come through.
    pub chain: Vec<Hop>,
}

/// One peer's part in a chain. Written as `[peer, start, end]`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "(String, u16, u16)", into = "(String, u16, u16)")]
pub struct Hop {
    /// Its name.
    pub peer: String,
    /// The first block.
    pub start: u16,
    /// One past the last block.
    pub end: u16,
}

impl From<(String, u16, u16)> for Hop {
    fn from((peer, start, end): (String, u16, u16)) -> Hop {
        Hop { peer, start, end }
    }
}

impl From<Hop> for (String, u16, u16) {
    fn from(hop: Hop) -> Self {
        (hop.peer, hop.start, hop.end)
    }
}

/// How a session ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    /// With all its tokens.
    Done,
    /// With an explicit no, before any token.
    Refused,
    /// With the run.
    #[default]
    Cancelled,
    /// In any other way.
    Failed,
}
