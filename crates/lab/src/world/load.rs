//! The users: slots that ask again and again, surges, and what each session asks.

use rand::RngExt;
use relay_model::Sampling;
use relay_protocol::Request;

use super::draw::{Draws, Key};
use super::{Command, Director, Due, Node, Progress, Session, nanos};
use crate::history::{self, End};
use crate::link::Nanos;
use crate::scenario::Hostility;

/// A refused slot asks again after this long.
const RETRY_S: f64 = 5.0;

/// Who asks a session, which names the stream that it is drawn from.
#[derive(Clone, Copy)]
pub(super) enum Asker {
    Slot { slot: u32, nth: u64 },
    Surge(Key),
}

/// A session, open or over.
pub(super) struct Asked {
    asker: Asker,
    pub open: bool,
    /// Who is in its route.
    pub chain: Vec<Node>,
    /// Of the tokens so far.
    pub digest: relay_model::Digest,
    pub line: history::Session,
}

impl Director {
    pub(super) fn open_slots(&mut self) {
        let slots = self.scenario.load.open_sessions;
        let gap_s = self.scenario.warmup_s * 2.0 / 3.0 / f64::from(slots);
        for slot in 0..slots {
            self.plan_in(f64::from(slot) * gap_s, Due::Ask(Asker::Slot { slot, nth: 0 }));
        }
    }

    pub(super) fn plan_attacks(&mut self) {
        for class in 0..self.clients.len() {
            let Some(Hostility { does, from_s }) = self.scenario.clients[class].hostile else { continue };
            for node in self.clients[class].clone().map(Node) {
                if self.is_mine(node) {
                    self.plan_in(from_s, Due::Attack(node, does));
                }
            }
        }
    }

    pub(super) fn surge(&mut self, key: Key, sessions: u32, for_s: f64) {
        for nth in 0..sessions {
            let asker = Asker::Surge(key.child("session", nth.into()));
            self.plan_in(for_s * f64::from(nth) / f64::from(sessions), Due::Ask(asker));
        }
    }

    pub(super) fn ask(&mut self, asker: Asker) {
        let mut draws = match asker {
            Asker::Slot { slot, nth } => self.root.child("slot", slot.into()).child("session", nth).draws(),
            Asker::Surge(key) => key.draws(),
        };
        let mut client = self.client(&mut draws);
        // A slot belongs to the host of its first client, and stays there.
        while !self.is_mine(client) {
            let Asker::Slot { nth: 1.., .. } = asker else { return };
            client = self.client(&mut draws);
        }
        let mut max_tokens = draws.whole(self.scenario.load.output_tokens);
        if let Asker::Slot { nth: 0, .. } = asker {
            max_tokens = (f64::from(max_tokens) * draws.unit()).ceil() as u32;
        }
        // Any JSON reader takes a seed of 32 bits exactly.
        let sampling = Sampling::new(draws.0.random::<u32>().into(), self.scenario.load.temperature as f32);
        let mut request = Request::new(self.prompt(&mut draws), max_tokens, sampling);
        request.verified = self.scenario.expect.verified;
        // These users wait for as long as the run lasts.
        request.stall_timeout += std::time::Duration::from_secs_f64(self.scenario.end_s());

        let session = Session(self.sessions.len() as u32);
        let line = self.session_line(session, client, &request);
        self.sessions.push(Asked { asker, open: true, chain: Vec::new(), digest: Default::default(), line });
        self.open_sessions += 1;
        self.commands.push_back(Command::Ask { client, session, request });
    }

    fn client(&self, draws: &mut Draws) -> Node {
        let class = &self.clients[draws.weighted(self.scenario.clients.iter().map(|class| class.share))];
        Node(draws.whole([class.start, class.end - 1]))
    }

    fn prompt(&self, draws: &mut Draws) -> Vec<u32> {
        let (load, ids) = (&self.scenario.load, [0, self.model.vocabulary - 1]);
        let mut prompt = Vec::new();
        if let Some(prefixes) = &load.prefixes {
            let weights = (1..=prefixes.count).map(|rank| libm::pow(rank.into(), -prefixes.zipf));
            let mut prefix = self.root.child("prefix", draws.weighted(weights) as u64).draws();
            prompt.extend((0..prefixes.tokens).map(|_| prefix.whole(ids)));
        }
        let lengths = &load.prompt_tokens;
        let length = (draws.log_normal(lengths.median, lengths.sigma).round() as u32).clamp(1, lengths.max);
        prompt.extend((0..length).map(|_| draws.whole(ids)));
        prompt
    }

    pub(super) fn on_progress(&mut self, at: Nanos, session: Session, progress: Progress) {
        let Some(end) = self.record_progress(at, session, progress) else { return };
        let asked = &mut self.sessions[session.0 as usize];
        assert!(std::mem::take(&mut asked.open), "session {} ended twice", asked.line.id);
        self.open_sessions -= 1;
        if let Asker::Slot { slot, nth } = asked.asker {
            // A session that failed at once would otherwise be asked again for ever, with no time passing.
            let wait_s = if end == End::Done || !asked.line.tokens.is_empty() { 0.0 } else { RETRY_S };
            self.plan(at + nanos(wait_s), Due::Ask(Asker::Slot { slot, nth: nth + 1 }));
        }
        if self.calm && self.open_sessions == 0 {
            self.end(at);
        }
    }

    /// In how many open sessions' routes each node is.
    pub(super) fn chains_by_node(&self) -> Vec<u32> {
        if self.share.is_some() {
            return self.members.iter().map(|member| member.hops.into()).collect();
        }
        let mut chains = vec![0; self.members.len()];
        for node in self.sessions.iter().filter(|asked| asked.open).flat_map(|asked| &asked.chain) {
            chains[node.index()] += 1;
        }
        chains
    }
}
