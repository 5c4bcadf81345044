//! What a client wants of a hop, and what the hop says back.

use serde::{Deserialize, Serialize};

use relay_model::Sampling;

use crate::{Address, Contact, Seal, SessionId, Span};

/// An order with more is ignored. A hop feeds the client, the next hop, and a few that may replace that.
pub(crate) const MOST_OUTLETS: usize = 8;
/// No session is believed to step faster.
const MOST_STEPS_PER_S: f32 = 1e4;

/// All that a client wants of a hop. Each order renews the lease.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// Which hop.
    pub key: HopKey,
    /// Rises with each order, and is echoed.
    pub serial: u32,
    /// The client's model. Set only until the hop is granted, so that a lost hop is never silently remade.
    pub open: Option<u64>,
    /// By this the hop knows the peers that its client names.
    pub seal: Seal,
    /// Its room.
    pub need: Need,
    /// The first position whose output matters.
    pub outputs_from: u32,
    /// What it is to do.
    pub duty: Duty,
    /// Whether it may later be cut back.
    pub revocable: bool,
    /// Set until the peer has answered: this hop is an older one, cut back.
    pub cut: Option<Cut>,
}

impl Order {
    /// Whether its figures are fit to compute with, and it is small enough to be kept for as long as its hop.
    pub(crate) fn is_sane(&self, vocabulary: u32) -> bool {
        (0.0..=MOST_STEPS_PER_S).contains(&self.need.steps_per_s)
            && self.duty.ring.iter().all(|ring| ring.sampling.check(vocabulary).is_ok())
            && self.duty.outlets.len() <= MOST_OUTLETS
            && self.duty.targets().all(|to| to.contact.address.0.len() <= Address::MOST_BYTES)
    }
}

/// Takes back a hop's last positions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// Its key so far.
    pub hop: HopKey,
    /// The first position to be forgotten.
    pub position: u32,
}

/// What a hop is to do with its inputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Duty {
    /// How soon to compute them.
    pub urgency: Urgency,
    /// Where to send the outputs.
    pub outlets: Vec<Outlet>,
    /// For the last hop: sample, and feed the first.
    pub ring: Option<Ring>,
    /// The session is stalled for want of these blocks.
    pub lacking: Option<Span>,
}

impl Duty {
    /// The hops that it feeds.
    pub(crate) fn targets(&self) -> impl Iterator<Item = &Target> {
        let outlets = self.outlets.iter().filter_map(|outlet| outlet.to.as_ref());
        outlets.chain(self.ring.iter().map(|ring| &ring.first))
    }
}

/// Names one hop of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HopKey {
    /// The session, within its client.
    pub session: SessionId,
    /// The client raises this for each hop that it opens, so what is meant for an old one finds nothing.
    pub epoch: u32,
    /// Random, so that only those whom the client told can name the hop.
    pub secret: u64,
}

/// The room that a hop takes, and its right to it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Need {
    /// In which blocks.
    pub span: Span,
    /// How many positions in each: the session's whole length.
    pub positions: u32,
    /// How fast they come.
    pub steps_per_s: f32,
    /// What it must do before it can step.
    pub catch_up: CatchUp,
    /// On what grounds.
    pub claim: Claim,
    /// Among sessions short of room, the higher goes first. Every peer sees the same order.
    pub rank: u64,
}

/// The prompt or replay that a new hop starts with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatchUp {
    /// How long it is.
    pub rows: u32,
    /// Whether the next hop lacks those rows too.
    pub passes_on: bool,
    /// The session would rather try another peer than wait longer than this for its turn.
    pub wait_ms: u32,
    /// For a standby: names the peer that it would replace. All with the same name are called on at once.
    pub replaces: u32,
}

/// The grounds on which a session asks for room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// It can do without: it has not begun, or only seeks a better chain.
    New,
    /// It has fallen behind, and seeks a better chain. It may use a little of the headroom.
    Behind,
    /// It is under way and has lost a hop, or is about to. It may use the headroom, and borrow what others have
    /// reserved and not yet used.
    Repair,
    /// A standby that computes along, in cache that nobody else is using yet.
    Twin,
    /// A standby that only keeps its inputs.
    Staged,
}

impl Claim {
    /// Whether it reserves nothing, and may be dropped at any time.
    pub fn is_standby(self) -> bool {
        matches!(self, Claim::Twin | Claim::Staged)
    }
}

/// Which bulk goes first, on compute and on a link. A lone step goes before all of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// A session under way has been waiting for it for long.
    Stalled,
    /// A session under way waits for it, or a new one has for long.
    Replay,
    /// A new session waits for it.
    Prompt,
    /// A session will move once it is done.
    Move,
    /// Nobody waits for it: it goes several rows at a time, and never as a step.
    Lazy,
}

/// A stream of a hop's outputs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outlet {
    /// Names the stream. A new serial starts it again.
    pub serial: u32,
    /// The hop that it feeds; `None` for the client.
    pub to: Option<Target>,
    /// Where it starts.
    pub from: u32,
    /// How soon to send.
    pub urgency: Urgency,
    /// Bulk goes no faster than this, to leave the receiver's downlink free for steps.
    pub mbit: f32,
}

/// A hop on some peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    /// The peer.
    pub contact: Contact,
    /// The hop.
    pub key: HopKey,
    /// What to knock with.
    pub pass: u64,
}

/// Leave to run ahead of the client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ring {
    /// The chain's first hop.
    pub first: Target,
    /// How to pick tokens.
    pub sampling: Sampling,
    /// No token is sent for this position or later.
    pub until: u32,
}

/// A token that went round the ring.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forwarded {
    /// Its position.
    pub position: u32,
    /// What the last hop picked.
    pub token: u32,
    /// The hop that it was sent to.
    pub epoch: u32,
}

/// How far a hop has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Which hop.
    pub key: HopKey,
    /// The order that this answers.
    pub serial: u32,
    /// Inputs that it has, without a gap.
    pub received: u32,
    /// Positions in its caches.
    pub computed: u32,
    /// For each outlet that has sent anything: its serial, and the next position that it will send.
    pub sent: Vec<(u32, u32)>,
}

/// Why a peer does not have a hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// It has no room, or needed it for a better claim.
    Full,
    /// It has room, but too much catching up to do for others first.
    Swamped,
    /// It does not serve those blocks of that model.
    NotHeld,
    /// It restarted, or the lease ended.
    Unknown,
    /// It was given inputs that contradict earlier ones.
    Mismatch,
}
