//! What a user's session is made of: one strand, or several that check each other.
//!
//! A *strand* is a whole self-repairing chain with its tapes, a [`Session`]. A verified session has two, and no
//! peer ever has a part in both. A token is delivered once both have sent the very same bits to sample it from.
//! So one liar, whatever it forges, leaves one strand untouched, and cannot get a wrong token past it.
//!
//! Finding out *who* lied is in `hearing`. No token rests on that, so there hashes and hearsay will do.

mod deal;
mod exam;
mod hearing;
mod presence;
mod report;
mod strand;

use rustc_hash::{FxHashMap, FxHashSet};

use self::exam::Exam;
use self::strand::Strand;
use super::Session;
use crate::client::Shared;
use crate::*;

pub(crate) struct Panel {
    id: SessionId,
    /// How many strands must agree. There are more only while a dispute is being settled.
    quorum: usize,
    strands: Vec<Strand>,
    /// Each peer that the user has seen in a verified session's chain, and the index of that strand.
    sides: FxHashMap<NodeId, usize>,
    /// Since when it could go on only if some peer changed sides.
    cornered: Option<Time>,
    /// A verified session has yet to have all its chains at once.
    is_gathering: bool,
    /// The strands have agreed, and the token is being picked.
    is_sampling: bool,
    /// The stall that the user was last told of.
    notice: Option<Stall>,
    /// When the user is next to hear of the prefill, and how many positions were done the last time.
    next_progress: Time,
    prefilled: u32,
    /// Whether the user has yet to hear of a change of chains.
    is_rerouted: bool,
    /// An ordinary session has none until its peers first contradict each other.
    exam: Option<Box<Exam>>,
    /// When the hearing under way has waited long enough for answers.
    hearing: Option<Time>,
    /// How often all of three strands have differed.
    deadlocks: usize,
    /// Peers that failed the exam, and when.
    liars: FxHashMap<NodeId, Time>,
    /// Peers among which a liar must be, which it uses only for want of others.
    suspects: FxHashSet<NodeId>,
    next_deal: Time,
    is_over: bool,
}

impl Panel {
    pub fn new(now: Time, shared: &mut Shared, id: SessionId, request: Request) -> Panel {
        let quorum = if request.verified { 2 } else { 1 };
        let strand = |_| Strand::new(Session::new(now, shared, id, request.clone()));
        Panel {
            id,
            quorum,
            strands: (0..quorum).map(strand).collect(),
            sides: FxHashMap::default(),
            cornered: None,
            is_gathering: request.verified,
            is_sampling: false,
            notice: None,
            next_progress: now + report::PROGRESS_EVERY,
            prefilled: 0,
            is_rerouted: false,
            exam: request.verified.then(|| Box::new(Exam::new(shared.config.model.blocks))),
            hearing: None,
            deadlocks: 0,
            liars: FxHashMap::default(),
            suspects: FxHashSet::default(),
            next_deal: now,
            is_over: false,
        }
    }

    pub fn on_message(&mut self, now: Time, shared: &mut Shared, from: NodeId, message: Message) {
        let (last, others) = self.strands.split_last_mut().expect("there is always a strand");
        others.iter_mut().for_each(|strand| strand.on_message(now, shared, from, message.clone()));
        last.on_message(now, shared, from, message);
    }

    pub fn on_answers(&mut self, now: Time, from: NodeId, asked: Time, first: u16, hashes: &[u64]) {
        self.exam.iter_mut().for_each(|exam| exam.mark(now, from, asked, first, hashes));
    }

    pub fn on_sampled(&mut self, now: Time, shared: &mut Shared, position: u32, token: u32) {
        if position == self.lead().awaited() && std::mem::take(&mut self.is_sampling) {
            self.sessions().for_each(|session| session.on_sampled(now, shared, position, token));
            self.report(now, shared);
        }
    }

    /// Its strands, for what concerns them all alike.
    pub fn sessions(&mut self) -> impl Iterator<Item = &mut Session> {
        self.strands.iter_mut().map(|strand| &mut strand.session)
    }

    /// Does all that is due, and says when to be called again: never, once the session is over.
    pub fn advance(&mut self, now: Time, shared: &mut Shared) -> Option<Time> {
        if !self.is_sampling && !self.is_over {
            if self.quorum > 1 {
                self.strands.iter_mut().for_each(|strand| strand.check_presence(now));
            }
            self.judge(now, shared);
            self.sample_if_agreed(now, shared);
        }
        if self.is_gathering {
            self.gather(now);
        }
        let mut wake = self.hearing.filter(|&end| end > now);
        for index in 0..self.strands.len() {
            if self.exam.is_some() && now >= self.strands[index].session.tend_at() {
                self.strands[index].session.shunned = self.shunned_by(index);
            }
            // Mending a strand that is in doubt would only spread what is wrong in it.
            let session = &mut self.strands[index].session;
            if session.doubt.is_none() {
                wake = wake.into_iter().chain(session.advance(now, shared)).min();
            }
        }
        self.report(now, shared);
        if self.is_over {
            return None;
        }
        if let Some(exam) = &mut self.exam {
            let hops = self.strands.iter().flat_map(|strand| &strand.session.hops);
            wake = wake.into_iter().chain([exam.ask(now, shared, hops)]).min();
        }
        // Only a strand in doubt has no time of its own, and it waits for the token that is being picked.
        Some(wake.unwrap_or(now + super::TICK))
    }

    pub fn footprint(&self) -> Footprint {
        self.strands.iter().map(|strand| strand.session.footprint()).sum()
    }

    /// Frees all chains.
    pub fn close(&mut self, now: Time, shared: &mut Shared) {
        self.is_over = true;
        self.sessions().for_each(|session| session.close(now, shared));
    }

    /// All strands have the same tokens, so any can speak for the session.
    fn lead(&self) -> &Session {
        &self.strands[0].session
    }

    /// Holds the prompt back until every chain is whole, as a session that is refused should cost nobody any work.
    fn gather(&mut self, now: Time) {
        let is_gathering = self.sessions().any(|session| !session.is_whole());
        self.is_gathering = is_gathering;
        for session in self.sessions() {
            let is_held = is_gathering && session.is_whole();
            if std::mem::replace(&mut session.delivery.is_held, is_held) != is_held {
                session.tend_by(now);
            }
        }
    }

    /// Asks for the next token to be picked, if enough strands have the same output. The others have had their say.
    fn sample_if_agreed(&mut self, now: Time, shared: &mut Shared) {
        let Some(row) = self.agreed().filter(|_| !self.is_over).map(Floats::from_slice) else { return };
        while let Some(index) = self.strands.iter().position(|strand| !strand.backs(&row)) {
            // The third takes the loser's place, so that the winner keeps its side.
            let mut strand = self.strands.swap_remove(index);
            if strand.vote().is_some() {
                self.suspects.extend(strand.session.chain().map(|hop| hop.peer()));
            }
            strand.session.close(now, shared);
            self.is_rerouted = true;
        }
        self.strands.drain(self.quorum..).for_each(|mut spare| spare.session.close(now, shared));
        if let [first, second] = &self.strands[..] {
            assert!(first.own.is_disjoint(&second.own), "no peer may vouch for itself");
        }
        self.is_sampling = true;
        self.report(now, shared);
        if self.lead().request.tap.is_some() {
            self.close(now, shared);
            self.tell(shared, SessionEvent::Activations { start: 0, values: row });
            return self.tell(shared, SessionEvent::Done(self.lead().delivery.digest));
        }
        let (position, sampling) = (self.lead().awaited(), self.lead().request.sampling.clone());
        shared.outbox.push(Output::Work(Work::Sample {
            session: self.id,
            position,
            activation: row,
            sampling,
            history: self.lead().history(),
        }));
    }

    fn agreed(&self) -> Option<&[f32]> {
        let backers = |row: &[f32]| self.strands.iter().filter(|strand| strand.backs(row)).count();
        self.strands.iter().filter_map(Strand::vote).find(|row| backers(row) >= self.quorum)
    }

    /// The peers that one strand must not take: above all, any that has had a part in another.
    fn shunned_by(&self, index: usize) -> FxHashSet<NodeId> {
        let others = self.strands.iter().enumerate().filter(|&(other, _)| other != index);
        let taken = others.flat_map(|(_, strand)| strand.peers());
        let sworn = self.sides.iter().filter(|&(_, &side)| side != index).map(|(&peer, _)| peer);
        taken.chain(sworn).chain(self.liars.keys().chain(&self.suspects).copied()).collect()
    }
}
