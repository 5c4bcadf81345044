//! When a peer does not serve: after `relay pause`, and outside its `--hours`.
//!
//! It leaves as at Ctrl-C, and then starts again in place and waits. Only that gives back all of its memory, and of its GPU's.
//! What the first start made of the command goes along, as a [`Comeback`](crate::comeback::Comeback).

use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, thread};

use relay_net::{Identity, JoinAddress};

use super::REVIEW_EVERY;
use super::hours::Hours;
use crate::comeback::{self, comeback};
use crate::failure::{self, is_final, is_unreachable};
use crate::output::{Event, Output};
use crate::pause::Switch;
use crate::system;

/// How soon a peer that cannot start after a rest tries again, and how late if its try took long.
const RETRY_AFTER: Duration = Duration::from_secs(10);
const LONGEST_DELAY: Duration = Duration::from_secs(600);

/// The default never rests.
#[derive(Clone, Default)]
pub struct Rest {
    switches: Vec<Switch>,
    hours: Vec<Hours>,
}

impl Rest {
    pub fn new(data: Option<&Path>, hours: &[Hours]) -> Rest {
        Rest { switches: Switch::of_peer(data), hours: hours.into() }
    }

    /// Why the peer is to rest now, if it is.
    pub fn reason(&self) -> Option<String> {
        if let Some(switch) = self.switches.iter().find(|switch| switch.is_paused()) {
            return Some(format!("paused until `{}`", switch.resuming_command()));
        }
        let is_off = !self.hours.is_empty() && !self.hours.iter().any(|hours| hours.are_now());
        let hours = || Vec::from_iter(self.hours.iter().map(Hours::to_string)).join(" and ");
        is_off.then(|| format!("paused, since it serves only {}", hours()))
    }

    /// Runs `serve` once the peer is not to rest. If that ends for a rest, or fails after one, the process starts again.
    pub async fn around(
        &self,
        serve: impl AsyncFnOnce(Start) -> anyhow::Result<End>,
        output: Output,
    ) -> anyhow::Result<()> {
        let has_rested = self.wait(output).await? || comeback::is_inherited();
        let began = Instant::now();
        match serve(self.watch_start(output)).await {
            Ok(End::Stopped) => return Ok(()),
            Ok(End::Rests) => {}
            // Nobody is there to start it again.
            Err(error) => {
                let is_returning = comeback().is_returning;
                comeback().delay = match is_unreachable(&error) {
                    true if has_rested => RETRY_AFTER,
                    // It may have read a whole model in vain.
                    false if is_returning && !is_final(&error) => {
                        RETRY_AFTER.max(4 * began.elapsed()).min(LONGEST_DELAY)
                    }
                    _ => return Err(error),
                };
                output.warn(format_args!("{error:#}; trying again"));
            }
        }
        Err(comeback::start_again())
    }

    /// Says whether it had a reason to. From then on `relay pause` waits until this process has ended or started again.
    async fn wait(&self, output: Output) -> io::Result<bool> {
        let (due, mut told) = (Instant::now() + std::mem::take(&mut comeback().delay), String::new());
        loop {
            match self.reason() {
                Some(reason) if reason != told => {
                    output.event(&Event::Paused)?;
                    output.note(&reason);
                    told = reason;
                }
                None if Instant::now() >= due => {
                    // A folder that cannot be written goes without.
                    let locks = Vec::from_iter(self.switches.iter().filter_map(|switch| switch.hold().ok()));
                    // A pause may have come just before the locks, and found none.
                    if self.reason().is_none() {
                        std::mem::forget(locks);
                        return Ok(!told.is_empty());
                    }
                }
                _ => tokio::time::sleep(REVIEW_EVERY).await,
            }
        }
    }

    /// A start may take hours, and keeps its own thread busy. It has no sessions yet, so another thread simply cuts it short.
    fn watch_start(&self, output: Output) -> Start {
        let (rest, (sender, start)) = (self.clone(), mpsc::channel());
        thread::spawn(move || {
            while start.recv_timeout(REVIEW_EVERY) == Err(RecvTimeoutError::Timeout) {
                if rest.reason().is_some() {
                    system::exit(failure::report(&comeback::start_again(), output));
                }
            }
        });
        Start { _keeps_it_watched: sender }
    }
}

/// Until it is dropped, a rest begins with no handover.
pub struct Start {
    _keeps_it_watched: mpsc::Sender<()>,
}

/// Why a peer has left its swarm.
pub enum End {
    Stopped,
    Rests,
}

/// For a peer that has no folder. It lasts through its rests.
pub fn identity() -> Identity {
    Identity::from_secret(*comeback().secret.get_or_insert_with(rand::random))
}

/// Those that the peer knew before its rest.
pub fn peers() -> Vec<JoinAddress> {
    comeback().peers.iter().filter_map(|peer| peer.parse().ok()).collect()
}

/// `wanted`, on the `last` port if it leaves the port open and that one is free.
pub fn as_before(wanted: SocketAddr, last: u16) -> SocketAddr {
    let before = SocketAddr::new(wanted.ip(), last);
    if wanted.port() == 0 && last != 0 && TcpListener::bind(before).is_ok() { before } else { wanted }
}

/// A peer that has listened at `own` is about to rest.
pub fn note(own: &JoinAddress, peers: &[JoinAddress]) {
    let mut comeback = comeback();
    comeback.is_returning = true;
    comeback.port = own.0.address.0.parse().map_or(0, |socket: SocketAddr| socket.port());
    comeback.peers = peers.iter().take(crate::swarm::MOST_CALLED).map(JoinAddress::to_string).collect();
}
