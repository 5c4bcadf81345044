//! Answers a client's orders for drafts, beside its network and its sampling.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};

use relay_chat::{DraftSession, Drafter, Grammar};
use relay_model::Draft;
use relay_protocol::{DraftOrder, Request, SessionId};
use rustc_hash::FxHashMap;
use tokio::task::JoinSet;

/// Further guesses wait, since each takes a thread of the runtime, and real tokens are sampled on those too.
const MOST_AT_ONCE: usize = 16;

pub struct Drafting {
    drafter: Option<Drafter>,
    sessions: FxHashMap<SessionId, Entry>,
    /// Sessions whose guess waits for a thread. Each has one order at most.
    waiting: VecDeque<SessionId>,
    running: JoinSet<(SessionId, DraftSession, Option<Draft>)>,
}

struct Entry {
    /// `None` while another thread has it.
    drafts: Option<DraftSession>,
    /// Lets a thread stop reading the prompt of a session that has ended.
    is_open: Arc<AtomicBool>,
}

impl Drafting {
    pub fn new(drafter: Option<Drafter>) -> Drafting {
        Drafting {
            drafter,
            sessions: FxHashMap::default(),
            waiting: VecDeque::new(),
            running: JoinSet::new(),
        }
    }

    /// What will guess for `request`, if it is to have drafts.
    pub fn prepare(&self, request: &Request, grammar: Option<&Grammar>) -> Option<DraftSession> {
        let drafter = self.drafter.as_ref().filter(|_| request.tap.is_none())?;
        Some(drafter.open(&request.prompt, request.sampling.clone(), request.cache_scope).within(grammar))
    }

    pub fn open(&mut self, session: SessionId, drafts: DraftSession) {
        self.sessions.insert(session, Entry { drafts: Some(drafts), is_open: Arc::new(true.into()) });
    }

    pub fn close(&mut self, session: SessionId) {
        if let Some(entry) = self.sessions.remove(&session) {
            entry.is_open.store(false, Ordering::Relaxed);
            self.waiting.retain(|&other| other != session);
        }
    }

    /// Answers at once if that takes less than a trip to another thread. Otherwise [`poll`](Self::poll) will.
    pub fn order(&mut self, DraftOrder { session, from, tokens }: DraftOrder) -> Poll<Option<Draft>> {
        let Some(Entry { drafts: Some(drafts), .. }) = self.sessions.get_mut(&session) else {
            return Poll::Pending;
        };
        drafts.correct(from, &tokens);
        if drafts.is_quick() {
            return Poll::Ready(drafts.guess(|| true));
        }
        self.waiting.push_back(session);
        Poll::Pending
    }

    /// The next answer that another thread has finished.
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<(SessionId, Option<Draft>)> {
        loop {
            while self.running.len() < MOST_AT_ONCE
                && let Some(session) = self.waiting.pop_front()
            {
                self.start(session);
            }
            let Some(finished) = ready!(self.running.poll_join_next(cx)) else { return Poll::Pending };
            // The session of a guess that has failed is never answered, and goes on without drafts.
            if let Ok((session, drafts, draft)) = finished
                && let Some(entry) = self.sessions.get_mut(&session)
            {
                entry.drafts = Some(drafts);
                return Poll::Ready((session, draft));
            }
        }
    }

    fn start(&mut self, session: SessionId) {
        let Some(Entry { drafts, is_open }) = self.sessions.get_mut(&session) else { return };
        let (Some(mut drafts), is_open) = (drafts.take(), is_open.clone()) else { return };
        self.running.spawn_blocking(move || {
            let draft = drafts.guess(|| is_open.load(Ordering::Relaxed));
            (session, drafts, draft)
        });
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use relay_model::{Model, Reference, Sampling};

    use super::*;

    #[tokio::test]
    async fn every_open_session_is_answered_however_many_wait_and_a_closed_one_is_not() {
        let open = || Model::open(&"seeded:1".parse().unwrap()).unwrap();
        let mut drafting = Drafting::new(Some(Drafter::small_model(&open(), open()).unwrap()));
        let (reference, mut expected) = (Reference::new(open().into()).unwrap(), FxHashMap::default());
        for number in 0..3 * MOST_AT_ONCE as u32 {
            let (session, request) =
                (SessionId(number.into()), Request::new(vec![number], 9, Sampling::new(1, 1.0)));
            drafting.open(session, drafting.prepare(&request, None).unwrap());
            assert!(drafting.order(DraftOrder { session, from: 1, tokens: vec![7] }).is_pending());
            expected.insert(session, reference.run(&[number, 7], &request.sampling, 1).tokens[0]);
        }
        while !expected.is_empty() {
            let (session, draft) = poll_fn(|cx| drafting.poll(cx)).await;
            assert_eq!(draft.map(|draft| draft.token), Some(expected.remove(&session).unwrap()));
            if let Some(&other) = expected.keys().next() {
                expected.remove(&other);
                drafting.close(other);
            }
        }
    }
}
