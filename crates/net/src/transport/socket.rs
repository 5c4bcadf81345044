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
    use std::time::Duration;

    /// TCP waits twice as long before each retry, so after a cut a connection may stay silent for as long as the
    /// cut lasted. A new dial gets through at once, and sessions must resume within 10 s.
    const LONGEST_UNHEARD: Duration = Duration::from_secs(8);

    /// The kernel would take megabytes that it cannot send yet, and nobody would know that the connection is
    /// clogged. This is a step or two of a large model: enough to keep TCP busy until the process writes more.
    const MOST_UNSENT: u32 = 32 << 10;

    let options = socket2::SockRef::from(&socket.0);
    let tuned = options.set_tcp_user_timeout(Some(LONGEST_UNHEARD));
    if let Err(error) = tuned.and(options.set_tcp_notsent_lowat(MOST_UNSENT)) {
        tracing::debug!(%error, "a connection will be slow to recover from a cut, or to show that it is clogged");
    }
    socket
}

#[cfg(not(target_os = "linux"))]
use std::convert::identity as tune;
