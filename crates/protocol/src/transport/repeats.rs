//! The messages that are sent again when a new connection replaces a silent one, so that no question waits for its next turn.

use std::collections::VecDeque;

use crate::{Message, Time};

use super::settings::{DIAL_TIMEOUT, USER_TIMEOUT};

/// Older ones are left to the state machine, which asks again by itself.
const MOST: usize = 64;

/// The latest messages of one connection, with no gap between them. The lab's simulator keeps them too.
pub struct Repeats<T> {
    latest: VecDeque<(Time, T)>,
    /// While its node is being dialed beside it, more than one is kept.
    keeps_all_until: Time,
}

impl<T> Default for Repeats<T> {
    fn default() -> Self {
        Repeats { latest: VecDeque::new(), keeps_all_until: Time::ZERO }
    }
}

/// Whether a message is one for [`Repeats`]: a small question, or what takes one back.
pub fn is_repeated(message: &Message) -> bool {
    use Message::{Close, Ping, Spec, Subscribe, Unsubscribe};
    matches!(message, Ping { .. } | Spec(_) | Close { .. } | Subscribe(_) | Unsubscribe { .. })
}

impl<T> Repeats<T> {
    /// Notes a message that [`is_repeated`].
    pub fn on_sent(&mut self, now: Time, message: T) {
        let kept = if now < self.keeps_all_until { MOST - 1 } else { 0 };
        self.latest.drain(..self.latest.len().saturating_sub(kept));
        self.latest.reserve_exact(1);
        self.latest.push_back((now, message));
    }

    /// A dial has begun beside the connection.
    pub fn on_dial(&mut self, now: Time) {
        self.keeps_all_until = now + 2 * DIAL_TIMEOUT;
    }

    /// Those that may not have been answered, in order.
    pub fn take(&mut self, now: Time) -> Vec<T> {
        self.latest.drain(..).filter(|(at, _)| now - *at < USER_TIMEOUT).map(|(_, message)| message).collect()
    }
}
