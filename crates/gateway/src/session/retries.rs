//! Lets a caller who asks again at once go on from what was computed.
//!
//! A session's KV cache is offered to others only once it has ended, and a retry may arrive before the hang-up that it follows. So a
//! request waits a moment for an earlier one that has long been reading the same prompt.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

/// A younger one has computed little, and its twin is more likely a second user's.
const LEAST_AGE: Duration = Duration::from_secs(2);
/// Time for a hang-up to come through a proxy.
const PATIENCE: Duration = Duration::from_secs(1);

/// The latest request for each prompt and cache scope.
#[derive(Default)]
pub struct Retries {
    hasher: RandomState,
    latest: Mutex<FxHashMap<u64, Weak<Attempt>>>,
}

/// To be dropped after the request's sessions.
pub struct Attempt {
    began: Instant,
    ended: CancellationToken,
    _ends_it: DropGuard,
}

impl Retries {
    pub async fn begin(&self, cache_scope: u64, prompts: &[Vec<u32>]) -> Arc<Attempt> {
        let key = self.hasher.hash_one((cache_scope, prompts));
        let earlier = self.lock().get(&key).and_then(Weak::upgrade);
        if let Some(ended) = earlier.filter(|it| it.began.elapsed() >= LEAST_AGE).map(|it| it.ended.clone()) {
            let _ = timeout(PATIENCE, ended.cancelled()).await;
        }
        let ended = CancellationToken::new();
        let attempt =
            Arc::new(Attempt { began: Instant::now(), _ends_it: ended.clone().drop_guard(), ended });
        let mut latest = self.lock();
        if latest.len() == latest.capacity() {
            latest.retain(|_, attempt| attempt.strong_count() > 0);
        }
        latest.insert(key, Arc::downgrade(&attempt));
        attempt
    }

    fn lock(&self) -> MutexGuard<'_, FxHashMap<u64, Weak<Attempt>>> {
        self.latest.lock().expect("nothing panics with the lock")
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_same_caller_s_same_prompt_waits_and_only_until_the_hang_up() {
        let waited_ms = async |scope, token, age_s, hang_up_ms| {
            let retries = Retries::default();
            let first = retries.begin(1, &[vec![1]]).await;
            sleep(Duration::from_secs(age_s)).await;
            tokio::spawn(async move { (sleep(Duration::from_millis(hang_up_ms)).await, first).0 });
            let asked = Instant::now();
            retries.begin(scope, &[vec![token]]).await;
            asked.elapsed().as_millis()
        };
        assert_eq!([waited_ms(1, 1, 9, 200).await, waited_ms(1, 1, 9, 5000).await], [200, 1000]);
        assert_eq!(
            [waited_ms(2, 1, 9, 200).await, waited_ms(1, 2, 9, 200).await, waited_ms(1, 1, 1, 200).await],
            [0; 3]
        );
    }
}
