//! A limit on the memory that many holders take together, at the word of others.
//!
//! When it is passed, the source address that holds the most loses its largest holder, until the rest fits.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use futures::task::AtomicWaker;
use relay_protocol::SourceIp;
use rustc_hash::FxHashMap;

#[derive(Clone)]
pub struct Budget(Arc<Mutex<Ledger>>);

#[derive(Default)]
struct Ledger {
    most: usize,
    total: usize,
    /// Only those that hold something.
    sources: FxHashMap<SourceIp, Holders>,
    last_id: u64,
}

#[derive(Default)]
struct Holders {
    total: usize,
    holders: FxHashMap<u64, (usize, Arc<Eviction>)>,
}

#[derive(Default)]
struct Eviction {
    is_due: AtomicBool,
    holder: AtomicWaker,
}

/// One holder's part of a budget. The default belongs to none, and is never evicted.
#[derive(Default)]
pub struct Share {
    budget: Option<Budget>,
    source: SourceIp,
    id: u64,
    bytes: usize,
    eviction: Arc<Eviction>,
}

impl Budget {
    pub fn new(most_bytes: usize) -> Budget {
        Budget(Arc::new(Mutex::new(Ledger { most: most_bytes, ..Ledger::default() })))
    }

    pub fn share(&self, source: SourceIp) -> Share {
        let mut ledger = self.ledger();
        ledger.last_id += 1;
        Share { budget: Some(self.clone()), source, id: ledger.last_id, bytes: 0, eviction: Arc::default() }
    }

    fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().expect("nothing panics with the ledger")
    }
}

impl Ledger {
    fn remove(&mut self, source: SourceIp, id: u64) -> Option<Arc<Eviction>> {
        let its = self.sources.get_mut(&source)?;
        let (bytes, eviction) = its.holders.remove(&id)?;
        (its.total, self.total) = (its.total - bytes, self.total - bytes);
        if its.holders.is_empty() {
            self.sources.remove(&source);
        }
        Some(eviction)
    }

    fn evict_largest(&mut self) {
        let (&source, its) = self.sources.iter().max_by_key(|(_, its)| its.total).expect("some hold it");
        let (_, id) = its.holders.iter().map(|(&id, &(bytes, _))| (bytes, id)).max().expect("it has some");
        let eviction = self.remove(source, id).expect("just found");
        eviction.is_due.store(true, Ordering::Release);
        eviction.holder.wake();
    }
}

impl Share {
    /// Says how much it holds now. That may evict this holder or others.
    pub fn set(&mut self, bytes: usize) {
        let has_changed = std::mem::replace(&mut self.bytes, bytes) != bytes;
        let Some(budget) = self.budget.as_ref().filter(|_| has_changed) else { return };
        let ledger = &mut *budget.ledger();
        ledger.remove(self.source, self.id);
        if bytes > 0 && !self.is_evicted() {
            let its = ledger.sources.entry(self.source).or_default();
            its.holders.insert(self.id, (bytes, self.eviction.clone()));
            (its.total, ledger.total) = (its.total + bytes, ledger.total + bytes);
        }
        while ledger.total > ledger.most {
            ledger.evict_largest();
        }
    }

    /// If so, it is no longer counted, and must give up all that it holds, or some and [`Share::rejoin`].
    pub fn is_evicted(&self) -> bool {
        self.eviction.is_due.load(Ordering::Acquire)
    }

    /// After an eviction, for a holder that has given up enough to go on. It must then say what it holds.
    pub fn rejoin(&mut self) {
        self.bytes = 0;
        self.eviction.is_due.store(false, Ordering::Release);
    }

    /// The task is also woken when the share is dropped.
    pub fn poll_evicted(&self, cx: &Context<'_>) -> Poll<()> {
        self.eviction.holder.register(cx.waker());
        if self.is_evicted() { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set(0);
        self.eviction.holder.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::puppet::Sleeper;

    #[test]
    fn the_address_that_holds_most_loses_its_largest_holder_and_not_the_one_that_came_last() {
        let (budget, (sleeper, waker)) = (Budget::new(100), Sleeper::with_waker());
        let mut shares = [1, 1, 1, 2].map(|source| budget.share(SourceIp(source)));
        assert!(shares[1].poll_evicted(&Context::from_waker(&waker)).is_pending());
        shares.iter_mut().zip([20, 30, 20, 40]).for_each(|(share, bytes)| share.set(bytes));
        assert_eq!(shares.each_ref().map(Share::is_evicted), [false, true, false, false]);
        assert!(sleeper.was_woken());

        drop(shares);
        assert!(budget.ledger().total == 0 && budget.ledger().sources.is_empty());
    }
}
