//! The few places for children that need much memory for one call. They are given in the order of asking.

use super::lock;
use std::sync::{Condvar, Mutex, PoisonError};

/// One may be held for minutes, by a long conversation's template.
const PLACES: u64 = 2;

static LINE: Mutex<Line> = Mutex::new(Line { asked: 0, left: 0 });
static FREED: Condvar = Condvar::new();

struct Line {
    asked: u64,
    left: u64,
}

/// Dropping it frees the place.
pub struct Place(());

impl Place {
    pub fn wait_for_one() -> Place {
        let mut line = lock(&LINE);
        let ticket = line.asked;
        line.asked += 1;
        drop(
            FREED
                .wait_while(line, |line| ticket >= line.left + PLACES)
                .unwrap_or_else(PoisonError::into_inner),
        );
        Place(())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        lock(&LINE).left += 1;
        FREED.notify_all();
    }
}
