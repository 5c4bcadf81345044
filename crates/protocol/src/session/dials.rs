//! How many strangers a session may call at once.
//!
//! Each is a handshake, which costs far more CPU than a message, and the sessions of a lost peer all search at
//! the same moment. So a search widens by rounds, for as long as it has found nothing and its client keeps up.

use std::time::Duration;

use crate::Time;
use crate::strain::Strain;

const FIRST_WIDTH: u32 = 16;
const WIDENING: u32 = 3;
/// Near holders answer within this, and three rounds reach hundreds in time to tell of a hole.
const ROUND: Duration = Duration::from_millis(80);

#[derive(Default)]
pub(super) struct Dials {
    /// How often it has widened since the last token.
    widened: u32,
    left: u32,
    /// Set while some holders have not been called.
    pub next_round: Option<Time>,
}

impl Dials {
    pub fn begin_round(&mut self, strain: &Strain) {
        let was_cut_short = self.next_round.take().is_some();
        self.widened = if strain.is_behind() { 0 } else { self.widened + u32::from(was_cut_short) };
        self.left = FIRST_WIDTH * WIDENING.pow(self.widened);
    }

    /// Whether one more may be dialed in this round.
    pub fn take(&mut self, now: Time, strain: &Strain) -> bool {
        if self.left == 0 {
            self.next_round = Some(now + ROUND + strain.slack());
            return false;
        }
        self.left -= 1;
        true
    }

    /// Whether the last round left holders out, so that their silence proves nothing.
    pub fn is_unfinished(&self) -> bool {
        self.next_round.is_some()
    }

    /// Whether the last round has yet to be given time for its answers.
    pub fn is_waiting(&self, now: Time) -> bool {
        self.next_round.is_some_and(|at| now < at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn widths(strain: &Strain) -> [usize; 3] {
        let mut dials = Dials::default();
        [(); 3].map(|()| {
            dials.begin_round(strain);
            (0..1000).filter(|_| dials.take(Time::ZERO, strain)).count()
        })
    }

    #[test]
    fn a_search_widens_only_while_its_client_keeps_up() {
        let mut strain = Strain::default();
        assert_eq!(widths(&strain), [16, 48, 144]);
        strain.on_woken(Time::ZERO, Duration::from_millis(50));
        assert_eq!(widths(&strain), [16, 16, 16]);
    }
}
