//! A user's end of a session.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::{Stream, StreamExt};
use relay_chat::Grammar;
use relay_model::{InputError, Model};
use relay_protocol::{Advert, Floats, Listing, Request, SessionEvent, SessionId};
use tokio::sync::{mpsc, oneshot};

/// A reader tells its client of its progress after so many events.
pub(crate) const RECEIPT_EVERY: u32 = 64;

/// The events of one session, ending with `Done` or `Failed`. Dropping it cancels the session.
pub struct Session(pub(crate) Steered);

impl Stream for Session {
    type Item = SessionEvent;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<SessionEvent>> {
        Poll::Ready(ready!(self.0.poll_next_unpin(cx)).map(|event| match event {
            SteeredEvent::Session(event) => event,
            SteeredEvent::Choose(_) => unreachable!("this session samples by itself"),
        }))
    }
}

/// One that never asks.
impl From<Session> for Steered {
    fn from(session: Session) -> Steered {
        session.0
    }
}

/// A [`Session`] that asks for each token to be chosen.
pub struct Steered {
    ticket: Ticket,
    events: mpsc::UnboundedReceiver<SteeredEvent>,
    commands: mpsc::UnboundedSender<Command>,
    read: u32,
}

/// What a [`Steered`] session yields.
pub enum SteeredEvent {
    /// The session waits until this is answered.
    Choose(Choice),
    /// As in any session. Each chosen token comes back as a `Token`.
    Session(SessionEvent),
}

impl Steered {
    pub(crate) fn new(
        ticket: Ticket,
        events: mpsc::UnboundedReceiver<SteeredEvent>,
        commands: mpsc::UnboundedSender<Command>,
    ) -> Steered {
        Steered { ticket, events, commands, read: 0 }
    }

    /// Ends the answer early, as at a stop string. Unlike after a drop, a last event says whether the tokens so far stand.
    pub fn finish(&self) {
        let _ = self.commands.send(Command::Finish(self.ticket));
    }
}

impl Stream for Steered {
    type Item = SteeredEvent;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<SteeredEvent>> {
        let Some(event) = ready!(self.events.poll_recv(cx)) else { return Poll::Ready(None) };
        self.read += 1;
        if self.read.is_multiple_of(RECEIPT_EVERY) {
            let _ = self.commands.send(Command::Receipt(self.ticket));
        }
        Poll::Ready(Some(event))
    }
}

impl Drop for Steered {
    fn drop(&mut self) {
        let _ = self.commands.send(Command::Cancel(self.ticket));
    }
}

/// The next token is the caller's to choose.
pub struct Choice {
    pub(crate) session: SessionId,
    pub(crate) position: u32,
    pub(crate) activation: Floats,
    pub(crate) model: Arc<Model>,
    pub(crate) commands: mpsc::WeakUnboundedSender<Command>,
}

impl Choice {
    /// The position that the token is to follow.
    pub fn position(&self) -> u32 {
        self.position
    }

    /// Runs the model's head, on the caller's thread: one logit for each token of the vocabulary.
    pub fn logits(&self) -> Vec<f32> {
        self.model.logits(&self.activation)
    }

    /// The last block's output, which [`Model::sample`] or a [`Sampler`](relay_chat::Sampler) picks a token from.
    pub fn activation(&self) -> &[f32] {
        &self.activation
    }

    /// Lets the session go on with `token`. After an error it still waits; after a success it ignores more.
    pub fn pick(&self, token: u32) -> Result<(), InputError> {
        let vocabulary = self.model.info().vocabulary;
        if token >= vocabulary {
            return Err(InputError::UnknownToken { token, vocabulary });
        }
        if let Some(commands) = self.commands.upgrade() {
            let _ = commands.send(Command::Pick { session: self.session, position: self.position, token });
        }
        Ok(())
    }
}

/// Names a session before the state machine has.
pub(crate) type Ticket = u64;

pub(crate) enum Command {
    Ask {
        ticket: Ticket,
        request: Box<Request>,
        /// What its drafts must keep to.
        grammar: Option<Box<Grammar>>,
        /// Nobody has said whether to verify it.
        follows_default: bool,
        /// How long its user has waited already.
        waited: Duration,
        events: mpsc::UnboundedSender<SteeredEvent>,
    },
    /// The reader has taken another [`RECEIPT_EVERY`] events.
    Receipt(Ticket),
    Pick {
        session: SessionId,
        position: u32,
        token: u32,
    },
    Finish(Ticket),
    Cancel(Ticket),
    Survey(oneshot::Sender<Vec<Arc<Advert>>>),
    List(oneshot::Sender<Listing>),
    Recall(oneshot::Sender<Vec<Arc<Advert>>>),
}
