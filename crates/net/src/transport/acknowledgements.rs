//! What the kernel knows of a connection and the wire cannot: whether the other machine still acknowledges. That tells a cut
//! from a process which is frozen, is late, or has nothing to say. Only Linux is asked.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

/// What has become of the bytes that a socket has sent.
#[derive(Clone, Copy, PartialEq)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
pub enum Acknowledged {
    All,
    NotYet,
    /// Nothing has been for [`SILENCE`](crate::settings::SILENCE), in spite of retransmissions.
    Nothing {
        round_trip: Duration,
    },
}

/// How far a socket has come with sending.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// What has been acknowledged in all, in order or not.
    pub bytes: u64,
    pub packets: u32,
    pub unsent_bytes: u32,
    /// Whether more has yet to be acknowledged.
    pub is_sending: bool,
    /// Smoothed.
    pub round_trip: Duration,
    pub least_round_trip: Duration,
}

/// A socket's descriptor, for as long as it is open.
#[derive(Clone, Default)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
pub struct Descriptor(pub(super) Weak<i32>);

impl Descriptor {
    /// `None` if the system does not tell.
    pub fn acknowledged(&self) -> Option<Acknowledged> {
        #[cfg(target_os = "linux")]
        return super::slow_start::acknowledged(*self.0.upgrade()?);
        #[cfg(not(target_os = "linux"))]
        None
    }

    /// Whether it has had to send anything again, such as its SYN. False if the system does not tell.
    pub fn has_retransmitted(&self) -> bool {
        #[cfg(target_os = "linux")]
        return self.0.upgrade().is_some_and(|open| super::slow_start::has_retransmitted(*open));
        #[cfg(not(target_os = "linux"))]
        false
    }

    /// Sets how long what the socket sends may go unacknowledged.
    #[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
    pub fn set_user_timeout(&self, timeout: Duration) {
        #[cfg(target_os = "linux")]
        self.0.upgrade().into_iter().for_each(|open| super::socket::set_user_timeout(*open, timeout));
    }

    /// `None` if the system does not tell.
    pub fn progress(&self) -> Option<Progress> {
        #[cfg(target_os = "linux")]
        return super::slow_start::progress(*self.0.upgrade()?);
        #[cfg(not(target_os = "linux"))]
        None
    }
}

/// The sockets of one swarm that have yet to become connections, by the other side's address. libp2p passes nothing else from a
/// socket to its connection. Several may lead to one address, so they are taken in the order in which their handshakes end.
#[derive(Clone, Default)]
pub struct NewSockets(Arc<Mutex<FxHashMap<SocketAddr, Vec<NewSocket>>>>);

struct NewSocket {
    descriptor: Descriptor,
    /// Since when it has been shaking hands. `None` once that is over.
    connected_at: Option<Instant>,
}

impl NewSockets {
    /// To be called when a socket has connected, and again when it `has_shaken_hands`.
    pub(super) fn add(&self, remote: SocketAddr, descriptor: Descriptor, has_shaken_hands: bool) {
        let mut all = self.lock();
        if all.len() == all.capacity() {
            all.retain(|_, sockets| sockets.iter().any(NewSocket::is_open));
        }
        let sockets = all.entry(remote).or_default();
        sockets.retain(|other| other.is_open() && !other.descriptor.0.ptr_eq(&descriptor.0));
        sockets.push(NewSocket { descriptor, connected_at: (!has_shaken_hands).then(Instant::now) });
    }

    /// When the oldest handshake with `remote` began that is still under way.
    pub(super) fn shaking_hands_since(&self, remote: SocketAddr) -> Option<Instant> {
        self.lock().get(&remote)?.iter().filter(|it| it.is_open()).filter_map(|it| it.connected_at).min()
    }

    /// The socket of the connection to `remote` that has just been established.
    pub fn take(&self, remote: SocketAddr) -> Descriptor {
        let mut all = self.lock();
        let mut sockets = all.remove(&remote).unwrap_or_default();
        let first = sockets
            .iter()
            .position(|it| it.is_open() && it.connected_at.is_none())
            .map(|at| sockets.remove(at));
        all.extend((!sockets.is_empty()).then_some((remote, sockets)));
        first.map(|socket| socket.descriptor).unwrap_or_default()
    }

    fn lock(&self) -> MutexGuard<'_, FxHashMap<SocketAddr, Vec<NewSocket>>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl NewSocket {
    fn is_open(&self) -> bool {
        self.descriptor.0.strong_count() > 0
    }
}
