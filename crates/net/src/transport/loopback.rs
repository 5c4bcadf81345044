//! Tells a node on this machine from one behind a tunnel on loopback, such as `ssh -L` makes. Only the former sees the port that it is called from.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};

/// Far more than a process dials while it waits for one hello.
const MOST_DIALS: usize = 1 << 15;

/// The two ports of this process's latest dials on loopback, its own first. libp2p does not tell a dialer its own.
static DIALS: Mutex<VecDeque<[u16; 2]>> = Mutex::new(VecDeque::new());

pub(super) fn on_dialed(own: SocketAddr, remote: SocketAddr) {
    if remote.ip().to_canonical().is_loopback() {
        let mut dials = dials();
        dials.truncate(MOST_DIALS - 1);
        dials.push_front([own.port(), remote.port()]);
    }
}

/// Whether the node that was dialed at `remote`, and says that the call came from `caller_port`, is on this machine.
pub fn is_on_this_machine(remote: SocketAddr, caller_port: u16) -> bool {
    remote.ip().to_canonical().is_loopback() && dials().contains(&[caller_port, remote.port()])
}

fn dials() -> MutexGuard<'static, VecDeque<[u16; 2]>> {
    DIALS.lock().expect("nothing panics under this lock")
}
