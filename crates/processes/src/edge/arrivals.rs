//! Everything on its way to one node: behind a cut, in flight, or queued on its downlink.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Wake, Waker};

use relay_net::Alarm;

use super::hold::Hold;
use super::packet::Packet;
use super::{Place, Stage, instant, is_cut, lock, now};
use relay_lab::link::{Downlink, Nanos, Passage, Path};

/// The receiving end of one stream.
#[derive(Default)]
pub struct Inlet {
    /// Bodies that have arrived, and how long each was held for a batch. An empty one is the stream's end.
    pub arrived: VecDeque<(Vec<u8>, Nanos)>,
    pub reader: Option<Waker>,
    path: Option<Path>,
}

type Parcel = (Packet, Arc<Mutex<Inlet>>);

pub struct Arrivals {
    stage: Stage,
    place: Place,
    queues: Mutex<Queues>,
    /// Delivers what is due, straight from the timer.
    courier: Waker,
    /// Its node has stopped reading.
    pub is_ignored: AtomicBool,
    /// How long the body that its node read last was held for a batch.
    pub last_held: AtomicU64,
}

/// Each is bounded by what its streams will read ahead.
struct Queues {
    barred: Vec<Parcel>,
    /// By when the first byte lands. The downlink must be offered them in that order.
    flying: BTreeMap<(Nanos, u64), (Passage, Parcel)>,
    downlink: Downlink,
    /// By when the last byte is through the downlink.
    landed: BTreeMap<(Nanos, u64), Parcel>,
    admitted: u64,
    /// What a `delay` event adds to each flight.
    delay: Nanos,
    hold: Hold,
    alarm: Alarm,
}

struct Courier(Weak<Arrivals>);

impl Wake for Courier {
    fn wake(self: Arc<Self>) {
        if let Some(arrivals) = self.0.upgrade() {
            arrivals.deliver(&mut lock(&arrivals.queues));
        }
    }
}

impl Arrivals {
    pub fn new(stage: Stage, place: Place, down_mbit: f64) -> Arc<Arrivals> {
        let queues = Mutex::new(Queues {
            barred: Vec::new(),
            flying: BTreeMap::new(),
            downlink: Downlink::new(down_mbit),
            landed: BTreeMap::new(),
            admitted: 0,
            delay: 0,
            hold: Hold::default(),
            alarm: stage.0.timer.alarm(),
        });
        Arc::new_cyclic(|this| Arrivals {
            is_ignored: AtomicBool::new(false),
            last_held: AtomicU64::new(0),
            stage,
            place,
            queues,
            courier: Arc::new(Courier(this.clone())).into(),
        })
    }

    /// Takes a packet that the real socket has brought early, to put it into `inlet` when it is due.
    pub fn admit(&self, packet: Packet, inlet: Arc<Mutex<Inlet>>) {
        let (from, queues) = (packet.header.from, &mut *lock(&self.queues));
        if is_cut(&self.stage.0.cuts.borrow(), from, self.place) {
            return queues.barred.push((packet, inlet));
        }
        // An end is as slow as can be, so that even a reset overtakes nothing.
        let stretch = self.stage.0.network.jitter * if packet.body.is_empty() { 1.0 } else { rand::random() };
        let path = || Path::new(self.stage.rtt_ms(from, self.place));
        let arrival =
            lock(&inlet).path.get_or_insert_with(path).fly(packet.header.sent.delayed(queues.delay), stretch);
        queues.admitted += 1;
        queues.flying.insert((arrival.first, queues.admitted), (arrival, (packet, inlet)));
        queues.set_alarm(&self.courier);
    }

    /// The sender of `inlet` has died, and with it all that had not left its uplink or was yet to be resent.
    pub fn break_off(&self, inlet: &Arc<Mutex<Inlet>>, now: Nanos) {
        let queues = &mut *lock(&self.queues);
        let survives = |(packet, to): &Parcel| !Arc::ptr_eq(to, inlet) || packet.header.sent.last <= now;
        queues.barred.retain(|(_, to)| !Arc::ptr_eq(to, inlet));
        queues.flying.retain(|_, (_, parcel)| survives(parcel));
        queues.landed.retain(|_, parcel| survives(parcel));
        // The reset must not wait behind them.
        lock(inlet).path = None;
    }

    /// Sends again what cuts held back.
    pub fn readmit(&self) {
        let (barred, now) = (std::mem::take(&mut lock(&self.queues).barred), now());
        for (mut packet, inlet) in barred {
            let Passage { first, last } = packet.header.sent;
            packet.header.sent = Passage { first: first.max(now), last: last.max(now) };
            self.admit(packet, inlet);
        }
    }

    pub fn set_delay(&self, delay: Nanos) {
        lock(&self.queues).delay = delay;
    }

    pub fn set_hold(&self, hold: Hold) {
        let queues = &mut *lock(&self.queues);
        if std::mem::replace(&mut queues.hold, hold) != hold {
            queues.set_alarm(&self.courier);
        }
    }

    /// The node may see its batch end before the timer does. Says whether anything was still waiting for that.
    pub fn end_hold(&self) -> bool {
        let queues = &mut *lock(&self.queues);
        let has_delivered = queues.hold != Hold::default() && self.deliver(queues);
        queues.hold = Hold::default();
        queues.set_alarm(&self.courier);
        has_delivered
    }

    /// Hands over all that is due, and says whether anything was.
    fn deliver(&self, queues: &mut Queues) -> bool {
        let (now, mut has_delivered) = (now(), false);
        while let Some(next) = queues.flying.first_entry().filter(|next| next.key().0 <= now) {
            let ((_, order), (arrival, parcel)) = next.remove_entry();
            let due = queues.downlink.receive(arrival, parcel.0.header.charged.into());
            queues.landed.insert((due, order), parcel);
        }
        while let Some(next) = queues.landed.first_entry().filter(|next| next.key().0 <= now) {
            let ((due, _), (packet, inlet)) = next.remove_entry();
            let needed = queues.hold.needed(packet.header.cargo, due);
            // Rows that only come along with something else must not flatter the record.
            if needed <= now {
                self.stage.0.stopwatch.record(instant(needed));
            }
            let inlet = &mut *lock(&inlet);
            inlet.arrived.push_back((packet.body, needed.min(now) - due));
            inlet.reader.iter().for_each(Waker::wake_by_ref);
            has_delivered = true;
        }
        queues.set_alarm(&self.courier);
        has_delivered
    }
}

impl Queues {
    /// Looks ahead through the downlink, so that a packet's landing needs no wake-up of its own.
    fn set_alarm(&mut self, courier: &Waker) {
        let mut next = Nanos::MAX;
        for (&(due, _), (packet, _)) in &self.landed {
            if next <= due {
                break;
            }
            next = next.min(self.hold.needed(packet.header.cargo, due));
        }
        let mut downlink = self.downlink.clone();
        for (arrival, (packet, _)) in self.flying.values() {
            if next <= arrival.first {
                break;
            }
            let due = downlink.receive(*arrival, packet.header.charged.into());
            next = next.min(self.hold.needed(packet.header.cargo, due));
        }
        self.alarm.set((next < Nanos::MAX).then(|| instant(next)), courier);
    }
}
