//! What a session asks of a peer, what the peer has to give, and why it says no.

use relay_model::ModelInfo;
use serde::{Deserialize, Serialize};

use super::is_sane;
use crate::limits::RISKY_PAUSE;
use crate::time::to_ms;
use crate::{Cost, Span};

/// A session that has no limit, or finds no room for it in a repair, asks for room for this many more positions, or for as many as it has generated.
pub(crate) const GROWTH_POSITIONS: u32 = 1024;
/// Standbys begin to compute until replicas hold this share of the KV cache. The rest is for their growth.
pub(crate) const STANDBYS_FILL: f32 = 0.75;
/// Those that [must be warm](Load::must_be_warm) have more. A cache holds only a few, so the last one seldom reaches the limit.
const LONG_STANDBYS_FILL: f32 = 0.85;
/// Standbys are taken until this share of the memory for rows is claimed, likewise.
pub(crate) const COPIES_FILL: f32 = 0.9;
/// An uplink that sends for this share of the time has little left for bulk.
const FULL_UPLINK: f32 = 0.8;
/// Queues are priced as if nothing were ever busier than this.
pub(crate) const MOST_BUSY: f32 = 0.9;

/// How much work and room a session brings to each of its peers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Demand {
    /// How many tokens the session has now, prompt and output together. A replica must catch up to this.
    pub length: u32,
    /// The length that the peer should keep room for.
    pub expected_length: u32,
    /// The time between two decode steps, which is that of a trip through the chain.
    pub pace_ms: f32,
    /// How many tokens the session gains in that time. Without drafts it is 1.
    pub tokens_per_trip: f32,
    /// Among sessions that are short of room, the higher goes first. Every peer sees the same order.
    pub rank: u64,
    /// The session would rather be refused than wait longer than this behind others' work.
    pub max_queue_ms: f32,
    /// The rows that the next hop of a repair lacks, and is about to ask this replica for.
    pub owed_rows: u32,
    /// It asks only for room that others leave. It is left off the wire unless it is set, which only the last field can be.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_spare: bool,
}

/// Why a peer does not have a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// These blocks have no room, or needed the replica's room for others.
    Full(Span),
    /// There is too much queued work or too many starving sessions ahead. That soon passes.
    Backlogged,
    /// It does not serve those blocks of that model, or the spec is not valid.
    NotHeld,
    /// It restarted, or evicted the replica after its lease ended.
    Unknown,
}

/// A session that is stalled for lack of capacity. Peers admit no new sessions to its blocks while it waits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Starving {
    /// The blocks that it needs.
    pub span: Span,
    /// What it needs there.
    pub demand: Demand,
}

/// How fast and how busy a peer is, by its own measurements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Load {
    /// What a batch now costs.
    pub cost: Cost,
    /// The positions of KV cache that it would grant a new session in every block.
    pub free_positions: u32,
    /// The same for a repair, which may use the reserve.
    pub spare_positions: u32,
    /// The share of its KV cache that sessions, warm standbys and awaited replicas will fill once they have caught up.
    pub cache_share: f32,
    /// The same for its memory for rows.
    pub rows_share: f32,
    /// How many active replicas it has.
    pub sessions: u16,
    /// The decode steps that they bring.
    pub steps_per_s: f32,
    /// The share of the last few seconds that it spent computing anything but decode steps.
    pub bulk_share: f32,
    /// The share of the last few seconds in which its uplink was sending.
    pub uplink_share: f32,
    /// The part of that in which it sent rows that it owed, which give way to all others.
    pub uplink_repaying_share: f32,
    /// The share of its uplink that its sessions need without drafts: for steps, and to keep copies current.
    pub uplink_steady_share: f32,
    /// The share of the last few seconds that it spent on drafts, which would give way to other work.
    pub draft_share: f32,
    /// What a token takes in its sessions, on average.
    pub token_ms: f32,
    /// The repairs and prefills that it has yet to compute.
    pub compute_queue_ms: f32,
    /// The repairs and prefills that it has yet to send.
    pub uplink_queue_ms: f32,
    /// The time on its uplink of the rows that copies and migrations lack.
    pub uplink_owed_ms: f32,
}

impl Demand {
    /// The time between two tokens.
    pub(crate) fn token_ms(&self) -> f32 {
        self.pace_ms / self.tokens_per_trip
    }

    /// Whether the session has had a token: the upper half of its rank counts them.
    pub(crate) fn has_tokens(&self) -> bool {
        self.rank >> 32 > 0
    }

    /// Whether the session's hop and its witness each need this room, on two holders: the last bit of its rank says so.
    pub(crate) fn is_verified(&self) -> bool {
        self.rank & 1 == 1
    }

    pub(crate) fn is_valid(&self, model: &ModelInfo) -> bool {
        self.owed_rows <= self.length
            && self.length <= self.expected_length
            && self.expected_length <= model.context
            && is_sane(self.pace_ms)
            && (1.0..=(1 + crate::MOST_DRAFTS) as f32).contains(&self.tokens_per_trip)
            && is_sane(self.max_queue_ms)
    }
}

impl Load {
    /// The load of a peer that serves nobody.
    pub fn idle(cost: Cost, cache_positions: u32) -> Load {
        Load { cost, free_positions: cache_positions, spare_positions: cache_positions, ..Load::default() }
    }

    /// Whether one cold copy of `span`, with so many positions, would by itself make a risky pause.
    pub(crate) fn must_be_warm(&self, span: Span, length: u32) -> bool {
        self.cost.rows_ms(span, 0, length) > to_ms(RISKY_PAUSE)
    }

    /// The share of the KV cache within which such a copy begins to compute.
    pub(crate) fn warm_share(&self, span: Span, length: u32) -> f32 {
        if self.must_be_warm(span, length) { LONG_STANDBYS_FILL } else { STANDBYS_FILL }
    }

    /// Whether one more would find room to compute, in a KV cache of that `capacity`.
    pub(crate) fn has_room_for_standby(&self, span: Span, length: u32, capacity: u32) -> bool {
        self.cache_share + length as f32 / capacity as f32 <= self.warm_share(span, length)
    }

    pub(crate) fn is_uplink_full(&self) -> bool {
        self.uplink_share - self.uplink_repaying_share >= FULL_UPLINK
    }

    pub(crate) fn is_valid(&self) -> bool {
        let Cost { step_ms, position_ms, context_ms } = self.cost;
        [
            step_ms,
            position_ms,
            context_ms,
            self.steps_per_s,
            self.token_ms,
            self.compute_queue_ms,
            self.uplink_queue_ms,
            self.uplink_owed_ms,
        ]
        .into_iter()
        .all(is_sane)
            && [
                self.cache_share,
                self.rows_share,
                self.bulk_share,
                self.uplink_share,
                self.uplink_repaying_share,
                self.uplink_steady_share,
                self.draft_share,
            ]
            .iter()
            .all(|it| (0.0..=1.0).contains(it))
    }
}
