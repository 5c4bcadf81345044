//! The choices between rival designs, kept so that each can be measured against the others.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

/// Which designs a node follows. The defaults are the measured winners; `journal/` has the figures.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Strategy {
    /// How a step travels.
    pub path: Path,
    /// How a lost hop's caches are made again.
    pub recovery: Recovery,
    /// Peers compute the steps of many sessions together.
    pub batching: bool,
    /// Prompts and replays go in small chunks, behind steps.
    pub chunking: bool,
    /// Routes are priced by distance.
    pub route_by_distance: bool,
    /// Routes are priced by load.
    pub route_by_load: bool,
    /// Peers choose blocks so that their neighbourhood has whole chains.
    pub place_by_region: bool,
    /// Sessions move off slow peers and out of poor chains.
    pub moves: bool,
    /// A late hop is raced by its replacement before it is given up.
    pub races: bool,
    /// A [`Shard`](crate::Shard) with more peers splits. The halves must have whole chains in each part of the world.
    pub shard_size: u32,
    /// Adverts spread by gossip as well as through the DHT. Without it, a node learns of others from the DHT alone.
    pub gossip: bool,
}

/// How a step gets from one hop to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Path {
    /// Through the client, every time.
    Client,
    /// From peer to peer. The client gets late copies, and feeds each token to the first.
    Relay,
    /// As relay, and the last peer samples and feeds the first.
    Ring,
}

/// Where a replacement gets the inputs that it has missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Recovery {
    /// From the client.
    Cold,
    /// From the client and the peer upstream at once.
    Striped,
    /// As striped, but a long session's inputs trickle to a standby's memory ahead of time.
    Staged,
    /// As staged, and a standby computes ahead as much as keeps a whole herd's takeover short.
    Primed,
    /// As staged, and the standby computes along.
    Twin,
}

impl Default for Strategy {
    fn default() -> Strategy {
        Strategy {
            path: Path::Ring,
            recovery: Recovery::Primed,
            batching: true,
            chunking: true,
            route_by_distance: true,
            route_by_load: true,
            place_by_region: true,
            moves: true,
            races: true,
            shard_size: 1024,
            gossip: true,
        }
    }
}

impl Strategy {
    /// Any mix of designs, and mostly the usual ones: for the fuzzer.
    pub fn random(rng: &mut impl Rng) -> Strategy {
        use Recovery::*;
        Strategy {
            path: *[Path::Client, Path::Relay, Path::Ring, Path::Ring].choose(rng).expect("not empty"),
            recovery: *[Cold, Striped, Staged, Primed, Twin].choose(rng).expect("not empty"),
            batching: rng.random_bool(0.9),
            chunking: rng.random_bool(0.9),
            route_by_distance: rng.random_bool(0.9),
            route_by_load: rng.random_bool(0.9),
            place_by_region: rng.random_bool(0.9),
            moves: rng.random_bool(0.9),
            races: rng.random_bool(0.9),
            ..Strategy::default()
        }
    }
}
