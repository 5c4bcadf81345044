//! The memory of answers, which grow token by token. Streams have a budget of this kind apart from the others.
//!
//! Nobody knows at the start how long an answer will be, and reserving each one's limit would leave room for a few dozen chats.
//! So they share a budget that no request can fill. One that finds it full waits, and newcomers are refused meanwhile.
//! One at a time may draw on a reserve until it is finished, so that they cannot all wait for each other. If even that one
//! finds no room, finished answers have it, and those that are read too slowly make way. So every wait ends.

use std::sync::Arc;

use tokio::sync::watch;
use tokio::time::Instant;

use crate::budget::{FREE_BYTES, MOST_BYTES_EACH};
use crate::error::ApiError;
use crate::socket::WRITE_TIMEOUT;

/// For all answers together: about a million tokens.
const SHARED_BYTES: usize = 128 << 20;

#[derive(Clone, Default)]
pub struct Growth(Arc<watch::Sender<State>>);

#[derive(Default)]
struct State {
    /// Of all answers, what each has beyond [`FREE_BYTES`].
    bytes: usize,
    is_reserve_taken: bool,
    /// The answer that has the reserve is waiting too.
    is_stuck: bool,
}

/// One answer's part. Dropping it gives that back.
pub struct Share {
    growth: Growth,
    bytes: usize,
    has_reserve: bool,
    finished: Option<Instant>,
}

impl Growth {
    /// Lets in an answer that may come to `most_bytes`.
    pub fn admit(&self, most_bytes: usize) -> Result<Share, ApiError> {
        // Well before a running answer would have to wait.
        if most_bytes > FREE_BYTES && self.0.borrow().bytes > SHARED_BYTES / 2 {
            let advice = "the gateway has no memory left for long answers; retry, or ask for fewer tokens";
            return Err(ApiError::unavailable("busy", advice));
        }
        Ok(Share { growth: self.clone(), bytes: 0, has_reserve: false, finished: None })
    }
}

impl Share {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Waits until there is room for `more`.
    pub async fn grow(&mut self, more: usize) {
        // Only those who wait are subscribed.
        if self.try_to_grow(more) {
            return;
        }
        let mut changes = self.growth.0.subscribe();
        while !self.try_to_grow(more) {
            changes.changed().await.expect("the share holds the sender");
        }
    }

    fn try_to_grow(&mut self, more: usize) -> bool {
        let (charged, mut fits) = (charged(self.bytes + more) - charged(self.bytes), false);
        self.growth.0.send_if_modified(|state| {
            if charged > 0 && state.bytes + charged > SHARED_BYTES && !state.is_reserve_taken {
                (state.is_reserve_taken, self.has_reserve) = (true, true);
            }
            let reserve = if self.has_reserve { MOST_BYTES_EACH } else { 0 };
            fits = charged == 0 || state.bytes + charged <= SHARED_BYTES + reserve;
            if self.has_reserve {
                state.is_stuck = !fits;
            }
            if fits {
                (state.bytes, self.bytes) = (state.bytes + charged, self.bytes + more);
            }
            // Nobody who waits is helped by this.
            false
        });
        fits
    }

    /// Gives some back.
    pub fn shrink(&mut self, less: usize) {
        let freed = charged(self.bytes) - charged(self.bytes - less);
        self.bytes -= less;
        self.growth.0.send_if_modified(|state| {
            state.bytes -= freed;
            freed > 0
        });
    }

    /// Whether it holds memory that another answer is waiting for.
    pub fn is_wanted(&self) -> bool {
        charged(self.bytes) > 0 && self.growth.0.receiver_count() > 0
    }

    /// The answer is finished, and holds this much until it has been read.
    pub fn settle(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        self.finished = Some(Instant::now());
        self.growth.0.send_modify(|state| {
            if std::mem::take(&mut self.has_reserve) {
                (state.is_reserve_taken, state.is_stuck) = (false, false);
            }
            state.bytes = state.bytes - charged(before) + charged(bytes);
        });
    }

    /// Whether its caller has had ample time to read it, and no running answer can go on until it is gone.
    pub fn is_in_the_way(&self) -> bool {
        let is_overdue = self.finished.is_some_and(|finished| finished.elapsed() >= WRITE_TIMEOUT);
        is_overdue && charged(self.bytes) > 0 && self.growth.0.borrow().is_stuck
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.settle(0);
    }
}

fn charged(bytes: usize) -> usize {
    bytes.saturating_sub(FREE_BYTES)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn newcomers_are_refused_before_an_answer_waits_and_one_answer_always_goes_on() {
        let growth = Growth::default();
        let [mut first, mut second] = [(); 2].map(|()| growth.admit(usize::MAX).unwrap());
        first.grow(SHARED_BYTES * 3 / 4).now_or_never().unwrap();
        assert_eq!(growth.admit(usize::MAX).err().unwrap().code, "busy");
        second.grow(SHARED_BYTES / 4).now_or_never().unwrap();
        first.grow(SHARED_BYTES).now_or_never().unwrap();

        let mut waiting = Box::pin(second.grow(SHARED_BYTES / 4));
        assert!(waiting.as_mut().now_or_never().is_none());
        growth.admit(FREE_BYTES).unwrap().grow(FREE_BYTES).now_or_never().unwrap();
        assert!(waiting.as_mut().now_or_never().is_none());

        first.settle(SHARED_BYTES);
        assert!(waiting.now_or_never().is_some(), "the reserve has passed to it");
        drop((first, second));
        assert_eq!(growth.0.borrow().bytes, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_that_is_read_too_slowly_makes_way_only_if_no_running_one_can_go_on() {
        let growth = Growth::default();
        let [mut running, mut old, mut recent] = [(); 3].map(|()| growth.admit(usize::MAX).unwrap());
        old.settle(MOST_BYTES_EACH);
        tokio::time::sleep(WRITE_TIMEOUT).await;
        recent.settle(SHARED_BYTES / 2);
        running.grow(SHARED_BYTES / 4).now_or_never().unwrap();
        assert!(!old.is_in_the_way());

        let mut waiting = Box::pin(running.grow(SHARED_BYTES / 2));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert!(old.is_in_the_way() && !recent.is_in_the_way());
        drop(old);
        assert!(waiting.now_or_never().is_some() && !growth.0.borrow().is_stuck);
    }
}
