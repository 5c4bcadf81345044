//! TCP sockets, tuned for decode steps: small bursts, with pauses between, on links that may be cut for a while.

use libp2p::core::ConnectedPoint;
use libp2p::core::transport::Boxed;
use libp2p::tcp::tokio::TcpStream;
use libp2p::{Transport, tcp};

#[cfg(target_os = "linux")]
pub(super) use self::linux::set_user_timeout;
use super::Descriptor;
#[cfg(target_os = "linux")]
use super::slow_start::Stream;
use super::staggered::Staggered;
use crate::open_files;

#[cfg(not(target_os = "linux"))]
type Stream = TcpStream;

#[cfg_attr(not(target_os = "linux"), allow(unused_variables))]
pub fn descriptor(socket: &Stream) -> Descriptor {
    #[cfg(target_os = "linux")]
    return socket.descriptor();
    #[cfg(not(target_os = "linux"))]
    Descriptor::default()
}

/// Sockets that send at once, buffer little, and recover quickly from a cut.
pub fn sockets() -> Boxed<Stream> {
    let sockets = Staggered(tcp::tokio::Transport::new(tcp::Config::new().nodelay(true)));
    let prepare = |socket: TcpStream, endpoint: ConnectedPoint| {
        if endpoint.is_dialer()
            && let (Ok(own), Ok(remote)) = (socket.0.local_addr(), socket.0.peer_addr())
        {
            super::loopback::on_dialed(own, remote);
        }
        #[cfg(unix)]
        open_files::on_opened(&socket.0);
        #[cfg(target_os = "linux")]
        linux::tune(&socket2::SockRef::from(&socket.0));
        #[cfg(target_os = "linux")]
        let socket = Stream::new(socket);
        socket
    };
    let watch = |error| {
        open_files::on_error(&error);
        error
    };
    sockets.map(prepare).map_err(watch).boxed()
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io;
    use std::os::fd::{AsRawFd, RawFd};
    use std::time::Duration;

    use nix::libc::{self, c_int};
    use socket2::Socket;

    use crate::settings::{BUFFERED_BYTES, LONGEST_RETRANSMISSION_WAIT, USER_TIMEOUT};

    /// The kernel would accept megabytes that it cannot send yet, which hides backpressure from the state machine.
    /// This is a step or two of a large model: enough to keep TCP busy until the process writes more.
    const MOST_UNSENT_BYTES: u32 = BUFFERED_BYTES as u32 / 3;

    /// The option that caps the time between retransmissions, since Linux 6.15.
    const TCP_RTO_MAX_MS: c_int = 44;

    pub fn tune(socket: &Socket) {
        let outcomes = [
            ("TCP_USER_TIMEOUT", socket.set_tcp_user_timeout(Some(USER_TIMEOUT))),
            ("TCP_NOTSENT_LOWAT", socket.set_tcp_notsent_lowat(MOST_UNSENT_BYTES)),
            ("TCP_RTO_MAX_MS", set_time(socket.as_raw_fd(), TCP_RTO_MAX_MS, LONGEST_RETRANSMISSION_WAIT)),
            ("TCP_CONGESTION", avoid_bbr(socket)),
        ];
        for (option, outcome) in outcomes {
            if let Err(error) = outcome {
                tracing::debug!(%error, "a connection does without {option}");
            }
        }
    }

    /// BBR paces packets at the rate that it has seen the connection carry. One that carries a step now and then shows
    /// a low rate, so each step is spread over a third of a round trip. Any process may choose Reno, and CUBIC if the
    /// system allows it. [`lossy`](crate::transport::lossy) brings BBR back for bulk.
    fn avoid_bbr(socket: &Socket) -> io::Result<()> {
        if !socket.tcp_congestion()?.starts_with(b"bbr") {
            return Ok(());
        }
        socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"))
    }

    pub fn set_user_timeout(descriptor: RawFd, timeout: Duration) {
        if let Err(error) = set_time(descriptor, libc::TCP_USER_TIMEOUT, timeout) {
            tracing::debug!(%error, "a connection keeps its TCP_USER_TIMEOUT");
        }
    }

    fn set_time(descriptor: RawFd, option: c_int, time: Duration) -> io::Result<()> {
        let ms = time.as_millis() as c_int;
        let (value, length) = ((&raw const ms).cast(), size_of::<c_int>() as libc::socklen_t);
        // SAFETY: `value` points to `length` bytes. The call touches no other memory, whatever the descriptor.
        #[allow(unsafe_code, reason = "no library wraps TCP_RTO_MAX_MS yet")]
        let status = unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, option, value, length) };
        if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    }

    #[test]
    fn a_socket_that_starts_with_bbr_does_not_keep_it() {
        let socket = Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        // A kernel that does not offer BBR leaves the socket with another algorithm, which is as good.
        let _ = socket.set_tcp_congestion(b"bbr");
        tune(&socket);
        assert!(!socket.tcp_congestion().unwrap().starts_with(b"bbr"));
    }
}
