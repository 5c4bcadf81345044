//! What a running peer tells of itself.

use std::sync::Arc;

use relay_protocol::{Advert, Computed, Contact, Input, Job};
use tokio::sync::{mpsc, oneshot};

use crate::{About, JoinAddress, Ledger};

/// Asks a [`Peer`](crate::Peer) how it is doing, from any task.
#[derive(Clone)]
pub struct Monitor(pub(crate) mpsc::Sender<oneshot::Sender<Report>>, pub(crate) Ledger);

impl Monitor {
    /// `None` once the peer has stopped.
    pub async fn report(&self) -> Option<Report> {
        let (answer, report) = oneshot::channel();
        self.0.send(answer).await.ok()?;
        let report = report.await.ok()?;
        Some(Report { about: report.about.saved_in(&self.1).await, ..report })
    }
}

/// A peer at one moment.
pub struct Report {
    /// What it tells the swarm.
    pub advert: Arc<Advert>,
    /// Where another process has advertised itself with its key, if any has.
    pub twin: Option<Contact>,
    /// What it tells whoever asks.
    pub about: About,
    /// What it has done.
    pub tally: Tally,
    /// Of weights, to other nodes.
    pub given_bytes: u64,
    /// The peers that it last connected with, the latest first.
    pub acquaintances: Vec<JoinAddress>,
}

/// What a node has done since it started.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    /// Batches computed for sessions. The peer's self-tests do not count.
    pub batches: u64,
    /// Positions computed, once for each block that they passed.
    pub block_positions: u64,
    /// Messages sent.
    pub messages_sent: u64,
    /// Messages received.
    pub messages_received: u64,
    /// Dials that failed, and connections that broke.
    pub connections_lost: u64,
}

pub(crate) fn block_positions(job: &Job) -> u64 {
    u64::from(job.positions) * u64::from(job.pass.len())
}

impl Tally {
    pub(crate) fn count(&mut self, input: &Input) {
        match input {
            Input::Message { .. } => self.messages_received += 1,
            Input::Lost(_) => self.connections_lost += 1,
            Input::Computed(Computed::Batch(jobs)) if jobs.iter().any(|job| job.slot.is_replica()) => {
                self.batches += 1;
                self.block_positions += jobs.iter().map(block_positions).sum::<u64>();
            }
            _ => {}
        }
    }
}
