//! What each client does with the room that it is given.
//!
//! A peer cannot check what a client claims, but it sees what the client's hops compute. So room is rented, and paid
//! for in rows. A client that falls into arrears keeps its hops, but only as standbys: they reserve nothing, and
//! cost nobody anything until the cache is wanted. Once it pays, its next order reserves the room again.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Own;
use super::hop::Hop;
use super::server::Server;
use crate::*;

/// A row pays for this many positions for a second, and for no hop longer than five seconds.
const POSITIONS_A_ROW: f32 = 16_384.0;
const LEAST_RENT: f32 = 0.2;
/// Rows pay so far ahead, which carries a session through a long stall, and debts grow to so many rows.
const MOST_PREPAID_S: f32 = 300.0;
const MOST_DEBT: f32 = 8.0;
/// How long a little room may go unpaid. All of the cache may for a fifth of that.
const GRACE_S: f32 = 6.0;
/// How much grace one address can use up under new identities, and how much more for each that pays.
const HOST_GRACE_S: f32 = 20.0 * GRACE_S;
const HOST_GRACE_A_PAYER_S: f32 = 5.0 * GRACE_S;
/// Hoarders can take turns. So when this many have just used up their grace, nobody gets any for a while.
const DEFAULTERS: usize = 2;
const WARY_FOR: Duration = Duration::from_secs(30);
/// A debtor is remembered for so long after its last hop, unless there are too many.
const MEMORY: Duration = Duration::from_secs(600);
const MOST_DEBTORS: usize = 4096;
/// Beyond so many hops in all, those of clients in arrears are closed.
const CROWD: usize = 1024;
/// A client whose rows have lately taken this share of the compute or the uplink lets others' replays go first.
const GREEDY_SHARE: f32 = 0.25;
const LATELY_S: f32 = 15.0;
/// A hop that passes each row in and out more often than this is closed. A session needs four, and one more for
/// each neighbour that it loses.
const MOST_PASSES: u64 = 16;
/// So is one whose client has had its rows this often, which takes a broken connection each time.
const MOST_COPIES: u64 = 3;
/// For a while its client then counts as in arrears, and each of its streams gets this share of the uplink.
const TRICKLE: f32 = 0.05;
const TRICKLE_FOR: Duration = Duration::from_secs(120);
/// So many rows may have been lost with a connection, and a client can have them again as urgently as it likes.
const FREE_REPEATS: u64 = 64;

#[derive(Default)]
pub(super) struct Ledger {
    accounts: FxHashMap<NodeId, Account>,
    settled: Time,
    is_wary: bool,
    /// As many as that have used up their grace, and still come.
    pub has_hoarders: bool,
}

#[derive(Default)]
struct Account {
    source: SourceIp,
    /// In rows.
    credit: f32,
    /// How much of its grace it has used since it last had credit.
    owed_s: f32,
    /// The share of the peer that its rows have lately taken.
    load: f32,
    last_hop: Time,
    last_grace: Time,
    trickles_until: Time,
}

/// What a client's hops hold, and have done since the last settlement.
#[derive(Default)]
struct Bill {
    reserved: f32,
    /// In rows a second.
    rent: f32,
    rows: f32,
    busy_ms: f32,
}

/// A hop's rows, as far as they have been billed.
#[derive(Default)]
pub(super) struct Meter {
    /// All that it has been sent and has sent, repeats too.
    pub received: u64,
    pub sent: u64,
    /// Those of them that went to its client.
    pub copied: u64,
    billed: (u32, u64),
    /// It has been made a standby against its will. It owes rent all the same.
    pub was_demoted: bool,
}

impl Ledger {
    pub fn is_in_arrears(&self, client: NodeId) -> bool {
        let is_wasteful =
            self.accounts.get(&client).is_some_and(|account| self.settled < account.trickles_until);
        is_wasteful || self.has_defaulted(client) || self.is_wary && !self.has_credit(client)
    }

    pub fn has_defaulted(&self, client: NodeId) -> bool {
        self.accounts.get(&client).is_some_and(|account| account.owed_s >= GRACE_S)
    }

    pub fn has_credit(&self, client: NodeId) -> bool {
        self.accounts.get(&client).is_some_and(|account| account.credit > 0.0)
    }

    pub fn source(&self, client: NodeId) -> Option<SourceIp> {
        self.accounts.get(&client).map(|account| account.source)
    }

    pub fn footprint(&self) -> Footprint {
        Footprint::of::<(NodeId, Account)>(self.accounts.len())
    }

    /// Opens an account, in arrears if others from its address have used up their grace.
    pub fn enrol(&mut self, now: Time, client: NodeId, source: SourceIp) {
        if !self.accounts.contains_key(&client) {
            let neighbours = self.accounts.values().filter(|account| account.source == source);
            let owed =
                |other: &Account| if other.credit > 0.0 { -HOST_GRACE_A_PAYER_S } else { other.owed_s };
            let owed_s = if neighbours.map(owed).sum::<f32>() > HOST_GRACE_S { GRACE_S } else { 0.0 };
            self.accounts.insert(client, Account { source, owed_s, last_hop: now, ..Account::default() });
        }
    }

    fn settle(&mut self, now: Time, bills: &FxHashMap<NodeId, Bill>, cache: f32) {
        // A peer that was frozen cannot have been paid meanwhile.
        let seconds = (now - std::mem::replace(&mut self.settled, now)).as_secs_f32().min(1.0);
        let is_crowded = self.accounts.len() > bills.len() + MOST_DEBTORS;
        self.accounts.retain(|client, account| {
            account.load *= 1.0 - seconds / LATELY_S;
            let Some(bill) = bills.get(client) else {
                let is_notable =
                    account.owed_s > 0.0 || account.load > GREEDY_SHARE / 8.0 || now < account.trickles_until;
                return is_notable && now - account.last_hop < MEMORY && !is_crowded;
            };
            let most = MOST_PREPAID_S * (bill.reserved / POSITIONS_A_ROW).max(bill.rent).max(LEAST_RENT);
            account.credit = (account.credit + bill.rows - bill.rent * seconds).clamp(-MOST_DEBT, most);
            if account.owed_s < GRACE_S {
                account.last_grace = now;
            }
            if account.credit > 0.0 {
                account.owed_s = 0.0;
            } else if bill.rent > 0.0 {
                account.owed_s += seconds * (1.0 + 4.0 * bill.reserved / cache);
            }
            account.load += bill.busy_ms / 1e3 / LATELY_S;
            account.last_hop = now;
            true
        });
        let are_many = |when: fn(&Account) -> Time| {
            self.accounts.values().filter(|it| it.owed_s >= GRACE_S && now - when(it) < WARY_FOR).count()
                >= DEFAULTERS
        };
        (self.is_wary, self.has_hoarders) = (are_many(|it| it.last_grace), are_many(|it| it.last_hop));
    }
}

impl Hop {
    /// The steps a second that its client claims, as far as its rows bear that out.
    pub fn steps_per_s(&self, now: Time) -> f32 {
        const ON_TRUST: f32 = 10.0;
        let seen = self.computed as f32 / (now - self.admitted).as_secs_f32().max(1.0);
        self.order.need.steps_per_s.min(ON_TRUST + 2.0 * seen)
    }

    /// How urgent one of its streams is. Rows that its client has had before go behind prompts and replays, since
    /// many clients that each stay within [`MOST_COPIES`] could take turns at filling the uplink.
    pub fn urgency_of(&self, outlet: usize) -> Urgency {
        let feed = &self.feeds[outlet];
        let is_repeating = self.order.duty.outlets[outlet].to.is_none()
            && self.meter.copied > u64::from(feed.next) + FREE_REPEATS;
        if is_repeating { feed.urgency.max(Urgency::Move) } else { feed.urgency }
    }

    fn bill(&mut self, bill: &mut Bill, advert: &Advert, row_ms: f32) {
        let (computed, sent) = std::mem::replace(&mut self.meter.billed, (self.computed, self.meter.sent));
        let (rows, need) = (self.computed.saturating_sub(computed) as f32, &self.order.need);
        bill.rows += rows;
        let compute_ms = rows * f32::from(need.span.len()) * advert.cost.position_ms;
        bill.busy_ms += compute_ms.max((self.meter.sent - sent) as f32 * row_ms);
        if !self.is_standby() || self.meter.was_demoted {
            bill.reserved += need.positions as f32;
            // While it waits for a batch, the delay is the peer's.
            if !self.is_queued {
                bill.rent += (need.positions as f32 / POSITIONS_A_ROW).max(LEAST_RENT);
            }
        }
    }

    fn is_wasteful(&self) -> bool {
        let Meter { received, sent, copied, .. } = &self.meter;
        let rows = u64::from(self.inputs.end() + self.inputs.parked()) + 64;
        received + sent > MOST_PASSES * rows || *copied > MOST_COPIES * rows
    }
}

impl Server {
    pub(super) fn collect_rent(&mut self, now: Time, own: &mut Own) {
        let mut bills = FxHashMap::<NodeId, Bill>::default();
        let row_ms = crate::time::to_ms(own.outbox.row_time);
        for hop in self.hops.values_mut() {
            hop.bill(bills.entry(hop.client).or_default(), &own.advert, row_ms);
        }
        let had_hoarders = self.ledger.has_hoarders;
        self.ledger.settle(now, &bills, own.advert.cache_positions.max(1) as f32);
        if self.ledger.has_hoarders && !had_hoarders {
            // The hoarders may be in it. The rest ask again within a second.
            self.admission.expire(Time::from_nanos(u64::MAX));
        }
        self.is_shared = bills.len() > 1;
        for key in self.keys_where(Hop::is_wasteful) {
            let account = self.ledger.accounts.get_mut(&self.hops[&key].client).expect("each hop has one");
            account.trickles_until = now + TRICKLE_FOR;
            self.evict(now, own, key, Refusal::Full);
        }
        for key in self.keys_where(|hop| self.ledger.is_in_arrears(hop.client)) {
            if self.hops.len() > CROWD && self.ledger.has_defaulted(self.hops[&key].client) {
                self.evict(now, own, key, Refusal::Full);
            } else {
                self.hold_to_account(now, own, key);
            }
        }
    }

    /// Takes from a hop what its client has not earned: its reservation, and its place before others' replays.
    pub(super) fn hold_to_account(&mut self, now: Time, own: &Own, key: HopKey) {
        let hop = self.hops.get_mut(&key).expect("it is open");
        if self.ledger.is_in_arrears(hop.client) && !hop.is_standby() {
            self.admission.release(&hop.order.need, 0);
            self.backlog.let_off(std::mem::take(&mut hop.promise), hop.caught_up());
            (hop.order.need.claim, hop.meter.was_demoted) = (Claim::Twin, true);
        }
        let account = &self.ledger.accounts[&hop.client];
        let (urgency, mbit) = match self.is_shared {
            true if now < account.trickles_until => (Urgency::Move, TRICKLE * own.advert.link.up_mbit),
            true if account.load > GREEDY_SHARE => (Urgency::Prompt, f32::INFINITY),
            _ => return,
        };
        hop.order.duty.urgency = hop.order.duty.urgency.max(urgency);
        for feed in &mut hop.feeds {
            (feed.urgency, feed.mbit) = (feed.urgency.max(urgency), feed.mbit.min(mbit));
        }
    }
}
