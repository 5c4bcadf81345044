//! Small segments for a path that drops large packets and sends no ICMP, as some hotspots and VPNs do.
//!
//! Handshakes and pings pass there, so each new connection looks healthy until its first full segment. Linux searches for the
//! path's MTU only if its administrator asks, and cannot cut up a segment that it has queued. So a socket that is stuck notes the
//! address, and the next connection with it, whichever side dials, writes in small pieces. Heavy loss makes sockets stick too, and
//! small pieces would feed it, so a socket that loses packets of any size concludes nothing. See journal/narrow-paths.md.

use std::io;
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use nix::libc;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

use super::slow_start::tcp_info;
use crate::settings::{SILENCE, SILENT_RETRANSMISSIONS};

/// What is left beside the longest headers in the packets that every path carries: 1,280 bytes for IPv6, and 576 for IPv4.
const SMALL_SEGMENTS: [usize; 2] = [1180, 496];
/// Either machine may have moved by then. A connection keeps the segments that it has.
const MEMORY: Duration = Duration::from_secs(3600);
/// The same for a mere suspicion, which only has to outlast the socket that is stuck.
const MEMORY_WITHOUT_PROOF: Duration = Duration::from_secs(60);
/// A path is lossy if one segment in so many had to be sent again, and then came through.
const LOSSY: u32 = 10;
/// One more pushes out the oldest.
const MOST_PATHS: usize = 1024;

/// The largest segment for each narrow path, and until when that is believed. The latest is last.
static NARROW: Mutex<Vec<(IpAddr, usize, Instant)>> = Mutex::new(Vec::new());

fn narrow() -> MutexGuard<'static, Vec<(IpAddr, usize, Instant)>> {
    NARROW.lock().expect("nothing panics under this lock")
}

fn largest_segment(remote: IpAddr) -> Option<usize> {
    narrow()
        .iter()
        .find(|(to, _, until)| *to == remote && Instant::now() < *until)
        .map(|&(_, bytes, _)| bytes)
}

fn note(remote: IpAddr, largest_segment: Option<usize>, memory: Duration) {
    let mut paths = narrow();
    paths.retain(|&(to, ..)| to != remote);
    paths.extend(largest_segment.map(|bytes| (remote, bytes, Instant::now() + memory)));
    if paths.len() > MOST_PATHS {
        paths.remove(0);
    }
}

/// One socket's writes, and what has become of them.
pub(super) struct Path {
    remote: IpAddr,
    /// The size that writes are cut to, if they are.
    limit: Option<usize>,
    trial: Trial,
    /// It runs while enough is unacknowledged to fill a large segment.
    timer: Option<Pin<Box<Sleep>>>,
    is_suspected: bool,
}

impl Path {
    /// `None` on loopback.
    pub fn of(socket: &TcpStream) -> Option<Path> {
        let remote = socket.peer_addr().ok()?.ip().to_canonical();
        let segment = (!remote.is_loopback()).then(|| tcp_info(socket.as_raw_fd()))??.tcpi_snd_mss as usize;
        let trial = Trial { segment, ..Trial::default() };
        Some(Path { remote, limit: None, trial, timer: None, is_suspected: false })
    }

    pub fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        socket: &TcpStream,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !self.trial.has_passed
            && !self.is_suspected
            && let Some(limit) = largest_segment(self.remote).filter(|&limit| limit < self.trial.segment)
        {
            (self.limit, self.trial.segment) = (Some(limit), limit);
        }
        // The kernel joins nothing to the end of a record.
        let (piece, flags) =
            self.limit.map_or((bytes, 0), |it| (&bytes[..it.min(bytes.len())], libc::MSG_EOR));
        let send = || SockRef::from(socket).send_with_flags(piece, flags | libc::MSG_NOSIGNAL);
        let written = loop {
            ready!(socket.poll_write_ready(cx))?;
            match socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => break written?,
            }
        };
        self.trial.on_written(written);
        if self.timer.is_none() && self.trial.smaller_segment().is_some() {
            // Nothing large was under way before this write.
            let info = tcp_info(socket.as_raw_fd()).ok_or_else(io::Error::last_os_error)?;
            self.trial.on_passed(Losses::of(&info));
            self.poll_stuck(cx, socket)?;
        }
        Poll::Ready(Ok(written))
    }

    /// Fails once the socket is known to be stuck on a large segment. The other side then gets a reset, which is small.
    pub fn poll_stuck(&mut self, cx: &mut Context<'_>, socket: &TcpStream) -> io::Result<()> {
        while let Some(smaller) = self.trial.smaller_segment() {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep(SILENCE / 3)));
            if timer.as_mut().poll(cx).is_pending() {
                break;
            }
            self.timer = None;
            let info = tcp_info(socket.as_raw_fd()).ok_or_else(io::Error::last_os_error)?;
            let last = self.trial.last;
            let retransmissions = match info.tcpi_unacked {
                _ if info.tcpi_snd_wnd == 0 => 0,
                // A segment that this machine's own link or firewall refuses stays unsent, and the kernel counts only its bytes.
                0 if info.tcpi_bytes_acked == last.acknowledged => {
                    last.retransmissions.saturating_add((info.tcpi_bytes_sent > last.sent).into())
                }
                _ => info.tcpi_retransmits,
            };
            let verdict = self.trial.judge(Look {
                acknowledged: info.tcpi_bytes_acked,
                sent: info.tcpi_bytes_sent,
                received: info.tcpi_bytes_received,
                retransmissions,
                losses: Losses::of(&info),
            });
            let was_suspected = std::mem::replace(&mut self.is_suspected, verdict == Verdict::Suspect);
            match verdict {
                Verdict::Narrow => note(self.remote, Some(smaller), MEMORY),
                Verdict::Suspect if !was_suspected => note(self.remote, Some(smaller), MEMORY_WITHOUT_PROOF),
                Verdict::Sound if was_suspected => note(self.remote, self.limit, MEMORY_WITHOUT_PROOF),
                // What an earlier socket concluded probably came of the loss too.
                Verdict::Lossy if was_suspected || self.limit.is_some() => note(self.remote, None, MEMORY),
                _ => {}
            }
            if verdict == Verdict::Narrow {
                let remote = self.remote;
                tracing::warn!(
                    "the path to {remote} drops large packets, so it gets {smaller} bytes in each; check its MTU"
                );
                SockRef::from(socket).set_linger(Some(Duration::ZERO))?;
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Ok(())
    }
}

/// What the kernel says of a socket, in bytes since it was opened.
#[derive(Clone, Copy, Default)]
struct Look {
    acknowledged: u64,
    sent: u64,
    received: u64,
    /// Of the first unacknowledged segment.
    retransmissions: u8,
    losses: Losses,
}

/// How many segments a socket has sent, and how many of them again.
#[derive(Clone, Copy, Default)]
struct Losses {
    segments: u32,
    repeated: u32,
}

impl Losses {
    fn of(info: &libc::tcp_info) -> Losses {
        Losses { segments: info.tcpi_data_segs_out, repeated: info.tcpi_total_retrans }
    }
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Sound,
    /// It loses so many packets that a stuck one says nothing of its size.
    Lossy,
    /// No full segment has ever passed, and one is stuck. It may be a cut, so the connection stays, and only the next is spared.
    Suspect,
    /// Small packets pass both ways, and a large one does not.
    Narrow,
}

/// Tells a narrow path from a sound one and from a cut.
#[derive(Default)]
struct Trial {
    /// The size of a full segment.
    segment: usize,
    written: u64,
    /// Where the first write ends that filled a segment.
    first_full: Option<u64>,
    has_passed: bool,
    last: Look,
    /// What had been written at that look.
    written_by_last: u64,
    /// The losses as of the last time that they were judged.
    losses: Losses,
    is_lossy: bool,
    /// How often the stuck segment had been retransmitted when new data came in. In a cut none comes, and soon none in a one-way cut.
    heard_at: Option<u8>,
}

impl Trial {
    fn on_written(&mut self, bytes: usize) {
        self.written += bytes as u64;
        self.first_full = self.first_full.or((bytes >= self.segment).then_some(self.written));
    }

    /// The next size to try, if more than that may be unacknowledged.
    fn smaller_segment(&self) -> Option<usize> {
        let smaller = SMALL_SEGMENTS.into_iter().find(|&small| small < self.segment);
        smaller.filter(|&small| self.written > self.last.acknowledged + small as u64)
    }

    /// Takes the socket's `losses` up to a time at which all that had been sent was to come through. None of those was for its size.
    fn on_passed(&mut self, losses: Losses) {
        let segments = losses.segments.saturating_sub(self.losses.segments);
        let repeated = losses.repeated.saturating_sub(self.losses.repeated);
        // A single one may be a probe for the tail of a burst.
        let is_lossy = repeated > 1 && repeated >= segments / LOSSY;
        if is_lossy || segments > 2 * LOSSY {
            (self.losses, self.is_lossy) = (losses, is_lossy);
        }
    }

    fn judge(&mut self, look: Look) -> Verdict {
        let last = std::mem::replace(&mut self.last, look);
        if look.acknowledged >= std::mem::replace(&mut self.written_by_last, self.written) {
            self.on_passed(last.losses);
        }
        self.has_passed |= self.first_full.is_some_and(|end| look.acknowledged >= end);
        if look.acknowledged > last.acknowledged || last.retransmissions == 0 {
            self.heard_at = None;
        } else if look.received > last.received {
            self.heard_at.get_or_insert(look.retransmissions);
        }
        if self.is_lossy {
            return Verdict::Lossy;
        }
        // A path hardly shrinks twice.
        let is_settled = self.has_passed && self.segment <= SMALL_SEGMENTS[0];
        if is_settled || self.smaller_segment().is_none() || look.retransmissions < SILENT_RETRANSMISSIONS {
            return Verdict::Sound;
        }
        // After a cut the other side may be heard first. Then the next retransmission passes, and there is none after it.
        match self.heard_at {
            Some(then) if look.retransmissions > then.saturating_add(1) => Verdict::Narrow,
            _ if self.has_passed => Verdict::Sound,
            _ => Verdict::Suspect,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::*;
    use super::*;

    /// The verdicts after these writes, for each look's acknowledged and received bytes, and its retransmissions.
    fn verdicts<const N: usize>(writes: &[usize], looks: [(u64, u64, u8); N]) -> [Verdict; N] {
        let mut trial = Trial { segment: 1448, ..Trial::default() };
        writes.iter().for_each(|&bytes| trial.on_written(bytes));
        looks.map(|(acknowledged, received, retransmissions)| {
            trial.judge(Look { acknowledged, received, retransmissions, ..Look::default() })
        })
    }

    #[test]
    fn a_first_full_segment_that_is_stuck_is_suspect_until_it_passes() {
        let looks = [(100, 0, 1), (100, 0, 2), (100, 0, 5), (4100, 0, 0)];
        assert_eq!(verdicts(&[100, 4000], looks), [Sound, Suspect, Suspect, Sound]);
        assert_eq!(verdicts(&[100, 900], [(100, 0, 1), (100, 9, 2), (100, 9, 5)]), [Sound, Sound, Sound]);
    }

    /// The verdict on a large write that is stuck while the other side is heard, and is repeated in full each time.
    fn verdict_when_stuck(trial: &mut Trial) -> Verdict {
        let (acknowledged, Losses { segments, repeated }) = (trial.written, trial.losses);
        trial.on_written(14_480);
        let verdicts = (1..=4).map(|nth: u8| {
            let losses = Losses {
                segments: segments + 10 + 10 * u32::from(nth),
                repeated: repeated + 10 * u32::from(nth),
            };
            trial.judge(Look { acknowledged, sent: 0, received: nth.into(), retransmissions: nth, losses })
        });
        Vec::from_iter(verdicts).pop().unwrap()
    }

    #[test]
    fn a_path_that_loses_many_small_packets_is_not_taken_for_narrow() {
        let verdicts = [(6, 0), (6, 1), (6, 2), (500, 5), (500, 100)].map(|(segments, repeated)| {
            let mut trial = Trial { segment: 1448, ..Trial::default() };
            trial.on_passed(Losses { segments, repeated });
            verdict_when_stuck(&mut trial)
        });
        assert_eq!(verdicts, [Narrow, Narrow, Lossy, Narrow, Lossy]);
    }

    #[test]
    fn nor_is_one_whose_large_packets_have_passed_when_repeated_until_the_loss_has_ended() {
        let mut trial = Trial { segment: 1448, ..Trial::default() };
        let mut pass = |segments, repeated| {
            trial.on_written(14_480);
            let look = Look {
                acknowledged: trial.written,
                losses: Losses { segments, repeated },
                ..Look::default()
            };
            trial.judge(look)
        };
        assert_eq!([pass(15, 5), pass(25, 5), pass(100, 5), pass(110, 5)], [Sound, Lossy, Lossy, Sound]);
        assert_eq!(verdict_when_stuck(&mut trial), Narrow);
    }

    #[test]
    fn small_segments_that_have_passed_are_not_made_smaller_still() {
        let verdicts = [0, 1180].map(|passed| {
            let mut trial = Trial { segment: SMALL_SEGMENTS[0], ..Trial::default() };
            trial.on_written(passed);
            verdict_when_stuck(&mut trial)
        });
        assert_eq!(verdicts, [Narrow, Sound]);
    }

    #[test]
    fn a_path_that_has_carried_full_segments_is_narrow_only_if_it_is_heard_and_still_stuck() {
        let writes = [4000, 4000];
        let cut_and_healed = [(4000, 5, 1), (4000, 5, 4), (4000, 9, 5), (4000, 12, 6), (8000, 12, 0)];
        assert_eq!(verdicts(&writes, cut_and_healed), [Sound, Sound, Sound, Sound, Sound]);
        assert_eq!(
            verdicts(&writes, [(4000, 5, 1), (4000, 9, 2), (4000, 9, 3), (4000, 9, 4)]),
            [Sound, Sound, Sound, Narrow]
        );
    }
}
