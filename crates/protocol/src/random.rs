//! A random stream for each mechanism, so that one which draws more, or is switched off, changes no other's draws.

use rand::SeedableRng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Rng;

/// What a node draws for. Placement and the path prober are machines of their own, each with its own stream.
///
/// A stream depends on its mechanism's place here, so a new one goes last.
#[derive(Clone, Copy)]
pub(crate) enum Mechanism {
    // Of membership.
    Gossip,
    SyncFilters,
    SyncAnswers,
    Probes,
    Coordinates,
    Dht,
    Shards,
    Crowds,
    Neighbours,
    Searches,
    // Of a client's sessions.
    Sessions,
    Prices,
    Polls,
    Reviews,
    Retries,
    Taps,
    Partitions,
    Exams,
}

/// The streams of one part of a node. Each is begun when it is first drawn from.
pub(crate) struct Streams {
    seed: u64,
    begun: Vec<(u8, Rng)>,
}

impl Streams {
    pub fn new(seed: u64) -> Streams {
        Streams { seed, begun: Vec::new() }
    }

    pub fn of(&mut self, mechanism: Mechanism) -> &mut Rng {
        let number = mechanism as u8;
        let index = self.begun.iter().position(|it| it.0 == number).unwrap_or_else(|| {
            self.begun.push((number, Rng::seed_from_u64(xxh3_64_with_seed(&[number], self.seed))));
            self.begun.len() - 1
        });
        &mut self.begun[index].1
    }
}
