//! How much of a peer one stranger's questions may take.
//!
//! A sync is a few bytes, and its answer a whole membership table. While answers take little of the uplink, all are given.
//! Beyond that, those who have had the most go unanswered, as if their questions were lost.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{Link, Message, NodeId, SourceIp, Time};

/// Loads are shares of the peer's time. From the first of these, identities are held to their shares, and from the second,
/// addresses are too.
const BUSY: f32 = 0.1;
const OVERRUN: f32 = 0.4;
/// No answer but a sync's is longer. What goes out beyond that is rows, which the scheduler shares out.
const ANSWER_BYTES: u32 = 512;
/// Lighter loads are forgotten. An idle peer notes none, and nor does a full table.
const LEAST_LOAD: f32 = 1e-5;
const MOST_ASKERS: usize = 8192;
/// A stranger's share of a peer's answers is averaged over about this long.
const ANSWER_SHARE_MEMORY: Duration = Duration::from_secs(10);
/// What a stranger is charged, beside the answer, for a message and for each advert in it.
const MESSAGE_HANDLING: Duration = Duration::from_micros(2);
const ADVERT_HANDLING: Duration = Duration::from_micros(20);

/// Syncs have an account of their own, so that a flood of them costs nobody their specs. So have rows, or on a thin uplink a
/// session would lose its tokens for having asked after them.
pub(crate) struct RateLimiter {
    syncs: Loads,
    rows: Loads,
    others: Loads,
    decayed: Time,
    longest_answer: Duration,
}

#[derive(Default)]
struct Loads {
    /// The part of [`BUSY`] that anybody may have.
    share: f32,
    total: f32,
    nodes: FxHashMap<NodeId, f32>,
    addresses: FxHashMap<SourceIp, f32>,
}

/// A message that was let through, until it is paid for.
pub(crate) struct Permit {
    from: (NodeId, SourceIp),
    account: Account,
    time: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Account {
    Syncs,
    Rows,
    Others,
}

impl RateLimiter {
    pub fn new(link: Link) -> RateLimiter {
        let loads = |share| Loads { share, ..Loads::default() };
        RateLimiter {
            syncs: loads(1.0 / 128.0),
            rows: loads(1.0 / 8.0),
            others: loads(1.0 / 8.0),
            decayed: Time::ZERO,
            longest_answer: link.up_time(ANSWER_BYTES),
        }
    }

    pub fn admit(&mut self, from: NodeId, address: SourceIp, message: &Message) -> Option<Permit> {
        let (account, time) = match message {
            Message::Sync { .. } => (Account::Syncs, MESSAGE_HANDLING),
            Message::Inputs { .. } => (Account::Rows, Duration::ZERO),
            Message::Gossip(entries)
            | Message::SyncReply { entries, .. }
            | Message::Redirect { entries, .. } => (Account::Others, ADVERT_HANDLING * entries.len() as u32),
            _ => (Account::Others, MESSAGE_HANDLING),
        };
        let loads = self.loads(account);
        // Nobody repeats a close, and it needs no answer.
        let is_admitted = matches!(message, Message::Close { .. }) || !loads.is_over_share(from, address);
        is_admitted.then_some(Permit { from: (from, address), account, time })
    }

    /// Notes that a message kept the uplink busy for `answering`.
    pub fn charge(&mut self, permit: Permit, answering: Duration) {
        let answering =
            if permit.account == Account::Syncs { answering } else { answering.min(self.longest_answer) };
        let load = (permit.time + answering).div_duration_f32(ANSWER_SHARE_MEMORY);
        let (loads, (from, address)) = (self.loads(permit.account), permit.from);
        loads.total += load;
        if load > 0.0 && loads.total > BUSY / 4.0 {
            add(&mut loads.nodes, from, load);
            add(&mut loads.addresses, address, load);
        }
    }

    fn loads(&mut self, account: Account) -> &mut Loads {
        match account {
            Account::Syncs => &mut self.syncs,
            Account::Rows => &mut self.rows,
            Account::Others => &mut self.others,
        }
    }

    pub fn tick(&mut self, now: Time) {
        let kept = (1.0
            - (now - std::mem::replace(&mut self.decayed, now)).div_duration_f32(ANSWER_SHARE_MEMORY))
        .max(0.0);
        let decay = |load: &mut f32| {
            *load *= kept;
            *load > LEAST_LOAD
        };
        for loads in [&mut self.syncs, &mut self.rows, &mut self.others] {
            loads.total *= kept;
            loads.nodes.retain(|_, load| decay(load));
            loads.addresses.retain(|_, load| decay(load));
        }
    }
}

fn add<K: Eq + std::hash::Hash>(loads: &mut FxHashMap<K, f32>, asker: K, load: f32) {
    if loads.len() < MOST_ASKERS || loads.contains_key(&asker) {
        *loads.entry(asker).or_default() += load;
    }
}

impl Loads {
    fn is_over_share(&self, from: NodeId, address: SourceIp) -> bool {
        self.total > BUSY
            && (self.nodes.get(&from).is_some_and(|&load| load > self.share * BUSY)
                || self.total > OVERRUN && self.addresses.get(&address).is_some_and(|&load| load > BUSY))
    }
}
