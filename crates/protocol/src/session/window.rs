//! How far the ring may run ahead of its client.
//!
//! A ring does not wait for the client, so a client that is short of CPU would be sent rows faster than it reads them,
//! until every answer to it waited behind a whole window. Such a client shuts the window and passes each token on
//! itself, after a rest. That leaves it time for repairs, which a queue of the same length would not.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use crate::{Rng, Time};

/// In tokens. It is moved on when half is used.
pub(super) const WINDOW: u32 = 32;
/// For how many tokens it stays shut once the client has caught up. By chance, or all would open together.
const SHUT_FOR: Range<u32> = 4..24;

/// The most of a token's time that is rest.
const MOST_REST: f32 = 0.6;
const LONGEST_REST: Duration = Duration::from_millis(800);

#[derive(Clone)]
pub(super) struct Window {
    /// The ring may send tokens for positions before this.
    pub end: u32,
    shut_until: u32,
    /// The last token is not passed on before this.
    pub rested: Time,
}

impl Window {
    pub fn new(prompt: u32) -> Window {
        Window { end: prompt + WINDOW, shut_until: 0, rested: Time::ZERO }
    }

    /// The client has picked the token for `position`, as it does once a `rhythm`. True if the end has moved.
    pub fn advance(&mut self, now: Time, brake: f32, rng: &mut Rng, position: u32, rhythm: Duration) -> bool {
        let before = self.end;
        if brake > 0.0 {
            (self.end, self.shut_until) = (self.end.min(position), position + rng.random_range(SHUT_FOR));
            self.rested = now + rhythm.mul_f32(brake * MOST_REST).min(LONGEST_REST);
        } else if position >= self.shut_until && position + WINDOW / 2 >= self.end {
            self.end = position + WINDOW;
        }
        self.end != before
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_client_that_is_behind_rests_and_opens_the_window_again_once_it_has_caught_up() {
        let (rhythm, rng) = (Duration::from_millis(500), &mut Rng::seed_from_u64(1));
        let mut window = Window::new(10);
        window.advance(Time::ZERO, 1.0, rng, 11, rhythm);
        assert_eq!(window.end, 11);
        assert!((rhythm / 2..rhythm).contains(&(window.rested - Time::ZERO)));

        let rested = window.rested;
        let opened = (12..100).find(|&position| window.advance(rested, 0.0, rng, position, rhythm)).unwrap();
        assert!(SHUT_FOR.contains(&(opened - 11)));
        assert_eq!((window.end, window.rested), (opened + WINDOW, rested));
    }
}
