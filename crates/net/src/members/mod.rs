//! A private swarm whose founder invites each member by name, and can remove one. `journal/members.md` has the reasons.
//!
//! Each side of every connection shows a certificate ([`handshake`]), and any two nodes that are connected know of the same
//! removals. A peer that has been away computes and gives nothing until it has caught up with those ([`catch_up`]).

mod catch_up;
pub(crate) mod credit;
pub(crate) mod handshake;
pub(crate) mod meter;
mod papers;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::atomic::AtomicU32;
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Instant;
use std::{fmt, io};

use aws_lc_rs::digest::{SHA256, digest};
use futures::channel::oneshot;
use relay_protocol::NodeId;

pub use self::catch_up::Comparison;
use self::catch_up::Freshness;
use self::papers::Certificate;
pub use self::papers::{MemberName, Pass, Removal};
use crate::{Identity, NetError};

/// All nodes of a process that have one pass share what they know.
static ALL: Mutex<Vec<&'static Members>> = Mutex::new(Vec::new());

/// What a process knows of its swarm's members. It is had from [`SwarmKey::members`](crate::SwarmKey::members).
pub struct Members {
    pass: Pass,
    keys: Identity,
    /// For how many rests of [`catch_up`] no byte has come from another member.
    quiet_rests: AtomicU32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The latest of each name.
    removals: BTreeMap<MemberName, Removal>,
    /// Of `removals`, once it has been asked for.
    digest: Option<[u8; 32]>,
    /// The names whose removals have been learned, in that order.
    learned: Vec<(Instant, MemberName)>,
    /// To drop a sender is to cut its connection.
    connections: Vec<(NodeId, Certificate, oneshot::Sender<Infallible>)>,
    freshness: Freshness,
    /// Woken by any change.
    watchers: Vec<Waker>,
}

impl Members {
    pub(crate) fn of(pass: Pass) -> &'static Members {
        let mut all = ALL.lock().expect("no holder of the lock panics");
        all.iter().copied().find(|known| known.pass == pass).unwrap_or_else(|| {
            let keys = Identity::from_secret(pass.secret());
            all.push(Box::leak(Box::new(Members {
                pass,
                keys,
                quiet_rests: 0.into(),
                state: Mutex::default(),
            })));
            all[all.len() - 1]
        })
    }

    pub(crate) fn founded_with(secret: [u8; 32]) -> &'static Members {
        Members::of(Pass::issue(&Identity::from_secret(secret), secret, MemberName::founder(), 0))
    }

    /// The member that this process runs for.
    pub fn own_name(&self) -> &MemberName {
        &self.pass.certificate.name
    }

    /// Whether this process can invite and remove.
    pub fn is_founder(&self) -> bool {
        self.keys.id() == self.pass.founder
    }

    /// A new pass, which no removal that is known voids.
    pub fn invite(&self, name: MemberName) -> Result<Pass, NetError> {
        self.check_may_sign_for(&name)?;
        let follows_ms = self.last_removed_ms(&name);
        Ok(Pass::issue(&self.keys, rand::random(), name, follows_ms))
    }

    /// Voids all passes of `name`, however slow the clock is. The latest that the founder has noted has `follows_ms`.
    pub fn remove(&self, name: MemberName, follows_ms: u64) -> Result<(), NetError> {
        self.check_may_sign_for(&name)?;
        let earliest = self.last_removed_ms(&name).max(follows_ms).saturating_add(1);
        self.learn(Removal::issue(&self.keys, name, unix_ms().max(earliest)))
            .map_err(|_| NetError::NotFounder)
    }

    /// All that are known, by name.
    pub fn removals(&self) -> Vec<Removal> {
        self.lock().removals.values().cloned().collect()
    }

    /// Shuts that member out, and cuts its connections. It is an error if the founder has not signed `removal`.
    pub fn learn(&self, removal: Removal) -> io::Result<()> {
        let is_known = |state: &State| {
            state.removals.get(&removal.name).is_some_and(|it| it.removed_ms >= removal.removed_ms)
        };
        if is_known(&self.lock()) {
            return Ok(());
        }
        if !removal.is_by(self.pass.founder) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a removal that the founder has not signed",
            ));
        }
        let mut state = self.lock();
        if !is_known(&state) {
            state.connections.retain(|(_, it, _)| it.name != removal.name || !removal.voids(it.follows_ms));
            state.freshness.on_removed(&removal.name);
            state.learned.push((Instant::now(), removal.name.clone()));
            state.removals.insert(removal.name.clone(), removal);
            state.digest = None;
            state.wake();
        }
        Ok(())
    }

    /// An error once this process has heard that its own pass is void.
    pub fn check_own_pass(&self) -> Result<(), NetError> {
        let Certificate { name, follows_ms, .. } = &self.pass.certificate;
        self.lock().removal_of(name, *follows_ms).map_or(Ok(()), |_| Err(NetError::Removed(name.clone())))
    }

    /// The removals that have been learned since `told` was last passed here. The task is woken by any change.
    pub(crate) fn news(&self, cx: &Context<'_>, told: &mut usize) -> Vec<Removal> {
        let mut state = self.lock();
        state.watch(cx);
        let news = &state.learned[std::mem::replace(told, state.learned.len())..];
        news.iter().map(|(_, name)| state.removals[name].clone()).collect()
    }

    pub(crate) fn learned_since(&self, time: Instant) -> Vec<Removal> {
        let state = self.lock();
        let recent = state.learned.iter().rev().take_while(|(at, _)| *at >= time);
        recent.map(|(_, name)| state.removals[name].clone()).collect()
    }

    /// Of the member whose `node` is connected, or just was.
    pub(crate) fn name_of(&self, node: NodeId) -> Option<MemberName> {
        self.lock().connections.iter().rfind(|(it, ..)| *it == node).map(|(_, it, _)| it.name.clone())
    }

    /// The same for all members. It only keeps strangers from a handshake, and lets nobody in.
    pub(crate) fn shared_key(&self) -> [u8; 32] {
        sha256(&[b"relay-chain members' key", &self.pass.founder.0[..]].concat())
    }

    pub(crate) fn founder_secret(&self) -> Option<[u8; 32]> {
        self.is_founder().then(|| self.pass.secret())
    }

    fn last_removed_ms(&self, name: &MemberName) -> u64 {
        self.lock().removals.get(name).map_or(0, |it| it.removed_ms)
    }

    fn check_may_sign_for(&self, name: &MemberName) -> Result<(), NetError> {
        match self.is_founder() {
            false => Err(NetError::NotFounder),
            true if name == self.own_name() => Err(NetError::BadName),
            true => Ok(()),
        }
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        poll_fn(|cx| {
            let mut state = self.lock();
            if holds(&state) {
                return Poll::Ready(());
            }
            state.watch(cx);
            Poll::Pending
        })
        .await;
    }

    /// Whichever task runs first after a sleep finds out here that the process has been away.
    fn lock(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().expect("no holder of the lock panics");
        state.freshness.on_awake(relay_clock::since_boot());
        state
    }
}

impl fmt::Debug for Members {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.pass.fmt(f)
    }
}

impl State {
    fn removal_of(&self, name: &MemberName, follows_ms: u64) -> Option<&Removal> {
        self.removals.get(name).filter(|removal| removal.voids(follows_ms))
    }

    fn digest(&mut self) -> [u8; 32] {
        *self
            .digest
            .get_or_insert_with(|| sha256(&postcard::to_stdvec(&self.removals).expect("it is plain data")))
    }

    fn watch(&mut self, cx: &Context<'_>) {
        if !self.watchers.iter().any(|watcher| watcher.will_wake(cx.waker())) {
            self.watchers.push(cx.waker().clone());
        }
    }

    fn wake(&mut self) {
        self.watchers.drain(..).for_each(Waker::wake);
    }
}

fn sha256(bytes: &[u8]) -> [u8; 32] {
    digest(&SHA256, bytes).as_ref().try_into().expect("that is its length")
}

fn unix_ms() -> u64 {
    relay_clock::unix_time().as_millis() as u64
}
