//! Looks at the swarm on a user's behalf: what it lacks, and what its peers are called.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::future::join_all;
use relay_net::{About, Client, Gap, Identity, NetError, NodeOptions, SwarmKey};
use relay_protocol::{Features, NodeId};
use tokio::time::{sleep, timeout};

use crate::output::{Event, Output, short_name};

/// The rest between two surveys. It grows with the swarm, since all its members are looking.
const LEAST_REST: Duration = Duration::from_secs(2);
const REST_A_PEER: Duration = Duration::from_millis(250);
/// A name is not worth keeping an answer waiting for longer. One that comes later is used from then on.
const NAMING_DELAY: Duration = Duration::from_millis(500);
/// When more are known, all are forgotten.
const MOST_NAMES: usize = 4096;

/// Has a client of its own, since a client's new sessions wait for its survey.
#[derive(Clone)]
pub struct Watch {
    client: Client,
    key: Option<SwarmKey>,
    names: Names,
}

/// What peers are called. A peer is listed from when it is asked.
#[derive(Clone, Default)]
pub struct Names(Arc<Mutex<HashMap<NodeId, Option<String>>>>);

impl Watch {
    pub fn start(node: &NodeOptions) -> Result<Watch, NetError> {
        let client =
            Client::start(NodeOptions { identity: Identity::random(), fetches: None, ..node.clone() })?;
        Ok(Watch { client, key: node.key, names: Names::default() })
    }

    pub fn names(&self) -> &Names {
        &self.names
    }

    /// Asks those of `peers` for their names that have not been asked.
    pub async fn learn_names(&self, peers: impl Iterator<Item = NodeId>) {
        let (unknown, watch) = (self.names.list(peers), self.clone());
        if unknown.is_empty() {
            return;
        }
        let asking = tokio::spawn(async move {
            let adverts = watch.client.survey().await;
            let asked = adverts.iter().filter(|it| unknown.contains(&it.contact.id)).map(async |advert| {
                let name = About::ask(&advert.contact, watch.key).await.ok().and_then(|about| about.name);
                watch.names.lock().insert(advert.contact.id, name);
            });
            join_all(Vec::from_iter(asked)).await;
        });
        let _ = timeout(NAMING_DELAY, asking).await;
    }

    /// What the swarm lacks now.
    pub async fn gap(&self) -> Option<Gap> {
        Gap::of(self.client.model(), &self.client.survey().await)
    }

    /// Says what is missing whenever that changes, and once if this build has fallen behind. It ends only if the output is closed.
    pub async fn tell_gaps(&self, output: Output) -> io::Result<()> {
        let (model, mut told, mut peers) = (self.client.model(), None, 0);
        let mut is_outdated = false;
        loop {
            sleep(LEAST_REST + REST_A_PEER * peers).await;
            let adverts = self.client.survey().await;
            let gap = Gap::of(model, &adverts);
            peers = adverts.len() as u32;
            let later = adverts.iter().filter(|advert| !Features::ALL.covers(advert.features)).count();
            if 2 * later > adverts.len() && !std::mem::replace(&mut is_outdated, true) {
                output.warn("most peers run a later release; this one goes on, but without its new features, so upgrade it");
                output.event(&Event::Outdated)?;
            }
            match gap {
                _ if told.replace(gap) == Some(gap) => {}
                Some(gap) => tell(gap, output)?,
                None => {
                    output.event(&Event::Complete)?;
                    output.note(format_args!(
                        "all {} blocks are held: the swarm can answer",
                        model.info().blocks
                    ));
                }
            }
        }
    }
}

pub fn tell(gap: Gap, output: Output) -> io::Result<()> {
    output.note(gap);
    output.event(&Event::Missing(gap))
}

impl Names {
    /// What its owner calls `peer`, or else the end of its id.
    pub fn of(&self, peer: NodeId) -> String {
        self.lock().get(&peer).cloned().flatten().unwrap_or_else(|| short_name(peer))
    }

    /// Lists `peers`, and returns those that are new.
    fn list(&self, peers: impl Iterator<Item = NodeId>) -> Vec<NodeId> {
        let mut names = self.lock();
        if names.len() > MOST_NAMES {
            names.clear();
        }
        let new = Vec::from_iter(peers.filter(|peer| !names.contains_key(peer)));
        names.extend(new.iter().map(|&peer| (peer, None)));
        new
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<NodeId, Option<String>>> {
        self.0.lock().expect("nothing panics with the lock")
    }
}
