//! How an answer comes to its normal end: only if nothing speaks against its tokens, and its sole holders pass a last test.

use super::Session;
use super::stream::Phase;
use crate::client::shared::Shared;
use crate::client::verify::last_test::Outcome;
use crate::{GenerateError, SessionEvent, Time};

impl Session {
    /// Ends it with the tokens that its user has had, as if the latest had been its last.
    pub fn finish(&mut self, now: Time, shared: &mut Shared) {
        if self.stream.phase != Phase::Closed {
            self.stream.sampling_since = None;
            self.end(now, shared, self.stream.length() - self.stream.held);
        }
    }

    /// Frees the chain of an answer that has had its last token. Its peers retain so many `positions`.
    pub(super) fn end(&mut self, now: Time, shared: &mut Shared, positions: u32) {
        if let Some(error) = self.verifier.objection(shared) {
            return self.fail(now, shared, error);
        }
        // A peer that has been asked by the time that the replica closes answers without a rest.
        self.last_test = Some(self.verifier.set_last_test(now, shared));
        self.close(now, shared, positions);
    }

    /// Tells the user how the answer has ended, or says when to look again.
    pub(super) fn await_last_test(&mut self, now: Time, shared: &mut Shared) -> Option<Time> {
        let end = match self.last_test.as_mut()?.advance(now, shared) {
            Outcome::Open(wake) => return Some(wake),
            Outcome::Passed => SessionEvent::Done(self.delivered_digest),
            Outcome::Failed(liar) => {
                self.emit(now, shared, SessionEvent::Liar(liar));
                SessionEvent::Failed(GenerateError::Disproved)
            }
        };
        self.tell(now, shared, end);
        None
    }
}
