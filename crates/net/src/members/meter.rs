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
    /// The days that have been begun without what was saved for them earlier. The date can come back to any day.
    unread: BTreeSet<Day>,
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
        Day((relay_clock::unix_time().as_secs() / DAY_S) as u16)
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

    /// So many are kept in memory. Those that a wrong date has made do not crowd the true ones out.
    pub const KEPT_DAYS: usize = 2 * Meter::MOST_DAYS as usize;

    /// Counts on from those of earlier runs.
    pub fn new(days: BTreeMap<Day, Counts>) -> Meter {
        Meter(Arc::new(Mutex::new(Book { days, ..Book::default() })))
    }

    /// Gives `save` each day that has changed since it last returned true for it. To a day that it has begun anew, it first adds
    /// what `read` gives. While that fails, the day is not saved. Calls must take turns.
    pub fn save_changes(
        &self,
        mut read: impl FnMut(Day) -> Option<Counts>,
        mut save: impl FnMut(Day, &Counts) -> bool,
    ) {
        let changed = std::mem::take(&mut self.lock().changed);
        for day in changed {
            let is_unread = self.lock().unread.contains(&day);
            let earlier = if is_unread { read(day) } else { Some(Counts::new()) };
            let counts = earlier.map(|earlier| self.lock().complete(day, earlier));
            if !counts.is_some_and(|counts| save(day, &counts)) {
                self.lock().changed.insert(day);
            }
        }
        let Book { days, changed, .. } = &mut *self.lock();
        if let Some(&first) = days.keys().nth_back(Meter::KEPT_DAYS - 1) {
            days.retain(|day, _| *day >= first || changed.contains(day));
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

impl Book {
    fn add(&mut self, day: Day, name: &MemberName, given: Given) {
        if !self.days.contains_key(&day) {
            self.unread.insert(day);
        }
        self.changed.insert(day);
        *self.days.entry(day).or_default().entry(name.clone()).or_default() += given;
    }

    fn complete(&mut self, day: Day, earlier: Counts) -> Counts {
        self.unread.remove(&day);
        let counts = self.days.entry(day).or_default();
        earlier.into_iter().for_each(|(name, given)| *counts.entry(name).or_default() += given);
        counts.clone()
    }
}

impl Account {
    pub fn add(&self, given: Given) {
        let Account(meter, name) = self;
        meter.lock().add(Day::today(), name, given);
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn no_leap_of_the_date_and_no_failure_of_the_disk_loses_a_count_or_doubles_it() {
        let (name, rng) = (MemberName::founder(), RefCell::new(StdRng::seed_from_u64(1)));
        let (disk, mut truth) = (RefCell::new(BTreeMap::<Day, Counts>::new()), BTreeMap::new());
        let save = |meter: &Meter, failures: f64| {
            let works = || !rng.borrow_mut().random_bool(failures);
            meter.save_changes(
                |day| works().then(|| disk.borrow().get(&day).cloned().unwrap_or_default()),
                // A save may fail after it has replaced the file.
                |day, counts| {
                    works().then(|| disk.borrow_mut().insert(day, counts.clone())).is_some() && works()
                },
            );
        };
        for _run in 0..3 {
            let meter = Meter::default();
            for _ in 0..2000 {
                let day = Day(rng.borrow_mut().random_range(0..2 * Meter::KEPT_DAYS as u16));
                meter.lock().add(day, &name, Given { block_positions: 1, given_bytes: 0 });
                *truth.entry(day).or_insert(0) += 1;
                save(&meter, 0.3);
            }
            save(&meter, 0.0);
            assert!(meter.since(Day(0)).len() <= Meter::KEPT_DAYS);
        }
        let saved = disk.take().into_iter().map(|(day, counts)| (day, counts[&name].block_positions));
        assert_eq!(BTreeMap::from_iter(saved), truth);
    }
}
