//! Keeps a picture of the swarm: a fresh one while somebody is looking, and a cheap one otherwise.

use std::sync::Arc;
use std::time::Duration;

use relay_net::Client;
use relay_protocol::{Advert, PeerState};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

/// The rest between two surveys. It grows with their size, so that watching costs a large swarm no more.
const LEAST_REST: Duration = Duration::from_millis(500);
const REST_A_PEER: Duration = Duration::from_millis(5);
/// The further rest while nobody looks.
const UNWATCHED_REST: Duration = Duration::from_secs(30);

pub struct Surveyor {
    adverts: watch::Receiver<Vec<Arc<Advert>>>,
    looked: Arc<Notify>,
}

impl Surveyor {
    /// Returns after the first survey.
    pub async fn start(client: Client) -> Surveyor {
        let (latest, adverts) = watch::channel(client.survey().await);
        let surveyor = Surveyor { adverts, looked: Arc::default() };
        let looked = surveyor.looked.clone();
        tokio::spawn(async move {
            while !latest.is_closed() {
                let peers = latest.borrow().len() as u32;
                sleep(LEAST_REST + REST_A_PEER * peers).await;
                let _ = timeout(UNWATCHED_REST, looked.notified()).await;
                latest.send_replace(client.survey().await);
            }
        });
        surveyor
    }

    /// The peers that hold or load blocks, in order of those, as last seen.
    pub fn peers(&self) -> Vec<Arc<Advert>> {
        self.looked.notify_one();
        let mut adverts = self.adverts.borrow().clone();
        adverts.retain(|advert| !advert.span.is_empty());
        adverts.sort_by_key(|advert| (advert.span, advert.contact.id));
        adverts
    }
}

/// How many of `peers` serve each block.
pub fn holders(peers: &[Arc<Advert>], blocks: u16) -> Vec<usize> {
    let serving = peers.iter().filter(|advert| advert.state == PeerState::Serving);
    (0..blocks).map(|block| serving.clone().filter(|advert| advert.span.contains(block)).count()).collect()
}
