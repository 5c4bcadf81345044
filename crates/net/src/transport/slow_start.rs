//! CUBIC without HyStart: a socket has Reno for its first slow start, and CUBIC from then on.
//!
//! HyStart ends slow start once the round trip has grown by 4 to 16 ms. A busy peer keeps more than that queued on its
//! uplink, so a connection that carries decode steps soon leaves slow start for good, at a window of two steps. A replay
//! on it then takes seconds to reach the link's speed. No socket option turns HyStart off, but any process may choose
//! Reno, which has none. See journal/slow-start.md.

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::{AsyncRead, AsyncWrite};
use libp2p::tcp::tokio::TcpStream;
use nix::libc;
use socket2::{SockRef, Socket};

use super::congestion::Link;
use super::losses::{Losses, Sent};
use super::{Acknowledged, Descriptor, Progress, lossy, narrow, turns};
use crate::settings::{SILENCE, SILENT_RETRANSMISSIONS, SLOW_START_QUEUE, SLOW_START_WINDOW};

/// The slow start threshold of a connection that has met no congestion.
const NO_THRESHOLD: u32 = i32::MAX as u32;

/// A look is a system call. This is less than the first congestion window, and than a large model's decode step.
const LOOK_EVERY_BYTES: usize = 8 << 10;

/// A socket that looks, as it is written to, whether it is time to return to CUBIC. From then on [`lossy`] may lend it BBR.
pub struct Stream {
    /// It is dropped before the socket is closed.
    descriptor: Arc<RawFd>,
    socket: TcpStream,
    has_left_cubic: bool,
    /// How many bytes it has been given since it last looked.
    unseen_bytes: usize,
    control: lossy::Control,
    path: Option<narrow::Path>,
    /// Only a client's sockets are sampled.
    losses: Option<(&'static Link, IpAddr, Losses)>,
}

impl Stream {
    /// A socket with any other algorithm than CUBIC keeps it.
    pub fn new(socket: TcpStream) -> Stream {
        let options = SockRef::from(&socket.0);
        let has_left_cubic = uses(&options, "cubic") && choose(&options, "reno");
        let descriptor = Arc::new(socket.0.as_raw_fd());
        let path = narrow::Path::of(&socket.0);
        let losses =
            turns::link().and_then(|link| Some((link, socket.0.peer_addr().ok()?.ip(), Losses::default())));
        Stream {
            descriptor,
            socket,
            has_left_cubic,
            unseen_bytes: 0,
            control: lossy::Control::Usual,
            path,
            losses,
        }
    }

    pub fn descriptor(&self) -> Descriptor {
        Descriptor(Arc::downgrade(&self.descriptor))
    }

    fn watch_slow_start(&mut self, bytes: usize) {
        if !self.has_left_cubic {
            return;
        }
        self.unseen_bytes += bytes;
        if self.unseen_bytes >= LOOK_EVERY_BYTES {
            self.unseen_bytes = 0;
            let options = SockRef::from(&self.socket.0);
            if Congestion::of(&options).is_none_or(|it| it.has_found_limit()) {
                choose(&options, "cubic");
                self.has_left_cubic = false;
            }
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.watch_slow_start(bytes.len());
        let Stream { socket, has_left_cubic, control, path, .. } = self.get_mut();
        control.before_write(Instant::now, &SockRef::from(&socket.0));
        let written = match path {
            Some(path) => path.poll_write(cx, &socket.0, bytes),
            None => Pin::new(&mut *socket).poll_write(cx, bytes),
        };
        if written.is_pending() && !*has_left_cubic {
            let has_lost_packets = |it: &Socket| Congestion::of(it).is_some_and(|it| it.retransmissions > 0);
            control.on_full(Instant::now(), &SockRef::from(&socket.0), has_lost_packets);
        }
        written
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_close(cx)
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let Stream { descriptor, socket, path, losses, .. } = self.get_mut();
        path.as_mut().map_or(Ok(()), |path| path.poll_stuck(cx, &socket.0))?;
        let read = Pin::new(socket).poll_read(cx, buffer);
        if let (Poll::Ready(Ok(1..)), Some((link, to, losses))) = (&read, losses) {
            let now = Instant::now();
            if let Some(loss) = losses.on_heard(now, || sent(**descriptor)) {
                link.on_sample(now, *to, loss);
            }
        }
        read
    }
}

/// What the kernel knows of a connection's path. Sizes are in segments.
struct Congestion {
    window: u32,
    threshold: u32,
    retransmissions: u32,
    /// How much longer the smoothed round trip is than the shortest.
    queue: Duration,
}

impl Congestion {
    fn of(socket: &Socket) -> Option<Congestion> {
        tcp_info(socket.as_raw_fd()).map(|info| Congestion {
            window: info.tcpi_snd_cwnd,
            threshold: info.tcpi_snd_ssthresh,
            retransmissions: info.tcpi_total_retrans,
            queue: Duration::from_micros(info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt).into()),
        })
    }

    /// After a loss, CUBIC regains a large window far sooner than Reno. And where a slower link on the path has a deep
    /// buffer, Reno would fill it with seconds of bulk, which HyStart prevents.
    fn has_found_limit(&self) -> bool {
        self.threshold < NO_THRESHOLD || (self.window >= SLOW_START_WINDOW && self.queue > SLOW_START_QUEUE)
    }
}

fn sent(descriptor: RawFd) -> Option<Sent> {
    tcp_info(descriptor).map(|info| Sent { all: info.tcpi_data_segs_out, again: info.tcpi_total_retrans })
}

pub(super) fn has_retransmitted(descriptor: RawFd) -> bool {
    tcp_info(descriptor).is_some_and(|info| info.tcpi_total_retrans > 0)
}

pub(super) fn acknowledged(descriptor: RawFd) -> Option<Acknowledged> {
    let info = tcp_info(descriptor)?;
    // A socket whose address or route is gone sends nothing, and probes as if the other side's window were closed. Probes count
    // until one is answered, as it is by a machine whose process merely does not read.
    let is_silent = info.tcpi_retransmits.max(info.tcpi_probes) >= SILENT_RETRANSMISSIONS
        && Duration::from_millis(info.tcpi_last_ack_recv.into()) >= SILENCE;
    Some(match (info.tcpi_unacked, info.tcpi_notsent_bytes) {
        (0, 0) => Acknowledged::All,
        _ if is_silent => {
            Acknowledged::Nothing { round_trip: Duration::from_micros(info.tcpi_min_rtt.into()) }
        }
        _ => Acknowledged::NotYet,
    })
}

pub(super) fn progress(descriptor: RawFd) -> Option<Progress> {
    tcp_info(descriptor).map(|info| Progress {
        bytes: info.tcpi_bytes_acked + u64::from(info.tcpi_sacked) * u64::from(info.tcpi_snd_mss),
        packets: info.tcpi_delivered,
        unsent_bytes: info.tcpi_notsent_bytes,
        is_sending: info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
        least_round_trip: Duration::from_micros(info.tcpi_min_rtt.into()),
    })
}

#[allow(unsafe_code, reason = "no library wraps this option")]
pub(super) fn tcp_info(descriptor: RawFd) -> Option<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` is all integers, and `value` points to `length` bytes. The call changes nothing else, whatever the descriptor.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let value = (&raw mut info).cast();
        let status = libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut length);
        (status == 0).then_some(info)
    }
}

fn uses(socket: &Socket, algorithm: &str) -> bool {
    socket.tcp_congestion().is_ok_and(|name| name.starts_with(algorithm.as_bytes()))
}

fn choose(socket: &Socket, algorithm: &str) -> bool {
    let outcome = socket.set_tcp_congestion(algorithm.as_bytes());
    outcome.inspect_err(|error| tracing::debug!(%error, "a connection does without {algorithm}")).is_ok()
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use futures::AsyncWriteExt;
    use libp2p::Transport;
    use libp2p::core::Endpoint;
    use libp2p::core::transport::{DialOpts, PortUse};
    use socket2::SockFilter;

    use super::*;
    use crate::transport::socket::sockets;

    /// One of the transport's sockets, and its other end.
    async fn connection() -> (Stream, Socket) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("/ip4/127.0.0.1/tcp/{}", listener.local_addr().unwrap().port());
        let options = DialOpts { role: Endpoint::Dialer, port_use: PortUse::New };
        let stream = sockets().dial(address.parse().unwrap(), options).unwrap().await.unwrap();
        (stream, listener.accept().unwrap().0.into())
    }

    fn congestion(stream: &Stream) -> Congestion {
        Congestion::of(&SockRef::from(&stream.socket.0)).unwrap()
    }

    #[tokio::test]
    async fn a_socket_has_reno_until_it_loses_a_packet_and_then_cubic() {
        let (mut stream, receiver) = connection().await;
        let fresh = congestion(&stream);
        // The handshake is the only round trip so far, so it is also the shortest.
        assert_eq!((fresh.window, fresh.threshold, fresh.queue), (10, NO_THRESHOLD, Duration::ZERO));
        stream.write_all(b"arrives").await.unwrap();
        assert!(uses(&SockRef::from(&stream.socket.0), "reno"));

        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        receiver.attach_filter(&[drop_all]).unwrap();
        stream.write_all(b"is lost").await.unwrap();
        while congestion(&stream).threshold == NO_THRESHOLD {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        stream.write_all(b"costs no look").await.unwrap();
        assert!(uses(&SockRef::from(&stream.socket.0), "reno"));
        stream.write_all(&[0; LOOK_EVERY_BYTES]).await.unwrap();
        // A system whose default is BBR may allow a process nothing else but Reno.
        let allows_cubic = receiver.set_tcp_congestion(b"cubic").is_ok();
        assert_eq!(uses(&SockRef::from(&stream.socket.0), "cubic"), allows_cubic);
    }

    #[tokio::test]
    async fn a_full_socket_that_has_lost_a_packet_has_bbr_if_the_system_offers_it() {
        let (mut stream, receiver) = connection().await;
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        receiver.attach_filter(&[drop_all]).unwrap();
        stream.write_all(b"is lost").await.unwrap();
        while congestion(&stream).threshold == NO_THRESHOLD {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert!(!uses(&SockRef::from(&stream.socket.0), "bbr"));
        assert!(futures::FutureExt::now_or_never(stream.write_all(&vec![0; 1 << 20])).is_none());
        let offers_bbr = receiver.set_tcp_congestion(b"bbr").is_ok();
        assert_eq!(uses(&SockRef::from(&stream.socket.0), "bbr"), offers_bbr);
    }

    #[test]
    fn a_queue_counts_only_if_it_is_long_and_the_window_could_have_caused_it() {
        let has_found_limit = |(window, queue_ms)| {
            let queue = Duration::from_millis(queue_ms);
            Congestion { window, threshold: NO_THRESHOLD, retransmissions: 0, queue }.has_found_limit()
        };
        assert_eq!([(1000, 45), (24, 200), (100, 70)].map(has_found_limit), [false, false, true]);
    }
}
