//! Noticing that a peer upstream has stopped.
//!
//! A client learns of it only when a token is late, and must then ask from afar. The next peer sees the steps of many
//! sessions stop at once, and is close enough to ask within a fraction of that.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Own;
use super::server::Server;
use crate::time::{from_ms, to_ms};
use crate::*;

/// A feeder is asked once it has been quiet for this many times its longest recent gap, and so many ms more.
const QUIET_GAPS: f32 = 1.1;
const QUIET_SLACK_MS: f32 = 30.0;
/// What is left of that gap after each step.
const GAP_MEMORY: f32 = 0.97;
/// Beyond the round trip, its answer may wait this long behind rows.
const ANSWER_SLACK_MS: f32 = 70.0;
/// It looks when it is awake anyway, and no more often than this.
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Looking this late means that the peer itself was held up, so the answer may be waiting to be read.
const HELD_UP: Duration = Duration::from_millis(20);
const FORGET_AFTER: Duration = Duration::from_secs(5);

/// It has no more feeders than its hops have let in.
#[derive(Default)]
pub(super) struct Lookout {
    feeders: FxHashMap<NodeId, Feeder>,
    next_look: Time,
    /// When the first answer is due.
    pub wake: Option<Time>,
}

struct Feeder {
    last_step: Time,
    gap_ms: f32,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Stepping,
    Asked {
        due: Time,
    },
    /// It has answered or been reported, and is left alone until it steps again.
    Settled,
}

impl Lookout {
    pub fn on_step(&mut self, now: Time, from: NodeId, steps_per_s: f32) {
        let new = || Feeder { last_step: now, gap_ms: 1e3 / steps_per_s.max(1.0), state: State::Stepping };
        let feeder = self.feeders.entry(from).or_insert_with(new);
        // One long gap must not deafen it to the next.
        let gap_ms = to_ms(now - feeder.last_step).min(2.0 * feeder.gap_ms + 1.0);
        *feeder =
            Feeder { last_step: now, gap_ms: gap_ms.max(GAP_MEMORY * feeder.gap_ms), state: State::Stepping };
    }

    pub fn on_answer(&mut self, from: NodeId) {
        if let Some(feeder) = self.feeders.get_mut(&from).filter(|feeder| feeder.state != State::Stepping) {
            feeder.state = State::Settled;
        }
    }

    /// Asks the feeders that have gone quiet, and returns those that have not answered.
    fn look(&mut self, now: Time, own: &mut Own) -> Vec<NodeId> {
        let mut silent = Vec::new();
        (self.next_look, self.wake) = (now + LOOK_EVERY, None);
        self.feeders.retain(|&id, feeder| {
            let quiet = now - feeder.last_step;
            let must_ask = match feeder.state {
                State::Stepping => {
                    to_ms(quiet)
                        > QUIET_GAPS * feeder.gap_ms + QUIET_SLACK_MS * own.membership.strain.thrift()
                }
                State::Asked { due } => now - due > HELD_UP,
                State::Settled => false,
            };
            if must_ask {
                own.outbox.reply(now, id, Message::Ping { stamp: now.as_nanos(), advert: None });
                let wait = own.membership.round_trip(id) * 6 / 5
                    + from_ms(ANSWER_SLACK_MS)
                    + own.membership.strain.slack();
                feeder.state = State::Asked { due: own.outbox.free_at() + wait };
            }
            match feeder.state {
                State::Asked { due } if now >= due => {
                    silent.push(id);
                    feeder.state = State::Settled;
                }
                State::Asked { due } => self.wake = Some(self.wake.map_or(due, |wake| wake.min(due))),
                State::Stepping | State::Settled => {}
            }
            quiet < FORGET_AFTER
        });
        silent
    }
}

impl Server {
    /// Warns the clients of the hops whose feeder has stopped.
    pub(super) fn look_out(&mut self, now: Time, own: &mut Own) {
        if now < self.lookout.wake.map_or(self.lookout.next_look, |wake| wake.min(self.lookout.next_look)) {
            return;
        }
        for feeder in self.lookout.look(now, own) {
            for hop in self.hops.values().filter(|hop| !hop.is_standby() && hop.takes_rows_from(feeder)) {
                own.outbox.reply(now, hop.client, Message::Alarm { key: hop.order.key, feeder });
            }
        }
    }
}
