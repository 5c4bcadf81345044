//! BBR for a connection that loses packets, for as long as it has more to send than it can.
//!
//! CUBIC takes each lost packet for congestion, so at a loss of 0.3% it carries 4 Mbit/s between regions, and steps wait
//! behind that bulk. BBR fills the link. But it paces steps on a connection that is otherwise idle, so a socket has it only
//! while it is needed. Few systems offer BBR, and no plan counts on it.

use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use socket2::Socket;

/// A transfer is over once its socket has not been full for this long. BBR starts slowly each time, so short pauses pass.
const CALM: Duration = Duration::from_secs(2);
/// Backpressure may keep a probe's pieces this far apart.
const PROBE_PAUSE: Duration = Duration::from_secs(5);

/// Where probes are going, and when each last did. Sockets lie too far below the wire to be told one by one.
static PROBED: Mutex<Vec<(SocketAddr, Instant)>> = Mutex::new(Vec::new());

/// Keeps BBR off the connection to `remote` for a while. A probe speaks for the whole swarm, whose peers may lack BBR.
pub fn on_probe(remote: SocketAddr) {
    let (now, mut probed) = (Instant::now(), probed());
    probed.retain(|&(to, at)| to != remote && now - at < PROBE_PAUSE);
    probed.push((remote, now));
}

fn probed() -> MutexGuard<'static, Vec<(SocketAddr, Instant)>> {
    PROBED.lock().expect("nothing panics under this lock")
}

/// Which congestion control one socket has.
pub(super) enum Control {
    Usual,
    Bbr {
        usual: Vec<u8>,
        last_full: Instant,
    },
    /// The system has refused BBR.
    Fixed,
}

impl Control {
    pub fn before_write(&mut self, now: impl FnOnce() -> Instant, socket: &Socket) {
        if let Control::Bbr { usual, last_full } = self
            && now() - *last_full > CALM
            && socket.set_tcp_congestion(usual).is_ok()
        {
            *self = Control::Usual;
        }
    }

    pub fn on_full(&mut self, now: Instant, socket: &Socket, has_lost_packets: impl FnOnce(&Socket) -> bool) {
        match self {
            Control::Usual if has_lost_packets(socket) && !is_probed(now, socket) => {
                let usual =
                    socket.tcp_congestion().and_then(|it| socket.set_tcp_congestion(b"bbr").map(|()| it));
                *self = usual.map_or(Control::Fixed, |usual| Control::Bbr { usual, last_full: now });
            }
            Control::Bbr { last_full, .. } if !is_probed(now, socket) => *last_full = now,
            _ => {}
        }
    }
}

fn is_probed(now: Instant, socket: &Socket) -> bool {
    let remote = || socket.peer_addr().ok()?.as_socket();
    probed().iter().any(|&(to, at)| now - at < PROBE_PAUSE && Some(to) == remote())
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    /// A connection under Reno, which any process may choose, and whether this system offers BBR.
    fn connection() -> (TcpListener, Socket, bool) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = Socket::from(std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let offers_bbr = socket.set_tcp_congestion(b"bbr").is_ok();
        socket.set_tcp_congestion(b"reno").unwrap();
        (listener, socket, offers_bbr)
    }

    fn has_bbr(socket: &Socket) -> bool {
        socket.tcp_congestion().unwrap().starts_with(b"bbr")
    }

    #[test]
    fn a_socket_has_bbr_only_while_it_is_full_and_only_after_a_loss() {
        let ((_listener, socket, offers_bbr), mut control, now) =
            (connection(), Control::Usual, Instant::now());
        control.on_full(now, &socket, |_| false);
        assert!(!has_bbr(&socket));

        control.on_full(now, &socket, |_| true);
        control.on_full(now + CALM, &socket, |_| true);
        control.before_write(|| now + 2 * CALM, &socket);
        assert_eq!(has_bbr(&socket), offers_bbr);

        control.before_write(|| now + 3 * CALM, &socket);
        assert!(socket.tcp_congestion().unwrap().starts_with(b"reno"));
    }

    #[test]
    fn a_probe_measures_the_path_without_bbr() {
        let ((listener, socket, offers_bbr), mut control) = (connection(), Control::Usual);
        let before = Instant::now();
        on_probe(listener.local_addr().unwrap());
        control.on_full(before, &socket, |_| true);
        assert!(!has_bbr(&socket));

        control.on_full(Instant::now() + PROBE_PAUSE, &socket, |_| true);
        assert_eq!(has_bbr(&socket), offers_bbr);
    }
}
