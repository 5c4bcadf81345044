//! Whether a process that has been away knows of all removals.
//!
//! No disk can show that it is the latest, and the member who answers may be the very one who was removed. So a process greets
//! all the nodes that it knows, and asks those that it is connected to. It is *current* once the founder, or another machine with its own invitation, has answered and
//! is current itself; or, when all have had their time, once two other members have answered.
//!
//! One that has run all along, but heard from no other member, may have been cut off or merely alone. It asks all again before it
//! serves, but needs no answer.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join, join_all, select};
use libp2p::swarm::dial_opts::DialOpts;
use relay_protocol::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::papers::Certificate;
use super::{MemberName, Members, Removal};
use crate::about::ABOUT_PROTOCOL;
use crate::address::multiaddr;
use crate::call::Call;
use crate::{JoinAddress, JoinTarget, SwarmKey};

/// A process that has not run for so long has been away. A shorter pause leaves time to hear of a removal within a minute.
pub(super) const AWAY: Duration = Duration::from_secs(30);
/// How long silent nodes are waited for, and the rest between two rounds. A greeting takes three round trips. Later answers still count.
const PATIENCE: Duration = Duration::from_secs(2);
/// The nodes that the user has named are greeted this much earlier, since the founder's answer spares all other calls.
const HEAD_START: Duration = Duration::from_millis(250);
const MOST_REMEMBERED: usize = 32;

/// What a handshake does, on a connection that is open. A member behind a router can be asked in no other way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Comparison {
    /// From a process that has been away so often, and whose removals have that digest.
    Question { absences: u32, digest: [u8; 32] },
    /// It follows all the removals that its sender knows, unless those had the same digest.
    Answer { absences: u32, is_current: bool },
}

#[derive(Default)]
pub(super) struct Freshness {
    named: Vec<JoinTarget>,
    /// The latest first.
    remembered: VecDeque<JoinTarget>,
    is_assumed: bool,
    is_kept_up: bool,
    /// Whether a peer waits, so that it is worth asking again and again.
    is_wanted: bool,
    /// By [`relay_clock::since_boot`].
    last_awake: Option<Duration>,
    /// How often it has been away. An answer counts only if it was asked for since the last time.
    pub absences: u32,
    /// How often it has asked all.
    rounds: u32,
    answers: Answers,
}

#[derive(Default)]
struct Answers {
    is_vouched_for: bool,
    /// The other members with whom it has compared removals, up to the two that it needs.
    witnesses: BTreeSet<MemberName>,
    has_asked_all: bool,
    /// It was current before a time in which it heard from nobody.
    was_current: bool,
}

impl Freshness {
    pub fn is_current(&self) -> bool {
        let Answers { is_vouched_for, has_asked_all, was_current, .. } = self.answers;
        is_vouched_for || has_asked_all && (self.is_assumed || was_current || self.has_witnesses())
    }

    pub fn on_awake(&mut self, now: Duration) {
        if self.last_awake.replace(now).is_some_and(|last| last + AWAY < now) {
            (self.absences, self.answers) = (self.absences + 1, Answers::default());
        }
    }

    /// It has all the removals that a node with the certificate `theirs` has. Says whether that is news.
    pub fn on_compared(&mut self, theirs: &Certificate, is_current: bool, own: &Certificate) -> bool {
        let name = &theirs.name;
        // An earlier invitation of the same name may be the very one that has leaked.
        let is_own = *name == own.name && theirs.follows_ms == own.follows_ms;
        if is_current && (is_own || *name == MemberName::founder()) {
            return !std::mem::replace(&mut self.answers.is_vouched_for, true);
        }
        *name != own.name && !self.has_witnesses() && self.answers.witnesses.insert(name.clone())
    }

    /// A member who turns out to be removed has been no witness. A process that is current already has heard of that in time.
    pub fn on_removed(&mut self, name: &MemberName) {
        if !self.is_current() {
            self.answers.witnesses.remove(name);
        }
    }

    pub fn has_yet_to_ask(&self) -> bool {
        !self.answers.is_vouched_for && !self.answers.has_asked_all
    }

    fn has_witnesses(&self) -> bool {
        self.answers.witnesses.len() >= 2
    }
}

impl Members {
    /// Greets these nodes, and again whenever the process has been away. It returns once there is no more to wait for, which
    /// is enough for a client. A peer serves only while the process [is current](Self::is_current).
    pub async fn catch_up(&'static self, named: &[JoinTarget], remembered: &[JoinAddress]) {
        let is_kept_up = {
            let freshness = &mut self.lock().freshness;
            freshness.named = named.to_vec();
            freshness.remembered = remembered.iter().take(MOST_REMEMBERED).map(JoinTarget::from).collect();
            std::mem::replace(&mut freshness.is_kept_up, true)
        };
        if !is_kept_up {
            tokio::spawn(self.keep_up());
        }
        self.until_asked().await;
    }

    /// Greets each of `nodes`, which then knows of all the removals that this process does. Returns those that have answered
    /// in time, and are members.
    pub async fn greet_all(&'static self, nodes: &[JoinTarget]) -> Vec<SocketAddr> {
        let greetings = nodes.iter().map(|node| timeout(PATIENCE, self.greet(node)));
        join_all(greetings).await.into_iter().flatten().flatten().collect()
    }

    /// From now on it is current once it has asked, whoever answers.
    pub fn assume_current(&self) {
        let mut state = self.lock();
        state.freshness.is_assumed = true;
        state.wake();
    }

    /// Whether it has caught up since it started or last slept.
    pub fn is_current(&self) -> bool {
        self.lock().freshness.is_current()
    }

    /// Waits until all the nodes that it knows have had their time, unless it is current sooner.
    pub async fn until_asked(&self) {
        self.until(|state| !state.freshness.has_yet_to_ask()).await;
    }

    /// As [`is_current`](Self::is_current), for a peer.
    pub(crate) fn may_serve(&self) -> bool {
        let freshness = &mut self.lock().freshness;
        freshness.is_wanted = true;
        freshness.is_current()
    }

    /// Whether it has asked all, and must wait for more answers, which may take any time.
    pub(crate) fn is_kept_waiting(&self) -> bool {
        let freshness = &self.lock().freshness;
        !freshness.has_yet_to_ask() && !freshness.is_current()
    }

    pub(crate) fn remember(&self, peer: &JoinAddress) {
        let (peer, remembered) = (JoinTarget::from(peer), &mut self.lock().freshness.remembered);
        remembered.retain(|known| known.id() != peer.id());
        remembered.push_front(peer);
        remembered.truncate(MOST_REMEMBERED);
    }

    /// For a node's open connections, if a round has begun since the one that it last `asked` in.
    pub(crate) fn question(&self, asked: &mut u32) -> Option<Comparison> {
        let mut state = self.lock();
        let Freshness { rounds, absences, .. } = state.freshness;
        (std::mem::replace(asked, rounds) != rounds)
            .then(|| Comparison::Question { absences, digest: state.digest() })
    }

    /// Takes what `node` has said. To a question it gives the removals to send, and then the answer.
    pub(crate) fn on_comparison(&self, node: NodeId, said: Comparison) -> Option<(Vec<Removal>, Comparison)> {
        let mut state = self.lock();
        match said {
            Comparison::Question { absences, digest } => {
                let differs = digest != state.digest();
                let removals = state.removals.values().filter(|_| differs).cloned().collect();
                Some((removals, Comparison::Answer { absences, is_current: state.freshness.is_current() }))
            }
            Comparison::Answer { absences, is_current } => {
                // A removed member's connections are no longer among these.
                let theirs = state.connections.iter().rfind(|(it, ..)| *it == node)?.1.clone();
                if absences == state.freshness.absences
                    && state.freshness.on_compared(&theirs, is_current, &self.pass.certificate)
                {
                    state.wake();
                }
                None
            }
        }
    }

    /// Bytes have come from another member.
    pub(super) fn on_heard(&self) {
        if PATIENCE * self.quiet_rests.swap(0, Relaxed) >= AWAY {
            let mut state = self.lock();
            let was_current = state.freshness.is_current() || state.freshness.answers.was_current;
            state.freshness.answers = Answers { was_current, ..Answers::default() };
            state.wake();
        }
    }

    /// Its looks at the state also show that the process runs.
    async fn keep_up(&'static self) {
        loop {
            let due = {
                let freshness = &self.lock().freshness;
                (freshness.has_yet_to_ask() || freshness.is_wanted && !freshness.is_current())
                    .then(|| (freshness.absences, freshness.named.clone(), freshness.remembered.clone()))
            };
            if let Some((absences, named, remembered)) = due {
                self.begin_round();
                let _ = timeout(PATIENCE, tokio::spawn(self.ask(named, remembered))).await;
                let mut state = self.lock();
                state.freshness.answers.has_asked_all |= state.freshness.absences == absences;
                state.wake();
            }
            if timeout(PATIENCE, self.until(|state| state.freshness.has_yet_to_ask())).await.is_err() {
                self.quiet_rests.fetch_add(1, Relaxed);
            }
        }
    }

    /// Has each node of the process put the [`question`](Self::question).
    fn begin_round(&self) {
        let mut state = self.lock();
        state.freshness.rounds += 1;
        state.wake();
    }

    async fn ask(&'static self, named: Vec<JoinTarget>, remembered: VecDeque<JoinTarget>) {
        let later = remembered.iter().map(async |node| {
            sleep(HEAD_START).await;
            self.greet(node).await
        });
        let all = join(join_all(named.iter().map(|node| self.greet(node))), join_all(later));
        select(pin!(all), pin!(self.until(|state| state.freshness.answers.is_vouched_for))).await;
    }

    /// The handshake does all that is needed. Any member will do, so a node that has a new key is as good as the old.
    async fn greet(&'static self, node: &JoinTarget) -> Option<SocketAddr> {
        let calls = node.resolve().await.ok()?.into_iter().map(async |socket| {
            let dial = DialOpts::unknown_peer_id().address(multiaddr(socket)).build();
            Call::dial(dial, ABOUT_PROTOCOL, Some(SwarmKey::of(self)), None).await.ok().map(|_| socket)
        });
        join_all(calls).await.into_iter().flatten().next()
    }
}
