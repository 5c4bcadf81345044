//! Who is in the swarm and how to join it, for the dashboard. Peers' names and contributions are not gossiped, so the
//! gateway asks each peer, while somebody is looking.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use relay_net::{About, Client, Credit, NodeOptions, SwarmKey};
use relay_protocol::{Advert, NodeId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

/// A peer is not asked again sooner, however many people are looking.
const FRESH_FOR: Duration = Duration::from_secs(3);
/// Each question costs a connection. With this many at once, a larger swarm takes longer to go round, and costs no more.
const ASKED_AT_ONCE: usize = 16;

/// Members' use is of so many days, and is counted again no sooner than this.
const CREDIT: (u16, Duration) = (7, Duration::from_secs(10));

pub struct Directory {
    credit: tokio::sync::Mutex<Option<(Instant, Credit)>>,
    key: Option<SwarmKey>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    answers: FxHashMap<NodeId, About>,
    last_asked: FxHashMap<NodeId, Instant>,
    unanswered: usize,
}

impl Directory {
    pub fn new(key: Option<SwarmKey>) -> Directory {
        Directory { key, state: Arc::default(), credit: Default::default() }
    }

    pub fn has_members(&self) -> bool {
        self.key.and_then(SwarmKey::members).is_some()
    }

    /// What each member has given and used. Visitors who ask at once share one round of questions.
    pub async fn credit(&self, client: &Client) -> Credit {
        let Some(members) = self.key.and_then(SwarmKey::members) else { return Credit::default() };
        let mut latest = self.credit.lock().await;
        let (_, credit) = match latest.take().filter(|(at, _)| at.elapsed() < CREDIT.1) {
            Some(fresh) => latest.insert(fresh),
            None => {
                let credit = members.credit(&client.list_swarm().await.adverts, CREDIT.0).await;
                latest.insert((Instant::now(), credit))
            }
        };
        credit.clone()
    }

    /// What is known of `peers` now. It forgets all others, and asks those that were asked longest ago.
    pub fn look_up(&self, peers: &[Arc<Advert>]) -> FxHashMap<NodeId, About> {
        let (mut state, listed) =
            (lock(&self.state), FxHashSet::from_iter(peers.iter().map(|it| it.contact.id)));
        state.answers.retain(|id, _| listed.contains(id));
        state.last_asked.retain(|id, _| listed.contains(id));

        let mut due: Vec<_> =
            peers.iter().map(|peer| (state.last_asked.get(&peer.contact.id).copied(), peer)).collect();
        due.retain(|(asked, _)| asked.is_none_or(|asked| asked.elapsed() >= FRESH_FOR));
        due.sort_by_key(|&(asked, _)| asked);
        for (_, peer) in due.into_iter().take(ASKED_AT_ONCE - state.unanswered) {
            state.last_asked.insert(peer.contact.id, Instant::now());
            state.unanswered += 1;
            let (contact, key, state) = (peer.contact.clone(), self.key, self.state.clone());
            tokio::spawn(async move {
                let answer = About::ask(&contact, key).await;
                let mut state = lock(&state);
                state.unanswered -= 1;
                state.answers.extend(answer.map(|about| (contact.id, about)));
            });
        }
        state.answers.clone()
    }
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("nothing panics with the lock")
}

/// What a visitor needs for joining the swarm: a node that this gateway joined by.
#[derive(Serialize)]
pub struct Invitation {
    address: Option<String>,
    /// Only this machine can reach that address.
    is_local: bool,
    needs_key: bool,
}

impl Invitation {
    pub fn of(node: &NodeOptions) -> Invitation {
        let socket = node.way_in().and_then(|join| join.0.address.0.parse::<SocketAddr>().ok());
        Invitation {
            address: node.way_in().map(ToString::to_string),
            is_local: socket.is_some_and(|socket| socket.ip().is_loopback()),
            needs_key: node.key.is_some(),
        }
    }
}

#[cfg(test)]
mod tests {
    use relay_model::{Model, ModelSpec};
    use relay_net::{Identity, JoinAddress};

    use super::*;

    #[test]
    fn visitors_are_sent_to_a_named_node_and_not_to_a_remembered_stranger() {
        let [stranger, named] =
            [1, 2].map(|port| JoinAddress::new(Identity::random().id(), ([192, 0, 2, 1], port).into()));
        let (model, remembered) = (Model::open(&ModelSpec::Seeded(2)).unwrap(), vec![stranger.0.id]);
        let node =
            NodeOptions { remembered, ..NodeOptions::new(model.into(), vec![stranger, named.clone()]) };
        assert_eq!(Invitation::of(&node).address, Some(named.to_string()));
    }
}
