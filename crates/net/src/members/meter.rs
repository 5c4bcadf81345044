//! What a peer has done for each member, by day. It counts only its own work, and whom that was for is proved by the handshake.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use relay_protocol::{Job, NodeId, Slot};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{MemberName, Members};
use crate::Given;

const DAY_S: u64 = 24 * 60 * 60;
/// When the members of more replicas are known, all are looked up again.
const MOST_OWNERS: usize = 4096;

/// In UTC, counted from 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Day(pub u16);

/// What each member got from one peer on one day.
pub type Counts = BTreeMap<MemberName, Given>;

/// A peer's counts. Its clones share them.
#[derive(Clone, Default)]
pub struct Meter(Arc<Mutex<Book>>);

#[derive(Default)]
struct Book {
    days: BTreeMap<Day, Counts>,
    changed: BTreeSet<Day>,
}

/// Counts for one member.
#[derive(Clone)]
pub(crate) struct Account(Meter, MemberName);

/// Whose the replicas of a peer are.
#[derive(Default)]
pub(crate) struct Owners(FxHashMap<Slot, Account>);

impl Day {
    /// By this machine's clock.
    pub fn today() -> Day {
        Day((SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / DAY_S) as u16)
    }

    /// The first of so many days that end with today.
    pub fn first_of_last(days: u16) -> Day {
        Day(Day::today().0.saturating_sub(days.saturating_sub(1)))
    }

    /// Its midnight.
    pub fn start(self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(DAY_S * u64::from(self.0))
    }
}

impl Meter {
    /// So many days are told of.
    pub const MOST_DAYS: u16 = 92;

    /// Counts on from those of earlier runs.
    pub fn new(days: BTreeMap<Day, Counts>) -> Meter {
        Meter(Arc::new(Mutex::new(Book { days, changed: BTreeSet::new() })))
    }

    /// Gives `save` each day that has changed since it last returned true for it.
    pub fn save_changes(&self, mut save: impl FnMut(Day, &Counts) -> bool) {
        let changed = std::mem::take(&mut self.lock().changed);
        for day in changed {
            let counts = self.lock().days.get(&day).cloned();
            if counts.is_some_and(|counts| !save(day, &counts)) {
                self.lock().changed.insert(day);
            }
        }
    }

    pub(crate) fn since(&self, first: Day) -> BTreeMap<Day, Counts> {
        self.lock().days.range(first..).map(|(&day, counts)| (day, counts.clone())).collect()
    }

    /// Of the member whose `node` is connected.
    pub(crate) fn account(&self, members: &Members, node: NodeId) -> Option<Account> {
        Some(Account(self.clone(), members.name_of(node)?))
    }

    fn lock(&self) -> MutexGuard<'_, Book> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Account {
    pub fn add(&self, given: Given) {
        let (Account(meter, name), today) = (self, Day::today());
        let mut book = meter.lock();
        if book.changed.insert(today) {
            book.days.retain(|&day, _| day >= Day::first_of_last(Meter::MOST_DAYS));
        }
        *book.days.entry(today).or_default().entry(name.clone()).or_default() += given;
    }
}

impl Owners {
    /// A batch begins. By its end a replica may be gone, and its client too.
    pub fn look_up(&mut self, jobs: &[Job], account_of: impl Fn(Slot) -> Option<Account>) {
        if self.0.len() > MOST_OWNERS {
            self.0.retain(|slot, _| jobs.iter().any(|job| job.slot == *slot));
        }
        for slot in jobs.iter().map(|job| job.slot).filter(|slot| slot.is_replica()) {
            if !self.0.contains_key(&slot) {
                self.0.extend(account_of(slot).map(|account| (slot, account)));
            }
        }
    }

    /// The batch has ended.
    pub fn count(&self, jobs: &[Job]) {
        for (job, account) in jobs.iter().filter_map(|job| Some((job, self.0.get(&job.slot)?))) {
            account.add(Given { block_positions: crate::monitor::block_positions(job), given_bytes: 0 });
        }
    }
}
