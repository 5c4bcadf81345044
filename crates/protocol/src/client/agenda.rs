//! A client's sessions, and which of them have something to do.
//!
//! A gateway has a thousand, and nearly every input concerns only one.

use std::collections::{BTreeMap, BTreeSet};

use crate::session::{Panel, Session};
use crate::{SessionId, Time};

#[derive(Default)]
pub(super) struct Agenda {
    /// Each with when it is next due.
    panels: BTreeMap<SessionId, (Time, Box<Panel>)>,
    order: BTreeSet<(Time, SessionId)>,
    /// Those that may have changed since they were last advanced.
    stirred: Vec<SessionId>,
}

impl Agenda {
    pub fn len(&self) -> usize {
        self.panels.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Panel> {
        self.panels.values().map(|(_, panel)| &**panel)
    }

    pub fn insert(&mut self, id: SessionId, panel: Panel) {
        self.panels.insert(id, (Time::ZERO, Box::new(panel)));
        self.stirred.push(id);
    }

    pub fn remove(&mut self, id: SessionId) -> Option<Box<Panel>> {
        let (due, panel) = self.panels.remove(&id)?;
        self.order.remove(&(due, id));
        Some(panel)
    }

    pub fn stir(&mut self, id: SessionId) -> Option<&mut Panel> {
        self.stirred.push(id);
        self.panels.get_mut(&id).map(|(_, panel)| &mut **panel)
    }

    pub fn stir_all(&mut self) -> impl Iterator<Item = &mut Panel> {
        self.stirred.extend(self.panels.keys());
        self.panels.values_mut().map(|(_, panel)| &mut **panel)
    }

    /// The strands of all sessions, which are stirred.
    pub fn strands(&mut self) -> impl Iterator<Item = &mut Session> {
        self.stir_all().flat_map(Panel::sessions)
    }

    /// Has `advance` say when each that is stirred or due is next due, the oldest first. Never means that it is over.
    pub fn advance(&mut self, now: Time, mut advance: impl FnMut(&mut Panel) -> Option<Time>) {
        self.stirred.extend(self.order.iter().take_while(|&&(due, _)| due <= now).map(|&(_, id)| id));
        self.stirred.sort_unstable();
        self.stirred.dedup();
        for id in self.stirred.drain(..) {
            let Some((due, panel)) = self.panels.get_mut(&id) else { continue };
            let next = advance(panel);
            self.order.remove(&(*due, id));
            if let Some(next) = next {
                *due = next;
                self.order.insert((next, id));
            } else {
                self.panels.remove(&id);
            }
        }
    }

    pub fn next(&self) -> Option<Time> {
        self.order.first().map(|&(due, _)| due)
    }
}
