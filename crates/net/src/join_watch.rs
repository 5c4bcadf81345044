//! Noticing that a place which the user said to join by now leads to another node, or to another address.
//!
//! `HOST:PORT` stands for whoever answers there, and a host's name for whatever address it has. A node dials by key and
//! address, so whenever such a dial fails, the place is looked up and greeted again, as it was at the start.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use relay_model::Model;
use relay_protocol::NodeId;
use tokio::time::{Instant, sleep_until};

use crate::{JoinAddress, JoinTarget, NodeOptions, SwarmKey, find_swarm};

/// The least time between two greetings of one place.
const REST: Duration = Duration::from_secs(3);

pub struct JoinWatch {
    own: NodeId,
    model: Arc<Model>,
    key: Option<SwarmKey>,
    places: Vec<Place>,
}

struct Place {
    target: JoinTarget,
    /// Who has answered the latest greeting that was answered.
    answered: Option<JoinAddress>,
    rested: Instant,
    greeting: Option<BoxFuture<'static, Option<JoinAddress>>>,
}

impl JoinWatch {
    pub fn new(options: &NodeOptions) -> JoinWatch {
        let targets = options.targets.iter().filter(|target| !target.is_fixed()).cloned();
        let place = |target| Place { target, answered: None, rested: Instant::now(), greeting: None };
        let places = targets.map(place).collect();
        JoinWatch { own: options.identity.id(), model: options.model.clone(), key: options.key, places }
    }

    /// `node`, which is one of those that it joins by, could not be dialed.
    pub fn on_unreached(&mut self, node: NodeId) {
        for place in self.places.iter_mut().filter(|place| place.greeting.is_none()) {
            let known = place.answered.as_ref().map(|it| it.0.id).or(place.target.id());
            if known.is_none_or(|known| known == node) {
                let (target, rested, model, key) =
                    (place.target.clone(), place.rested, self.model.clone(), self.key);
                let greeting = async move {
                    sleep_until(rested).await;
                    Some(find_swarm(&[target], key, Some(model.info())).await.ok()?.0)
                };
                place.greeting = Some(greeting.boxed());
            }
        }
    }

    /// Yields each node that is new in `join`, where it has taken the place of the one that it succeeds.
    pub fn poll(&mut self, cx: &mut Context<'_>, join: &mut Vec<JoinAddress>) -> Poll<JoinAddress> {
        for place in &mut self.places {
            let Some(Poll::Ready(found)) = place.greeting.as_mut().map(|it| it.poll_unpin(cx)) else {
                continue;
            };
            (place.greeting, place.rested) = (None, Instant::now() + REST);
            let Some(found) = found.filter(|found| found.0.id != self.own) else { continue };
            let before = place.answered.replace(found.clone());
            if !join.contains(&found) {
                join.retain(|old| {
                    old.0.id != found.0.id && old.0.address != found.0.address && Some(old) != before.as_ref()
                });
                join.push(found.clone());
                return Poll::Ready(found);
            }
        }
        Poll::Pending
    }
}
