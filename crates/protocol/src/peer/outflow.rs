//! How a peer's outputs leave: steps at once, and bulk in the gaps between them.
//!
//! Steps only come out when a batch ends, and a peer knows when that will be. So it can fill its uplink with bulk
//! until then, and no step ever waits for it.

use std::time::Duration;

use super::Own;
use super::hop::Hop;
use super::server::Hops;
use crate::*;

/// The gap is never taken to be shorter or longer than this. Answers to orders wait for bulk too.
const GAP: std::ops::RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(25);

#[derive(Default)]
pub(super) struct Outflow {
    /// Hops with bulk to send, oldest first.
    line: Vec<HopKey>,
    /// Rows for other hops on this very peer.
    pub local: Vec<(HopKey, Rows, Spent)>,
    /// When more bulk can go.
    pub wake: Option<Time>,
}

impl Outflow {
    /// Sends what a hop has that cannot wait, and the `token` that its head picked. The rest joins the line.
    pub fn send_steps(&mut self, now: Time, own: &mut Own, hop: &mut Hop, token: Option<u32>) {
        if let Some((token, ring)) = token.zip(hop.order.duty.ring.as_ref())
            && hop.may_feed(Some(&ring.first))
        {
            let position = hop.computed;
            let rows = Rows::token(position, hop.inputs.prefix_at(position - 1), token);
            hop.forwarded = Some(Forwarded { position, token, epoch: ring.first.key.epoch });
            self.pass(now, own, &ring.first, rows, Spent::default());
        }
        for index in 0..hop.feeds.len() {
            if !hop.is_open(index) {
                continue;
            }
            if let Some(rows) = hop.feeds[index].take_step(&hop.outputs) {
                self.send(now, own, hop, index, rows);
            } else if hop.feeds[index].has_bulk(&hop.outputs) {
                self.wake = Some(now);
                if !std::mem::replace(&mut hop.is_sending, true) {
                    self.line.push(hop.order.key);
                }
            }
        }
    }

    /// Fills the uplink until the next steps are due: at `batch_ends`, or a lone step's time from now.
    /// Lazy rows go only in a lull, when the gap is at its longest.
    pub fn send_bulk(
        &mut self,
        now: Time,
        own: &mut Own,
        hops: &mut Hops,
        batch_ends: Option<Time>,
        is_lull: bool,
    ) {
        self.wake = None;
        if self.line.is_empty() {
            return;
        }
        let lone_step = || crate::time::from_ms(f32::from(own.advert.span.len()) * own.advert.cost.step_ms);
        let horizon =
            now + batch_ends.map_or_else(lone_step, |ends| ends - now).clamp(*GAP.start(), *GAP.end());
        let mut streams = Vec::new();
        self.line.retain(|key| {
            let Some(hop) = hops.get_mut(key) else { return false };
            let before = streams.len();
            let waiting = hop.open_feeds().filter(|(_, feed)| feed.has_bulk(&hop.outputs));
            streams.extend(
                waiting.map(|(index, feed)| (hop.urgency_of(index), feed.backlog(&hop.outputs), *key, index)),
            );
            hop.is_sending = streams.len() > before;
            hop.is_sending
        });
        // The shortest first, so that as few sessions as possible wait.
        streams.sort_by_key(|&(urgency, backlog, ..)| (urgency, backlog));
        for (urgency, _, key, index) in streams {
            let hop = hops.get_mut(&key).expect("just seen");
            let target = hop.order.duty.outlets[index].to.as_ref();
            if own.outbox.clogged.contains(&target.map_or(hop.client, |target| target.contact.id)) {
                continue;
            }
            let is_lazy = urgency == Urgency::Lazy;
            let room = if is_lazy && !is_lull { 0 } else { own.outbox.room(now, horizon) };
            if let Some(rows) =
                hop.feeds[index].take_bulk(now, &hop.outputs, room, own.config.node.position_bytes)
            {
                self.send(now, own, hop, index, rows);
            }
            // The end of a batch is the next lull.
            if hop.feeds[index].has_bulk(&hop.outputs) && !(is_lazy && batch_ends.is_some()) {
                let rested = hop.feeds[index].rested;
                self.wake = Some(self.wake.map_or(rested, |wake| wake.min(rested)));
            }
        }
        self.wake = self.wake.map(|rested| rested.max(own.outbox.free_at()).max(now + *GAP.start() / 4));
    }

    fn send(&mut self, now: Time, own: &mut Own, hop: &mut Hop, outlet: usize, rows: Rows) {
        hop.meter.sent += u64::from(rows.count());
        let spent = Spent { link_ms: hop.spent.link_ms + own.outbox.wait_ms(now), ..hop.spent };
        match &hop.order.duty.outlets[outlet].to {
            Some(target) => self.pass(now, own, target, rows, spent),
            None => {
                hop.meter.copied += u64::from(rows.count());
                let input_hash = hop.inputs.hash_at(rows.end() - 1).expect("outputs come from inputs");
                let forwarded = hop.forwarded.filter(|forwarded| forwarded.position == rows.end());
                let key = hop.order.key;
                own.outbox.reply(
                    now,
                    hop.client,
                    Message::Outputs { key, rows, input_hash, forwarded, spent },
                );
            }
        }
    }

    fn pass(&mut self, now: Time, own: &mut Own, to: &Target, rows: Rows, spent: Spent) {
        if to.contact.id == own.advert.contact.id {
            self.local.push((to.key, rows, spent));
        } else {
            own.outbox.send(now, &to.contact, Message::Inputs { key: to.key, rows, spent });
        }
    }
}
