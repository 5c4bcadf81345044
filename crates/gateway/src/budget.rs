//! The memory that requests hold, from their first byte until their answer has been sent.
//!
//! What is charged is an estimate, made before or as the memory is taken. It can be refused, so all of it is charged before a
//! request's sessions start. What an answer takes after that is in [`growth`](crate::growth).

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::http::StatusCode;

use crate::error::ApiError;

/// For all requests together. One that does not fit beside the others is refused as busy.
const SHARED_BYTES: usize = 512 << 20;
/// For one request. It could not be answered at any time, so that is its caller's fault.
pub const MOST_BYTES_EACH: usize = 256 << 20;
/// A request that needs no more is never refused, so large ones cannot shut ordinary ones out. The limit on connections
/// bounds how many there are.
pub const FREE_BYTES: usize = 128 << 10;

/// What a JSON value takes while it is parsed or being built, with room for its list to grow.
pub const VALUE_BYTES: usize = 100;

/// How much is charged to all requests.
#[derive(Clone, Default)]
pub struct Budget(Arc<AtomicUsize>);

/// One request's part of the budget. Dropping it gives that back.
pub struct Charge {
    budget: Budget,
    bytes: AtomicUsize,
}

impl Budget {
    pub fn open(&self) -> Arc<Charge> {
        Arc::new(Charge { budget: self.clone(), bytes: 0.into() })
    }
}

impl Charge {
    /// After an error the request must end.
    pub fn add(&self, bytes: usize) -> Result<(), ApiError> {
        // Anything above the limit is refused alike, and this way no sum overflows.
        let bytes = bytes.min(MOST_BYTES_EACH + 1);
        let own = self.bytes.fetch_add(bytes, Relaxed) + bytes;
        let all = self.budget.0.fetch_add(bytes, Relaxed) + bytes;
        self.check_size(0)?;
        if own > FREE_BYTES && all > SHARED_BYTES {
            return Err(ApiError::unavailable("busy", "the gateway has no memory left for large requests"));
        }
        Ok(())
    }

    /// Refuses a request that would be too large by itself, with an answer of this size.
    pub fn check_size(&self, answer_bytes: usize) -> Result<(), ApiError> {
        if self.bytes.load(Relaxed).saturating_add(answer_bytes) <= MOST_BYTES_EACH {
            return Ok(());
        }
        let advice = format!(
            "the request and its answer would take over {} MiB of the gateway's memory; ask for less at once, or stream",
            MOST_BYTES_EACH >> 20
        );
        Err(ApiError::new(StatusCode::BAD_REQUEST, "too_large", advice))
    }

    /// The request now holds only this much, which cannot be refused any more.
    pub fn settle(&self, bytes: usize) {
        self.budget.0.fetch_add(bytes, Relaxed);
        self.budget.0.fetch_sub(self.bytes.swap(bytes, Relaxed), Relaxed);
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.settle(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_requests_share_the_budget_and_small_ones_always_fit() {
        let budget = Budget::default();
        let try_one = |bytes| budget.open().add(bytes).map_err(|error| error.code);
        assert_eq!(try_one(usize::MAX), Err("too_large"));

        let large = [budget.open(), budget.open()];
        large.iter().for_each(|charge| charge.add(MOST_BYTES_EACH).unwrap());
        assert_eq!([try_one(FREE_BYTES), try_one(FREE_BYTES + 1)], [Ok(()), Err("busy")]);
        large[0].settle(0);
        assert_eq!(try_one(MOST_BYTES_EACH), Ok(()));
    }
}
