//! Keeps a picture of the swarm: a fresh one while somebody is looking, and a cheap one otherwise.

use std::sync::Arc;
use std::time::{Duration, Instant};

use relay_net::Client;
use relay_protocol::{Advert, Listing, PeerState};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::turns::Capacity;

/// The rest between two surveys. It grows with their size, so that watching costs a large swarm no more.
const LEAST_REST: Duration = Duration::from_millis(500);
const REST_A_PEER: Duration = Duration::from_millis(5);
/// For a full shard. The client itself spaces out its reading of the other shards.
const LONGEST_REST: Duration = Duration::from_secs(5);
/// The further rest while nobody looks.
const UNWATCHED_REST: Duration = Duration::from_secs(30);
/// A survey is current for its rest, and for this much longer, in which the next one is usually done.
const CURRENT_BEYOND_REST: Duration = Duration::from_secs(1);

pub struct Surveyor {
    latest: watch::Receiver<Survey>,
    looked: Arc<Notify>,
}

struct Survey {
    listing: Listing,
    capacity: Capacity,
    ended: Instant,
}

impl Survey {
    async fn take(client: &Client) -> Survey {
        let listing = client.list_swarm().await;
        Survey {
            capacity: Capacity::of(&listing.adverts, client.model().info().blocks),
            listing,
            ended: Instant::now(),
        }
    }

    fn rest(&self) -> Duration {
        LONGEST_REST.min(LEAST_REST + REST_A_PEER * self.listing.adverts.len() as u32)
    }
}

impl Surveyor {
    /// Returns after the first survey.
    pub async fn start(client: Client) -> Surveyor {
        let (latest, receiver) = watch::channel(Survey::take(&client).await);
        let surveyor = Surveyor { latest: receiver, looked: Arc::default() };
        let looked = surveyor.looked.clone();
        tokio::spawn(async move {
            while !latest.is_closed() {
                let rest = latest.borrow().rest();
                sleep(rest).await;
                let _ = timeout(UNWATCHED_REST, looked.notified()).await;
                latest.send_replace(Survey::take(&client).await);
            }
        });
        surveyor
    }

    /// The peers that hold or load blocks, in order of those, as last seen.
    pub fn peers(&self) -> Vec<Arc<Advert>> {
        self.looked.notify_one();
        let mut adverts = self.latest.borrow().listing.adverts.clone();
        adverts.retain(|advert| !advert.span.is_empty());
        adverts.sort_by_key(|advert| (advert.span, advert.contact.id));
        adverts
    }

    /// The same for a caller that looks only once. If nobody has looked lately, it waits for a new survey.
    pub async fn current_peers(&self) -> Vec<Arc<Advert>> {
        self.looked.notify_one();
        let (asked, mut latest) = (Instant::now(), self.latest.clone());
        let _ = latest.wait_for(|survey| asked < survey.ended + survey.rest() + CURRENT_BEYOND_REST).await;
        self.peers()
    }

    /// The most positions that some holder of each block can cache, as last seen. A session that `is_verified` needs a second one too,
    /// where there is any. `None` if some block has no holder.
    pub fn most_positions(&self, blocks: u16, is_verified: bool) -> Option<u32> {
        let latest = self.latest.borrow();
        let of_block = |block| {
            let holders = latest.listing.adverts.iter().filter(|it| it.span.contains(block));
            let mut caches = Vec::from_iter(holders.map(|it| it.cache_positions));
            caches.sort_unstable();
            caches.into_iter().rev().take(1 + usize::from(is_verified)).min()
        };
        (0..blocks).map(of_block).min().flatten()
    }

    /// Whether some shard did not answer the last survey.
    pub fn is_partial(&self) -> bool {
        self.latest.borrow().listing.is_partial
    }

    /// As last seen.
    pub fn capacity(&self, counts_as_looking: bool) -> Capacity {
        if counts_as_looking {
            self.looked.notify_one();
        }
        self.latest.borrow().capacity
    }
}

/// How many of `peers` serve each block.
pub fn holders(peers: &[Arc<Advert>], blocks: u16) -> Vec<usize> {
    let serving = peers.iter().filter(|advert| advert.state == PeerState::Serving);
    (0..blocks).map(|block| serving.clone().filter(|advert| advert.span.contains(block)).count()).collect()
}
