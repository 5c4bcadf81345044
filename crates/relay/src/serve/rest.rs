//! When a peer does not serve: after `relay pause`, and outside its `--hours`.
//!
//! It leaves as at Ctrl-C, and then starts again in place and waits. Only that gives back all of its memory, and of its GPU's.

use std::ffi::OsString;
use std::fs::File;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::time::Duration;
use std::{env, io};

use relay_net::{Identity, JoinAddress, PeerOptions};
use serde::{Deserialize, Serialize};

use super::REVIEW_EVERY;
use super::hours::Hours;
use crate::output::{Event, Output};
use crate::pause::Switch;

/// It has a secret, which only a process's owner can read there.
const VARIABLE: &str = "RELAY_COMEBACK";
/// How soon a peer that finds nobody after a rest tries again.
pub const RETRY_AFTER: Duration = Duration::from_secs(10);

/// The default never rests.
#[derive(Default)]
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

    pub async fn wait(&self, output: Output) -> io::Result<()> {
        let mut told = String::new();
        while let Some(reason) = self.reason() {
            if reason != told {
                output.event(&Event::Paused)?;
                output.note(&reason);
                told = reason;
            }
            tokio::time::sleep(REVIEW_EVERY).await;
        }
        Ok(())
    }

    /// Has `relay pause` wait until this process has ended or started again. A folder that cannot be written goes without.
    pub fn hold(&self) {
        std::mem::forget(Vec::<File>::from_iter(
            self.switches.iter().filter_map(|switch| switch.hold().ok()),
        ));
    }
}

/// What a peer that has no folder takes into its next start, so that the address which it printed stays true, and a founder finds
/// its swarm again.
#[derive(Serialize, Deserialize)]
pub struct Comeback {
    secret: [u8; 32],
    port: u16,
    peers: Vec<String>,
}

impl Comeback {
    pub fn is_inherited() -> bool {
        env::var_os(VARIABLE).is_some()
    }

    /// That of the start before, or a new one.
    pub fn inherit() -> Comeback {
        let inherited = env::var(VARIABLE).ok().and_then(|json| serde_json::from_str(&json).ok());
        inherited.unwrap_or_else(|| Comeback { secret: rand::random(), port: 0, peers: Vec::new() })
    }

    pub fn restore(&self, options: &mut PeerOptions) {
        let last = SocketAddr::new(options.listen.ip(), self.port);
        if options.listen.port() == 0 && self.port != 0 && TcpListener::bind(last).is_ok() {
            options.listen = last;
        }
        let node = &mut options.node;
        node.identity = Identity::from_secret(self.secret);
        if node.join.is_empty() && !self.peers.is_empty() {
            node.join = self.peers.iter().filter_map(|peer| peer.parse().ok()).collect();
            (node.remembered, node.has_founded) = (node.join.iter().map(|peer| peer.0.id).collect(), true);
        }
    }

    pub fn note(&mut self, own: &JoinAddress, peers: &[JoinAddress]) {
        self.port = own.0.address.0.parse().map_or(0, |socket: SocketAddr| socket.port());
        self.peers = peers.iter().take(crate::swarm::MOST_CALLED).map(JoinAddress::to_string).collect();
    }

    pub fn variable(&self) -> (&'static str, OsString) {
        (VARIABLE, serde_json::to_string(self).expect("it is plain data").into())
    }
}
