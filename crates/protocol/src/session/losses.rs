//! Rows that went missing between nodes that are both alive: how a hop's status shows them, and who sends them again.

use std::time::Duration;

use super::Session;
use super::hop::Inlet;
use crate::client::Shared;
use crate::*;

/// Rows that one peer has sent and the next still lacks after this long are lost.
const IN_FLIGHT: Duration = Duration::from_millis(1000);
/// How long the client then feeds that hop itself. It doubles each time.
const BYPASS: Duration = Duration::from_secs(4);

impl Session {
    /// Remembers how much a hop says that it has sent to others, until they are seen to have it.
    pub(super) fn note_sent(&mut self, now: Time, index: usize, status: &Status) {
        let boundary = self.hops[index].span.end;
        for sink in self.hops.iter_mut().filter(|sink| sink.span.start == boundary) {
            let Inlet::Hop { stream, sent, .. } = &mut sink.inlet else { continue };
            let Some(&(_, next)) = status.sent.iter().find(|&&(serial, _)| serial == stream.serial) else {
                continue;
            };
            sink.stripe.source_reached = next;
            if sent.is_none_or(|(position, _)| sink.received >= position) {
                *sent = Some((next, now));
            }
        }
    }

    /// A connection keeps its order, so copies that were sent before a status and have not come are lost.
    pub(super) fn find_lost_copies(&mut self, index: usize, status: &Status) -> bool {
        let hop = &self.hops[index];
        let Some(copy) = hop.copy.filter(|_| hop.is_saved()) else { return false };
        let Some(saved) = self.next_output(index) else { return false };
        let are_lost = copy.from > saved
            || status.sent.iter().any(|&(serial, next)| serial == copy.serial && next > saved);
        if are_lost {
            self.restart_copy(index);
        }
        are_lost
    }

    /// Checks what a hop had received when it was `asked` against what the client had `fed` it by then, and
    /// against what its neighbour had sent well before.
    pub(super) fn find_lost_inputs(
        &mut self,
        now: Time,
        shared: &mut Shared,
        index: usize,
        asked: Time,
        fed: u32,
    ) -> bool {
        let hop = &mut self.hops[index];
        let is_clients_part = hop.received < hop.feed.until;
        let is_saved = self.tapes.get(&hop.span.start).is_some_and(|tape| tape.end() > hop.received);
        if is_clients_part && !is_saved && hop.inlet != Inlet::Client {
            // It had not come as far as was thought, so its neighbour has to start further back.
            (hop.inlet, hop.is_filled) = (Inlet::Nobody, false);
            return true;
        }
        let neighbour_failed = match hop.inlet {
            _ if is_clients_part => {
                let is_ring_open =
                    self.path == Path::Ring && hop.span.start == 0 && hop.is_main() && hop.is_filled;
                if hop.received >= fed.min(hop.feed.next) {
                    return false;
                }
                hop.feed.next = hop.received;
                is_ring_open && self.delivery.is_overdue(now)
            }
            Inlet::Hop { sent: Some((position, at)), .. } => {
                hop.received < position && asked >= at + IN_FLIGHT
            }
            _ => false,
        };
        if neighbour_failed && hop.is_main() {
            hop.bypass = (now + BYPASS * (1 << hop.bypass.1.min(8)), hop.bypass.1 + 1);
            hop.is_filled &= hop.received + 1 >= self.tapes[&self.blocks].end();
        } else if neighbour_failed {
            self.search.on_refusal(now, hop.peer(), false);
            self.hops.remove(index).close(now, shared);
        }
        neighbour_failed
    }
}
