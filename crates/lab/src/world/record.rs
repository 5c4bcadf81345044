//! Writing the history down.

use relay_protocol::{NodeId, Request, Span, Stall};

use super::faults::{ActiveCut, Removal};
use super::{Director, Node, Progress, Session, key_name};
use crate::history::{
    self, Cause, End, FaultKind, History, Hop, Mode, Ms, Notice, NoticeKind, PeerChange, PeerState, Reason,
    Route, Run, Token,
};
use crate::link::Nanos;
use crate::scenario::Fault;

/// The lines that are not sessions'.
#[derive(Default)]
pub(super) struct Record {
    /// These begin before anyone knows when time 0 is, so they keep the driver's time until the end.
    changes: Vec<(Nanos, PeerChange)>,
    faults: Vec<history::Fault>,
    pub healed: Vec<ActiveCut>,
}

impl Director {
    /// The history so far, with open sessions cancelled. The driver adds to its run line what only it knows.
    pub fn into_history(mut self, mode: Mode) -> History {
        let end_ms = self.ms(self.ended.unwrap_or(self.now));
        let mut history = History::new(Run {
            model: self.model.name.clone(),
            mode,
            seed: self.scenario.seed,
            end_ms,
            strategy: Some(self.describe_strategy()),
            ..Run::default()
        });
        (history.peers, history.faults) = self.take_peer_lines();
        history.cuts = self.record.healed.iter().chain(&self.cuts).map(|cut| self.cut_line(cut)).collect();
        for mut asked in self.sessions {
            asked.line.digest = asked.digest.to_string();
            if asked.open {
                (asked.line.end, asked.line.ended_ms) = (End::Cancelled, end_ms);
            }
            history.sessions.push(asked.line);
        }
        history
    }

    pub(super) fn take_peer_lines(&mut self) -> (Vec<PeerChange>, Vec<history::Fault>) {
        let mut changes = std::mem::take(&mut self.record.changes);
        changes.sort_by_key(|&(at, _)| at);
        let changes = changes.into_iter().map(|(at, line)| PeerChange { ms: self.ms(at), ..line }).collect();
        (changes, std::mem::take(&mut self.record.faults))
    }

    /// As `--strategy` takes it.
    fn describe_strategy(&self) -> String {
        let fields = toml::Table::try_from(&self.options.strategy).expect("a strategy is a table");
        fields.iter().map(|(key, value)| format!("{key}={value}")).collect::<Vec<_>>().join(" ")
    }

    pub(super) fn ms(&self, at: Nanos) -> Ms {
        let zero = self.share.as_ref().map(|share| share.zero).or(self.zero);
        (at as i64 - zero.unwrap_or(self.now) as i64).div_euclid(1_000_000)
    }

    fn region_name(&self, node: Node) -> String {
        self.scenario.network.regions[self.spec(node).region].clone()
    }

    pub(super) fn record_state(&mut self, at: Nanos, node: Node) {
        let member = self.member(node);
        let (state, blocks) = match (member.ailments.is_frozen(), member.blocks) {
            (true, _) => (PeerState::Frozen, Span::EMPTY),
            (false, blocks) if blocks.is_empty() => (PeerState::Loading, Span::EMPTY),
            (false, blocks) => (PeerState::Serving, blocks),
        };
        self.record_change(at, node, state, blocks, None);
    }

    pub(super) fn record_down(&mut self, at: Nanos, node: Node, why: Removal) {
        let cause = match why {
            Removal::Crashed => Cause::Crash,
            Removal::Vanished => Cause::Vanish,
            Removal::Left => Cause::Leave,
            Removal::Restarting => Cause::Restart,
            Removal::Died => Cause::Unexpected,
        };
        self.record_change(at, node, PeerState::Down, Span::EMPTY, Some(cause));
    }

    fn record_change(&mut self, at: Nanos, node: Node, state: PeerState, span: Span, cause: Option<Cause>) {
        if node.0 < self.first_peer {
            return;
        }
        let spec = self.spec(node);
        let (peer, class, region) = (spec.name.clone(), spec.class.clone(), self.region_name(node));
        let line = PeerChange { ms: 0, peer, class, region, state, blocks: [span.start, span.end], cause };
        self.record.changes.push((at, line));
    }

    pub(super) fn record_spell(&mut self, node: Node, fault: Fault, until: Nanos) {
        let kind = match fault {
            Fault::Slow { factor, .. } => FaultKind::Slow { factor },
            Fault::Delay { by_s, .. } => FaultKind::Delay { by_s },
            Fault::Lie { .. } => FaultKind::Lie,
            _ => return,
        };
        let peer = self.spec(node).name.clone();
        self.record.faults.push(history::Fault {
            ms: self.ms(self.now),
            until_ms: self.ms(until),
            peer,
            kind,
        });
    }

    fn cut_line(&self, active: &ActiveCut) -> history::Cut {
        let peers = active.cut.inside.iter().filter(|node| node.0 >= self.first_peer);
        history::Cut {
            ms: self.ms(active.from),
            until_ms: self.ms(active.until),
            peers: peers.map(|&node| self.spec(node).name.clone()).collect(),
            regions: active
                .region
                .iter()
                .map(|&region| self.scenario.network.regions[region].clone())
                .collect(),
            spared: active.spared.iter().map(|&node| self.spec(node).name.clone()).collect(),
            one_way: active.cut.one_way,
        }
    }

    pub(super) fn session_line(&self, session: Session, client: Node, request: &Request) -> history::Session {
        history::Session {
            id: format!("s{}", session.0),
            client: self.spec(client).name.clone(),
            region: self.region_name(client),
            prompt: request.prompt.clone(),
            seed: request.sampling.seed,
            temperature: request.sampling.temperature,
            max_tokens: request.max_tokens,
            asked_ms: self.ms(self.now),
            ..history::Session::default()
        }
    }

    /// Says how the session ended, if it just did.
    pub(super) fn record_progress(&mut self, at: Nanos, session: Session, progress: Progress) -> Option<End> {
        let ms = self.ms(at);
        let asked = &mut self.sessions[session.0 as usize];
        let line = &mut asked.line;
        let mut end = None;
        let node = |id: &NodeId| self.identities.get(id).copied();
        let name = |id: &NodeId| match node(id) {
            Some(node) => self.members[node.index()].spec.name.clone(),
            None if self.share.is_some() => key_name(id),
            None => panic!("the driver identifies every peer"),
        };
        let mut enter = |route: Vec<(NodeId, Span)>, is_first: bool| {
            asked.chain.retain(|_| !is_first);
            asked.chain.extend(route.iter().filter_map(|(id, _)| node(id)));
            asked.chain.sort();
            asked.chain.dedup();
            let chain =
                route.iter().map(|(id, span)| Hop { peer: name(id), start: span.start, end: span.end });
            Route { ms, chain: chain.collect() }
        };
        match progress {
            Progress::Route(route) => line.routes.push(enter(route, true)),
            Progress::Witness(route) => line.witnesses.push(enter(route, false)),
            Progress::Unverified(spans) => {
                line.unverified.extend(spans.iter().map(|it| ([it.start, it.end], ms)))
            }
            Progress::Liar(peer) => line.liars.push((name(&peer), ms)),
            Progress::Prefill { done, total } => {
                line.notices.push(Notice { ms, kind: NoticeKind::Progress { done, total } })
            }
            Progress::Token { index, id, digest, spent } => {
                line.tokens.push(Token { index, id, ms });
                asked.digest = digest;
                let sum = line.spent.get_or_insert_default();
                sum.compute_ms += spent.compute_ms;
                sum.queue_ms += spent.queue_ms;
                sum.link_ms += spent.link_ms;
                sum.repair_ms += spent.repair_ms;
            }
            Progress::Stalled(stall) => line.notices.push(Notice { ms, kind: stalled(stall) }),
            Progress::Trip { rows } => {
                let [trips, all_rows] = line.trips.get_or_insert_default();
                (*trips, *all_rows) = (*trips + 1, *all_rows + rows);
            }
            Progress::Cached(positions) => line.cached = Some(positions),
            // A notice in the history would end the stall that this belongs to.
            Progress::Replaying => {}
            Progress::Resumed => line.notices.push(Notice { ms, kind: NoticeKind::Resumed }),
            Progress::Done(digest) => (asked.digest, end) = (digest, Some(End::Done)),
            Progress::Failed { refusal, error } => {
                line.error = Some(error);
                end = Some(if refusal && line.tokens.is_empty() { End::Refused } else { End::Failed });
            }
        }
        (line.end, line.ended_ms) = (end?, ms);
        end
    }
}

fn stalled(stall: Stall) -> NoticeKind {
    let (reason, blocks) = match stall {
        Stall::Repairing => (Reason::Repairing, None),
        Stall::NoHolder(blocks) => (Reason::NoHolder, Some(blocks)),
        Stall::Capacity(blocks) | Stall::NoWitness(blocks) => (Reason::Capacity, Some(blocks)),
    };
    NoticeKind::Stalled { reason, blocks: blocks.map(|span| [span.start, span.end]) }
}
