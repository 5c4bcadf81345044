//! All that nodes say to each other.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Advert, AdvertFilter, Coordinates, Forwarded, HopKey, Need, NodeId, Order, Refusal, Rows, SessionId,
    Span, Spent, Status,
};

/// No honest message is longer than this, encoded.
pub const MAX_FRAME_BYTES: usize = 1 << 20;

/// One message. Any may be lost or repeated, so each says how things are, not what has changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Are you there? Answered by [`Message::Pong`].
    Ping {
        /// The asker's clock, to be echoed.
        stamp: u64,
        /// The asker's advert, if it is a peer that introduces itself.
        advert: Option<Arc<Advert>>,
    },
    /// I am.
    Pong {
        /// From the ping.
        stamp: u64,
        /// Of the answerer's [`Shard`](crate::Shard).
        depth: u8,
        /// The answerer's advert. Its span and state are those of this moment.
        advert: Arc<Advert>,
    },
    /// Which adverts do you have that I lack? Answered by [`Message::SyncReply`] or [`Message::Redirect`], unless the
    /// receiver has gossip turned off.
    Sync {
        /// Of which peers.
        scope: Scope,
        /// The adverts to leave out.
        known: AdvertFilter,
        /// Where the asker is. Of peers in other shards, it is told of near ones first.
        near: Option<Coordinates>,
    },
    /// These.
    SyncReply {
        /// Of the answerer's [`Shard`](crate::Shard).
        depth: u8,
        /// Whether it covers a whole shard, and not only some blocks.
        is_complete: bool,
        /// The adverts, and after them some contacts in other shards.
        entries: Vec<GossipEntry>,
    },
    /// You belong to another shard.
    Redirect {
        /// Of the answerer's shard.
        depth: u8,
        /// Peers that are in yours, or nearer to it.
        entries: Vec<GossipEntry>,
    },
    /// Changes that cannot wait for a sync.
    Gossip(Vec<GossipEntry>),
    /// Client to peer: would you have room? Answered by [`Message::Offer`].
    Seek {
        /// Who asks.
        session: SessionId,
        /// For what.
        need: Need,
        /// It has found no room anywhere in those blocks, and wants to be next.
        waiting: bool,
    },
    /// Where there is room now. It reserves nothing.
    Offer {
        /// Who asked.
        session: SessionId,
        /// In all of the answerer's span.
        rooms: Vec<Span>,
        /// The answerer's advert, as of now.
        advert: Arc<Advert>,
    },
    /// Client to peer: how a hop should be. Answered by [`Message::Status`] or [`Message::Refused`].
    Order(Box<Order>),
    /// How a hop is. The first one grants it.
    Status(Box<Status>),
    /// A hop was not opened, or is no more.
    Refused {
        /// Which.
        key: HopKey,
        /// Why.
        reason: Refusal,
        /// The answerer's advert, as of now.
        advert: Arc<Advert>,
    },
    /// Peer to client: the peer that feeds a hop has stopped, and does not answer.
    Alarm {
        /// The hop that is fed.
        key: HopKey,
        /// Who fed it.
        feeder: NodeId,
    },
    /// Client to peer: free a hop.
    Close(HopKey),
    /// Peer to peer: may I feed this hop? Answered by [`Message::Door`].
    Knock {
        /// Which.
        key: HopKey,
        /// From the hop's client.
        pass: u64,
    },
    /// Whether a hop takes inputs from the peer that knocked, or that sent some.
    Door {
        /// Which.
        key: HopKey,
        /// Whether.
        is_open: bool,
    },
    /// Inputs for a hop, from its client or a peer that it has let in.
    Inputs {
        /// Which.
        key: HopKey,
        /// What.
        rows: Rows,
        /// Where the last row's time has gone so far.
        spent: Spent,
    },
    /// Peer to client: a hop's outputs.
    Outputs {
        /// Whose.
        key: HopKey,
        /// What.
        rows: Rows,
        /// The running hash of the inputs that they came from.
        input_hash: u64,
        /// The token after the last row, if the peer has already sent it round the ring.
        forwarded: Option<Forwarded>,
        /// Where the last row's time has gone so far.
        spent: Spent,
    },
    /// Client to peer: show your arithmetic. Answered by [`Message::Answers`].
    Quiz {
        /// The asker's clock, to be echoed.
        stamp: u64,
    },
    /// What each of a peer's blocks has just made of a fixed input.
    Answers {
        /// From the client's latest quiz. One answer serves all its sessions.
        stamp: u64,
        /// The first block.
        first: u16,
        /// A hash of each block's output.
        hashes: Vec<u64>,
    },
}

/// Which peers a [`Message::Sync`] asks about.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scope {
    /// Those of the asker's shard. A peer of another shard answers with a [`Message::Redirect`].
    Home,
    /// Those of the answerer's shard.
    Shard,
    /// Those that hold some of these blocks.
    Blocks(Span),
}

impl Scope {
    pub(crate) fn blocks(self) -> Option<Span> {
        if let Scope::Blocks(span) = self { Some(span) } else { None }
    }
}

/// An advert, as one node passes it to another. Times are ages, which need no common clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GossipEntry {
    /// The advert.
    pub advert: Arc<Advert>,
    /// How long ago it was issued.
    pub age_s: u8,
    /// If the peer has since failed to answer a probe, how long ago that was.
    pub down_for_ms: Option<u32>,
}

impl GossipEntry {
    /// An advert that has just been issued.
    pub fn new(advert: Arc<Advert>) -> GossipEntry {
        GossipEntry::aged(advert, Duration::ZERO)
    }

    /// The age is rounded up, so that passing an advert on never prolongs its life.
    pub(crate) fn aged(advert: Arc<Advert>, age: Duration) -> GossipEntry {
        GossipEntry { advert, age_s: age.as_secs_f32().ceil() as u8, down_for_ms: None }
    }

    /// Whether the peer is reported down.
    pub fn is_down(&self) -> bool {
        self.down_for_ms.is_some()
    }

    /// Whether a node that has this entry would keep it when it hears `advert` of the same peer.
    pub(crate) fn outranks(&self, advert: &Advert) -> bool {
        (self.advert.version, self.is_down()) > (advert.version, false)
    }
}

/// What a message is for, to count traffic and to aim faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// Learning who is there.
    Discovery,
    /// Asking for room.
    Admission,
    /// One position on its way down the chain.
    Step,
    /// Many positions: a prompt or a replay.
    Replay,
    /// Many outputs for the client to save.
    Copy,
    /// Keeping a chain going.
    Control,
}

impl Message {
    /// What it is for.
    pub fn kind(&self) -> Kind {
        use Message::*;
        match self {
            Ping { .. } | Pong { .. } | Sync { .. } | SyncReply { .. } | Redirect { .. } | Gossip(_) => {
                Kind::Discovery
            }
            Order(order) if order.open.is_some() => Kind::Admission,
            Seek { .. } | Offer { .. } | Refused { .. } => Kind::Admission,
            Order(_) | Status(_) | Close(_) | Knock { .. } | Door { .. } => Kind::Control,
            Quiz { .. } | Answers { .. } | Alarm { .. } => Kind::Control,
            Inputs { rows, .. } | Outputs { rows, .. } if rows.count() == 1 => Kind::Step,
            Inputs { .. } => Kind::Replay,
            Outputs { .. } => Kind::Copy,
        }
    }

    /// Whether it sends its receiver elsewhere, so that their connection need not linger. A bootstrap node would else
    /// hold one for each newcomer of the last minute, from every shard.
    pub fn is_parting(&self) -> bool {
        matches!(self, Message::Redirect { .. })
    }

    /// What its sender expects it to take on a link, for pacing. The lab has prices of its own.
    pub fn charged_bytes(&self, position_bytes: u32) -> u32 {
        /// No less than the encoding of all that goes with the rows.
        const HEADER_BYTES: u32 = 96;
        const PREFIX_BYTES: u32 = 10;
        match self {
            Message::Inputs { rows, .. } | Message::Outputs { rows, .. } => {
                let are_token_ids = rows.values.len() == rows.prefixes.len();
                let row_bytes = PREFIX_BYTES + if are_token_ids { 4 } else { position_bytes };
                rows.count().saturating_mul(row_bytes).saturating_add(HEADER_BYTES)
            }
            _ => postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
                .map_or(0, |bytes: usize| bytes as u32),
        }
    }
}
