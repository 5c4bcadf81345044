//! Shares the swarm among a gateway's keys. journal/fair-turns.md says why in this way.

mod capacity;
mod line;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::http::StatusCode;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

pub use self::capacity::Capacity;
pub use self::line::Size;
use self::line::{Line, Signal, Stage, Ticket};
use crate::error::ApiError;
use crate::keys::Account;

/// A session may then ask for a chain for 14 s, and still has its first token or its refusal within 30 s.
const LONGEST_WAIT: Duration = Duration::from_secs(12);
/// A session that has lost time here, and has no chain by now, is refused. Later it is not refused any more.
const LATEST_REFUSAL: Duration = Duration::from_secs(28);
/// How often a session that waits looks at what time alone may have changed, or asks again for the room that it is owed.
const LOOK_EVERY: Duration = Duration::from_millis(250);

const NO_ROOM: &str = "the swarm had no room for this request in time; retry later";

/// A spare session that has not ended this long after it was told to is not being read.
const TIME_TO_GIVE_WAY: Duration = Duration::from_secs(1);

pub fn gave_way() -> ApiError {
    ApiError::unavailable("busy", "others need the spare room that this request had")
}

/// The line of all sessions.
#[derive(Clone, Default)]
pub struct Turns(Arc<Mutex<Line>>);

impl Turns {
    pub fn new(is_shared: bool) -> Turns {
        let turns = Turns::default();
        turns.line().is_shared = is_shared;
        turns
    }

    /// For a session of this `size`, in a swarm that now has this `capacity`.
    pub fn join(&self, account: Arc<Account>, is_spare: bool, size: Size, capacity: Capacity) -> Turn {
        let mut line = self.line();
        line.capacity = capacity;
        let (ticket, signal) = line.join(&account, is_spare, size);
        account.waiting.inc();
        let is_delayed = *signal.borrow() == Signal::Wait;
        let (turns, joined, stage) = (self.clone(), Instant::now(), Stage::Waiting);
        Turn { turns, account, ticket, signal, is_spare, joined, stage, is_delayed, has_chain: false }
    }

    fn line(&self) -> MutexGuard<'_, Line> {
        self.0.lock().expect("nothing panics with the lock")
    }
}

/// One session's place in the line, and then in its key's share, until it is dropped.
pub struct Turn {
    pub account: Arc<Account>,
    turns: Turns,
    ticket: Ticket,
    signal: watch::Receiver<Signal>,
    is_spare: bool,
    pub joined: Instant,
    stage: Stage,
    has_chain: bool,
    /// Whether it has lost time here, of which the swarm's client knows nothing.
    is_delayed: bool,
}

impl Turn {
    /// Waits until the session may start.
    pub async fn wait(&mut self) -> Result<(), ApiError> {
        while timeout(LOOK_EVERY, self.signal.wait_for(|&signal| signal != Signal::Wait)).await.is_err() {
            if self.joined.elapsed() >= LONGEST_WAIT {
                return Err(self.refusal());
            }
            self.turns.line().call();
        }
        if self.stage == Stage::Waiting {
            self.account.waiting.dec();
            self.account.open.inc();
            self.stage = Stage::Starting;
        }
        Ok(())
    }

    /// The session's `next` event, once it may have that, unless it must end first.
    pub async fn allow<T>(&mut self, next: impl Future<Output = T>) -> Result<T, ApiError> {
        let Turn { turns, ticket, signal, .. } = self;
        let (is_spare, has_chain, is_running) = (self.is_spare, self.has_chain, self.stage == Stage::Running);
        let rested = async {
            while is_spare && is_running && turns.line().must_rest(ticket) {
                sleep(LOOK_EVERY).await;
            }
            next.await
        };
        let deadline = self.joined + LATEST_REFUSAL;
        let reason = tokio::select! {
            biased;
            _ = signal.wait_for(|&signal| signal == Signal::GiveWay), if is_spare => return Err(gave_way()),
            event = rested => return Ok(event),
            () = async { tokio::time::sleep_until(deadline).await }, if self.is_delayed && !has_chain => NO_ROOM,
        };
        Err(ApiError::unavailable("busy", reason))
    }

    /// Whether the session goes on although it has been told to give way. That is known by its end at the latest.
    pub fn overstays(&self) -> impl Future<Output = bool> + use<> {
        let mut signal = self.signal.clone();
        async move {
            let is_told = signal.wait_for(|&signal| signal == Signal::GiveWay).await.is_ok();
            is_told && timeout(TIME_TO_GIVE_WAY, signal.wait_for(|_| false)).await.is_err()
        }
    }

    pub fn on_chain(&mut self) {
        self.has_chain = true;
        if self.stage == Stage::Owed {
            self.advance(Stage::Starting);
        }
    }

    pub fn on_output(&mut self) {
        self.advance(Stage::Running);
    }

    fn advance(&mut self, stage: Stage) {
        if std::mem::replace(&mut self.stage, stage) != stage {
            self.turns.line().advance(&self.ticket, Some(stage));
        }
    }

    /// The session has been refused as busy. Says whether to start it again, when it is time to.
    pub async fn outlasts_refusal(&mut self, stall_timeout: Duration) -> bool {
        // It was the line that refused it. No room is owed to a session that the swarm has never seen.
        if self.stage == Stage::Waiting {
            return false;
        }
        let waited = self.joined.elapsed();
        let goes_on = if waited < LATEST_REFUSAL {
            (self.stage, self.has_chain) = (Stage::Owed, false);
            self.turns.line().claim_room(&self.ticket)
        } else {
            self.is_delayed && self.has_chain && !self.is_spare && waited < stall_timeout
        };
        if goes_on {
            self.is_delayed = true;
            sleep(LOOK_EVERY).await;
        }
        goes_on
    }

    fn refusal(&self) -> ApiError {
        if !self.turns.line().is_at_limit(&self.ticket) {
            return ApiError::unavailable("busy", NO_ROOM);
        }
        let most = self.account.max_sessions.load(Relaxed);
        let advice =
            format!("this key has all of its max_sessions, which is {most}; retry when one has ended");
        ApiError::new(StatusCode::TOO_MANY_REQUESTS, "busy", advice)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.stage == Stage::Waiting { &self.account.waiting } else { &self.account.open }.dec();
        self.turns.line().advance(&self.ticket, None);
    }
}
