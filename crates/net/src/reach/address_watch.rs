//! Noticing that a reachable peer's address has changed, as after a new DHCP lease or a router's reconnection.
//!
//! There are two signs: the addresses of the machine change, or a connection breaks and nobody calls. Either makes the
//! peer repeat the probe that it ran at its start, which shows where others can dial it now.

use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::probe::{ask, is_own};
use crate::{JoinAddress, NodeOptions};

/// After a connection has broken, a call within this time shows that the address still works.
const CALL_WAIT: Duration = Duration::from_secs(2);
/// Connections break all the time in a large swarm, so they cause a probe at most this often.
const PROBE_PERIOD: Duration = Duration::from_secs(30);
/// How many of the nodes that it joined by, and how many recent acquaintances, are asked at once.
const ASKED: usize = 3;

pub struct AddressWatch {
    options: NodeOptions,
    /// Where the peer listens.
    bound: SocketAddr,
    /// Where others have been told to dial it.
    announced: SocketAddr,
    doubt: Option<Doubt>,
    rested: Instant,
    /// The rest after the next probe. A new address often comes a moment before its route, so after a change of
    /// interfaces the rest starts short, and doubles up to [`PROBE_PERIOD`].
    rest: Duration,
    probes: FuturesUnordered<BoxFuture<'static, Option<SocketAddr>>>,
}

/// Why the announced address is in doubt.
#[derive(Clone, Copy)]
enum Doubt {
    InterfacesChanged,
    /// Unless somebody calls, it is checked then.
    ConnectionBroke(Instant),
}

impl AddressWatch {
    pub fn new(options: NodeOptions, bound: SocketAddr, announced: SocketAddr) -> AddressWatch {
        AddressWatch {
            options,
            bound,
            announced,
            doubt: None,
            rested: Instant::now(),
            rest: PROBE_PERIOD,
            probes: FuturesUnordered::new(),
        }
    }

    pub fn on_interfaces_changed(&mut self) {
        // Probes that are under way may have left by an interface that is gone.
        self.probes.clear();
        (self.doubt, self.rest) = (Some(Doubt::InterfacesChanged), CALL_WAIT);
    }

    pub fn on_connection_broke(&mut self) {
        self.doubt.get_or_insert_with(|| Doubt::ConnectionBroke(self.rested.max(Instant::now() + CALL_WAIT)));
    }

    pub fn on_called(&mut self) {
        self.doubt.take_if(|doubt| matches!(doubt, Doubt::ConnectionBroke(_)));
    }

    /// Yields the old address and the new one when they differ. It must be polled at least every second or so.
    pub fn poll<'a>(
        &mut self,
        cx: &mut Context<'_>,
        acquaintances: impl Iterator<Item = &'a JoinAddress>,
    ) -> Poll<(SocketAddr, SocketAddr)> {
        let is_due = |doubt: &mut Doubt| !matches!(*doubt, Doubt::ConnectionBroke(at) if Instant::now() < at);
        if self.probes.is_empty() && self.doubt.take_if(is_due).is_some() {
            self.rested = Instant::now() + self.rest;
            self.rest = (2 * self.rest).min(PROBE_PERIOD);
            self.start_probes(acquaintances);
        }
        while !self.probes.is_empty() {
            let Poll::Ready(Some(verdict)) = self.probes.poll_next_unpin(cx) else { break };
            match verdict {
                Some(socket) => {
                    self.probes.clear();
                    if socket != self.announced {
                        return Poll::Ready((std::mem::replace(&mut self.announced, socket), socket));
                    }
                }
                None if self.probes.is_empty() => self.on_connection_broke(),
                None => {}
            }
        }
        Poll::Pending
    }

    fn start_probes<'a>(&mut self, acquaintances: impl Iterator<Item = &'a JoinAddress>) {
        let named = self.options.named().take(ASKED).map(|node| (node.clone(), true));
        let is_stranger = |node: &&JoinAddress| self.options.named().all(|named| named.0.id != node.0.id);
        let strangers = acquaintances.filter(is_stranger).take(ASKED).map(|node| (node.clone(), false));
        for (node, is_trusted) in named.chain(strangers) {
            let (options, bound, asked) = (self.options.clone(), self.bound, [node]);
            let probe = async move {
                // A stranger could name any address, so it is believed only about one that this machine has.
                let is_believed =
                    |at: &SocketAddr| at.port() == bound.port() && (is_trusted || is_own(at.ip(), &asked));
                ask(&options, &asked, bound).await.filter(is_believed)
            };
            self.probes.push(probe.boxed());
        }
    }
}
