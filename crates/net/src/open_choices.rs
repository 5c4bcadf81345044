//! The choices that callers have been asked for, and have yet to make.
//!
//! No token can be taken back while a choice is open. So the wait of a session whose caller leaves one open is not the swarm's doing.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use relay_protocol::SessionId;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, Sleep, sleep_until};

/// This is less than a session waits before it names a stall.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct OpenChoices {
    /// When each session's is overdue, and the same in that order. The second may have some that have been made.
    due: FxHashMap<SessionId, Instant>,
    line: VecDeque<(SessionId, Instant)>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl OpenChoices {
    pub fn on_asked(&mut self, session: SessionId) {
        let due = Instant::now() + PATIENCE;
        self.due.insert(session, due);
        self.line.push_back((session, due));
    }

    /// Its choice has been made, or the session is over.
    pub fn on_closed(&mut self, session: SessionId) {
        self.due.remove(&session);
    }

    /// The next session whose choice has been left open. Each is named once.
    pub fn poll_overdue(&mut self, cx: &mut Context<'_>) -> Poll<SessionId> {
        while self.line.pop_front_if(|(session, due)| self.due.get(session) != Some(due)).is_some() {}
        let Some(&(session, due)) = self.line.front() else { return Poll::Pending };
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(due)));
        if timer.deadline() != due {
            timer.as_mut().reset(due);
        }
        ready!(timer.as_mut().poll(cx));
        self.on_closed(session);
        Poll::Ready(session)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn only_a_choice_that_is_left_open_is_named_and_only_once() {
        let mut choices = OpenChoices::default();
        [1, 2, 3].into_iter().for_each(|session| choices.on_asked(SessionId(session)));
        [1, 3].into_iter().for_each(|session| choices.on_closed(SessionId(session)));
        assert_eq!(poll_fn(|cx| choices.poll_overdue(cx)).await, SessionId(2));
        assert!(poll_fn(|cx| Poll::Ready(choices.poll_overdue(cx))).await.is_pending());
    }
}
