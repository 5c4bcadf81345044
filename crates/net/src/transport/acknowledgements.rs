//! What the kernel knows of a connection and the wire cannot: whether the other machine still acknowledges. That tells a cut
//! from a process which is frozen, is late, or has nothing to say. Only Linux is asked.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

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

/// The sockets of one swarm that are still shaking hands, by the other side's address. libp2p passes nothing else from a
/// socket to its connection.
#[derive(Clone, Default)]
pub struct NewSockets(Arc<Mutex<FxHashMap<SocketAddr, Descriptor>>>);

impl NewSockets {
    #[cfg(target_os = "linux")]
    pub(super) fn add(&self, remote: SocketAddr, socket: Descriptor) {
        let mut sockets = self.lock();
        if sockets.len() == sockets.capacity() {
            sockets.retain(|_, socket| socket.0.strong_count() > 0);
        }
        sockets.insert(remote, socket);
    }

    pub fn take(&self, remote: SocketAddr) -> Descriptor {
        self.lock().remove(&remote).unwrap_or_default()
    }

    fn lock(&self) -> MutexGuard<'_, FxHashMap<SocketAddr, Descriptor>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
