//! Taking stock of what the nodes keep in memory.

use relay_protocol::{Advert, Footprint};

use super::Simulation;
use super::process::{Process, Software};
use crate::history::{Kept, Ms, Stock};

const EVERY_S: f64 = 2.0;

impl Simulation {
    /// Adds a line if one is due.
    pub(super) fn take_stock(&mut self) {
        let Some(seconds) = self.seconds().filter(|&now| now >= self.stocks.len() as f64 * EVERY_S) else {
            return;
        };
        let processes = self.shards.iter().flat_map(|shard| shard.processes.iter().flatten());
        let (mut peers, mut clients, mut cached) = (Vec::new(), Vec::new(), Vec::new());
        for process in processes {
            match process.software {
                Software::Client(..) => clients.push(process.footprint()),
                Software::Peer(ref peer) if !peer.advert().span.is_empty() => {
                    peers.push(process.footprint());
                    cached.push(process.processor.hardware.cached_positions());
                }
                Software::Peer(_) | Software::Rogue(_) => {}
            }
        }
        self.stocks.push(Stock {
            ms: (seconds * 1e3) as Ms,
            peer_cache_positions: Kept::of(cached),
            peer_activations: Kept::of(peers.iter().map(|it| it.activations)),
            peer_table_bytes: Kept::of(peers.iter().map(|it| it.table_bytes)),
            client_activations: Kept::of(clients.iter().map(|it| it.activations)),
            client_table_bytes: Kept::of(clients.iter().map(|it| it.table_bytes)),
            copies: self.count_copies(),
        });
    }
}

impl Process {
    fn footprint(&self) -> Footprint {
        let shelved = Footprint::of::<Advert>(self.dht.stores.values().map(|store| store.adverts()).sum());
        match &self.software {
            Software::Peer(peer) => peer.footprint() + shelved,
            Software::Client(client, _) => client.footprint() + shelved,
            Software::Rogue(_) => Footprint::default(),
        }
    }
}
