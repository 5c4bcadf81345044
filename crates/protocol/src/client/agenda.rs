//! A client's sessions, and which of them have something to do. A gateway has a thousand, and nearly every input concerns
//! only one.

use std::collections::{BTreeMap, BTreeSet};

use super::session::Session;
use crate::{SessionId, Time};

#[derive(Default)]
pub(super) struct Agenda {
    /// Each with when it is next due.
    sessions: BTreeMap<SessionId, (Time, Box<Session>)>,
    order: BTreeSet<(Time, SessionId)>,
    /// Those that may have changed since they were last advanced.
    touched: Vec<SessionId>,
}

impl Agenda {
    pub fn len(&self) -> usize {
        self.sessions.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Session> {
        self.sessions.values().map(|(_, session)| &**session)
    }

    pub fn insert(&mut self, id: SessionId, session: Session) {
        self.sessions.insert(id, (Time::ZERO, Box::new(session)));
        self.touched.push(id);
    }

    pub fn remove(&mut self, id: SessionId) -> Option<Box<Session>> {
        let (due, session) = self.sessions.remove(&id)?;
        self.order.remove(&(due, id));
        Some(session)
    }

    /// One session, which will be advanced next time.
    pub fn touch(&mut self, id: SessionId) -> Option<&mut Session> {
        self.touched.push(id);
        self.sessions.get_mut(&id).map(|(_, session)| &mut **session)
    }

    pub fn touch_all(&mut self) -> impl Iterator<Item = &mut Session> {
        self.touched.extend(self.sessions.keys());
        self.sessions.values_mut().map(|(_, session)| &mut **session)
    }

    /// Has `advance` say when each that is touched or due is next due, the oldest first. Never means that it is over.
    pub fn advance(&mut self, now: Time, mut advance: impl FnMut(&mut Session) -> Option<Time>) {
        self.touched.extend(self.order.iter().take_while(|&&(due, _)| due <= now).map(|&(_, id)| id));
        self.touched.sort_unstable();
        self.touched.dedup();
        for id in self.touched.drain(..) {
            let Some((due, session)) = self.sessions.get_mut(&id) else { continue };
            let next = advance(session);
            self.order.remove(&(*due, id));
            if let Some(next) = next {
                *due = next;
                self.order.insert((next, id));
            } else {
                self.sessions.remove(&id);
            }
        }
    }

    pub fn next(&self) -> Option<Time> {
        self.order.first().map(|&(due, _)| due)
    }
}
