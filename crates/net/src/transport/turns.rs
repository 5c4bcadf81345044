//! The one queue in which the dials of an event loop's clients wait, if no session waits for them.
//!
//! A cut sets off dials by the thousand, and at the heal all that hang come through at once. Their handshakes would keep those of the
//! sessions' own hops waiting for seconds. The queue lets one pass in each round of the event loop, so an idle loop holds up none.
//!
//! Every dial of a client also keeps to the pace of the process's [`Link`].

use std::sync::Arc;

use tokio::sync::{Mutex, watch};

use super::congestion::{LINK, Link};

/// How much depends on a dial. A message that joins it may raise that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Nothing is concluded from its taking long.
    Search,
    /// Its node will be suspected unless it answers. So it waits only once it has hung for too long anyway.
    Question,
    /// A session has a hop on its node.
    Hop,
}

#[derive(Clone)]
struct Place {
    queue: Arc<Mutex<()>>,
    urgency: watch::Receiver<Urgency>,
    link: &'static Link,
    /// Whether it has passed the link's pacing.
    is_paced: bool,
}

thread_local! {
    static QUEUE: Arc<Mutex<()>> = Arc::default();
}

tokio::task_local! {
    static PLACE: Place;
}

/// Gives a place in the queue to the dial that `begin` asks libp2p for. Any other dial never waits.
pub fn with_place<T>(urgency: watch::Receiver<Urgency>, begin: impl FnOnce() -> T) -> T {
    with_place_on(&LINK, urgency, begin)
}

fn with_place_on<T>(link: &'static Link, urgency: watch::Receiver<Urgency>, begin: impl FnOnce() -> T) -> T {
    PLACE.sync_scope(Place { queue: QUEUE.with(Arc::clone), urgency, link, is_paced: false }, begin)
}

/// The link of the dial that is running, if that has a place.
pub(super) fn link() -> Option<&'static Link> {
    PLACE.try_with(|place| place.link).ok()
}

/// Has a `dial` that is being asked for wait for its turn, and keep its place for [`before_handshake`].
///
/// A dial that hangs when the link fills would repeat its SYN for seconds. Unless it `has_connected`, it is ended, and made `again` at the link's pace.
pub(super) fn in_turn<F: Future>(
    dial: F,
    again: impl FnOnce() -> F,
    has_connected: impl FnOnce() -> bool,
) -> impl Future<Output = F::Output> {
    let place = PLACE.try_with(Place::clone);
    async move {
        let Ok(mut place) = place else { return dial.await };
        place.clone().wait_unless(Urgency::Question).await;
        place.pace().await;
        tokio::select! {
            biased;
            true = async { place.link.fills().await; !has_connected() } => {}
            outcome = PLACE.scope(place.clone(), dial) => return outcome,
        }
        place.pace().await;
        PLACE.scope(place, again()).await
    }
}

/// To be awaited by a socket that has just connected. Only the kernel knows whether it `has_hung`: a late loop makes any dial long.
pub(super) async fn before_handshake(has_hung: impl FnOnce() -> bool) {
    if let Ok(mut place) = PLACE.try_with(Place::clone) {
        if !place.is_paced && place.link.is_paced() {
            place.pace().await;
        }
        place.wait_unless(if has_hung() { Urgency::Hop } else { Urgency::Question }).await;
    }
}

impl Place {
    async fn pace(&mut self) {
        self.is_paced = self.link.admit(&mut self.urgency).await;
    }

    async fn wait_unless(mut self, urgent: Urgency) {
        let turn = async {
            let _first = self.queue.lock().await;
            tokio::task::yield_now().await;
        };
        tokio::select! {
            biased;
            true = async { self.urgency.wait_for(|&it| it >= urgent).await.is_ok() } => {}
            () = turn => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::future::pending;
    use futures::{FutureExt, poll};

    use super::*;

    const CROWD: usize = 50;

    fn own_link() -> &'static Link {
        Box::leak(Box::new(Link::new()))
    }

    /// How many of a crowd of searches shake hands before a later dial does, whose urgency is raised while it waits among them.
    async fn passed_by(urgency: Urgency, has_hung: bool) -> usize {
        let (shaken, connected) = (Arc::new(AtomicUsize::new(0)), watch::Sender::new(false));
        let dial = |urgency: &watch::Sender<Urgency>| {
            let (shaken, mut connected) = (shaken.clone(), connected.subscribe());
            let dial = async move {
                connected.wait_for(|&it| it).await.unwrap();
                before_handshake(|| has_hung).await;
                shaken.fetch_add(1, Ordering::Relaxed)
            };
            tokio::spawn(with_place_on(own_link(), urgency.subscribe(), || {
                in_turn(dial.boxed(), || unreachable!(), || true)
            }))
        };
        let [search, own] = [Urgency::Search; 2].map(watch::Sender::new);
        let crowd = Vec::from_iter((0..CROWD).map(|_| dial(&search)));
        let later = dial(&own);
        connected.send_replace(true);
        tokio::task::yield_now().await;
        own.send_replace(urgency);
        futures::future::try_join_all(crowd).await.unwrap();
        later.await.unwrap()
    }

    #[tokio::test]
    async fn a_hop_never_waits_and_a_question_only_once_it_has_hung() {
        assert_eq!(passed_by(Urgency::Hop, true).await, 0);
        assert_eq!(passed_by(Urgency::Question, false).await, 0);
        assert!(passed_by(Urgency::Question, true).await > 0);
        assert_eq!(passed_by(Urgency::Search, false).await, CROWD);
    }

    #[tokio::test]
    async fn a_dial_that_hangs_when_the_link_fills_is_made_again_unless_it_has_connected() {
        let (link, urgency) = (own_link(), watch::Sender::new(Urgency::Hop));
        let [mut hanging, mut connected] = [false, true].map(|has_connected| {
            let (first, again) = (pending().boxed(), || async {}.boxed());
            with_place_on(link, urgency.subscribe(), || in_turn(first, again, move || has_connected)).boxed()
        });
        assert!(poll!(&mut hanging).is_pending() && poll!(&mut connected).is_pending());
        link.fill();
        assert!(poll!(hanging).is_ready() && poll!(connected).is_pending());
    }
}
