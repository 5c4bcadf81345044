//! The samples that a client's socket gives to [`congestion`](super::congestion).

use std::time::{Duration, Instant};

/// A sample is a system call, and a busy connection must not outvote the others.
const SHORTEST_SAMPLE: Duration = Duration::from_millis(100);
/// After a longer silence, what was lost may have been lost in a cut. This allows for a retransmission at its longest wait.
const LONGEST_SAMPLE: Duration = Duration::from_millis(1500);

/// How many segments with data a socket has sent, and how many segments it has sent again.
#[derive(Clone, Copy)]
pub struct Sent {
    pub all: u32,
    pub again: u32,
}

#[derive(Default)]
pub struct Losses(Option<(Instant, Sent)>);

impl Losses {
    /// To be called when bytes have come in. Now and then it returns the share of segments that were sent again since it last looked.
    pub fn on_heard(&mut self, now: Instant, look: impl FnOnce() -> Option<Sent>) -> Option<f32> {
        if self.0.is_some_and(|(at, _)| now - at < SHORTEST_SAMPLE) {
            return None;
        }
        let sent = look()?;
        let (at, before) = self.0.replace((now, sent))?;
        let (all, again) = (sent.all.wrapping_sub(before.all), sent.again.wrapping_sub(before.again));
        (all > 0 && now - at < LONGEST_SAMPLE).then(|| again.min(all) as f32 / all as f32)
    }
}

#[test]
fn only_what_is_lost_between_two_signs_of_life_counts() {
    let (start, mut losses) = (Instant::now(), Losses::default());
    let mut hear =
        |ms, all, again| losses.on_heard(start + Duration::from_millis(ms), || Some(Sent { all, again }));
    assert_eq!(hear(0, 1, 3), None, "those were its SYNs");
    assert_eq!(hear(50, 3, 3), None, "it is too soon");
    assert_eq!(hear(400, 5, 4), Some(0.25));
    assert_eq!(hear(800, 5, 4), None, "it has sent nothing");
    assert_eq!(hear(4000, 11, 9), None, "that may have been a cut");
    assert_eq!(hear(4200, 13, 9), Some(0.0));
}
