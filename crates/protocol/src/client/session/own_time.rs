//! How long a prompt has taken by itself so far. A forecast rests on adverts, which may overstate a link or leave attention out.

use std::time::Duration;

use crate::Time;

/// A longer time without progress is put down to a fault or a queue.
const LONGEST_ADVANCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct OwnTime {
    /// The most positions that have passed every block, and since when.
    done: u32,
    advanced: Option<Time>,
    total: Duration,
}

impl OwnTime {
    pub fn total(&self) -> Duration {
        self.total
    }

    /// Takes how many positions have passed every block, on peers that each serve at most so many `others`.
    pub fn on_done(&mut self, now: Time, done: u32, others: u32) {
        if done > self.done {
            let took = self.advanced.replace(now).map(|at| now - at).filter(|&it| it <= LONGEST_ADVANCE);
            (self.done, self.total) = (done, self.total + took.unwrap_or_default() / (1 + others));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::testing::at;

    #[test]
    fn pauses_fresh_starts_and_the_shares_of_others_do_not_count() {
        let mut own = OwnTime::default();
        let reports =
            [(1, 10, 0), (3, 20, 0), (13, 30, 0), (15, 10, 0), (19, 20, 0), (23, 40, 0), (26, 50, 2)];
        reports.into_iter().for_each(|(second, done, others)| own.on_done(at(1000 * second), done, others));
        assert_eq!(own.total(), Duration::from_secs(3));
    }
}
