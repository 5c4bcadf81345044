//! TCP, set up for a swarm.

use libp2p::core::transport::Boxed;
use libp2p::{Transport, tcp};

/// Sockets that send at once, and that give up when they go unheard.
pub fn sockets() -> Boxed<tcp::tokio::TcpStream> {
    let sockets = tcp::tokio::Transport::new(tcp::Config::new().nodelay(true));
    sockets.map(|socket, _| limit_backoff(socket)).boxed()
}

/// TCP waits twice as long before each retry, so after a cut a connection may stay silent for as long as the cut
/// lasted. A new dial gets through at once, and sessions must resume within 10 s.
#[cfg(target_os = "linux")]
fn limit_backoff(socket: tcp::tokio::TcpStream) -> tcp::tokio::TcpStream {
    use nix::sys::socket::{setsockopt, sockopt::TcpUserTimeout};

    const LONGEST_UNHEARD_MS: u32 = 8000;

    if let Err(error) = setsockopt(&socket.0, TcpUserTimeout, &LONGEST_UNHEARD_MS) {
        tracing::debug!(%error, "a connection will be slow to recover from a cut");
    }
    socket
}

#[cfg(not(target_os = "linux"))]
use std::convert::identity as limit_backoff;
