//! TCP, set up for a swarm.

use libp2p::core::transport::Boxed;
use libp2p::{Transport, tcp};

/// Sockets that send at once, hold little back, and give up when they go unheard.
pub fn sockets() -> Boxed<tcp::tokio::TcpStream> {
    let sockets = tcp::tokio::Transport::new(tcp::Config::new().nodelay(true));
    sockets.map(|socket, _| tune(socket)).boxed()
}

#[cfg(target_os = "linux")]
fn tune(socket: tcp::tokio::TcpStream) -> tcp::tokio::TcpStream {
    use crate::settings::{BUFFERED_BYTES, USER_TIMEOUT};

    /// The kernel would take megabytes that it cannot send yet, and nobody would know that the connection is
    /// clogged. This is a step or two of a large model: enough to keep TCP busy until the process writes more.
    const MOST_UNSENT: u32 = BUFFERED_BYTES as u32 / 3;

    let options = socket2::SockRef::from(&socket.0);
    let tuned = options.set_tcp_user_timeout(Some(USER_TIMEOUT));
    if let Err(error) = tuned.and(options.set_tcp_notsent_lowat(MOST_UNSENT)) {
        tracing::debug!(%error, "a connection will be slow to recover from a cut, or to show that it is clogged");
    }
    socket
}

#[cfg(not(target_os = "linux"))]
use std::convert::identity as tune;
