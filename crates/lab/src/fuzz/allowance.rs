//! How long a session may wait in a world whose own costs leave no way to keep the usual limits.
//!
//! A scenario's author works out `resume_s` and `first_token_s` by hand, from the longest prompt and the slowest
//! hop. This does the same sum for each long wait of a random world, from the peers that served and the sessions that
//! were open at that time.
//!
//! A wait may take twice what a cold start costs. Slow spells add to that only while some block has no healthy holder. A spell
//! lasts to the end of a batch that begins in it, which may hold up to 2 s of the prefills and replays that are then under way
//! on that peer. A first token gets that time again for each peer that its chain loses, and for each liar that it meets.

use std::ops::Range;

use crate::history::{
    Fault, FaultKind, History, Ms, PeerChange, Periods, Reason, Route, Session, Timeline, Wait,
};
use crate::scenario::{PeerClass, Scenario};

/// Work is allowed this many times its bare cost, since a design must first notice that it is needed, and must go on
/// serving other sessions meanwhile.
const SLACK: f64 = 2.0;

/// To find a peer, dial it, and be granted room.
const SETUP_ROUND_TRIPS: f64 = 3.0;
/// The real transport adds a handshake, and the round trips in which a congestion window opens.
const REAL_SETUP_ROUND_TRIPS: f64 = 10.0;

/// A batch may hold the prefills and replays that are under way, but only this much of them at the peer's usual speed.
const LONGEST_BULK_MS: f64 = 2_000.0;

/// After this a session can no longer be refused, and must sit out whatever happens.
const REFUSAL_WITHIN: Ms = 30_000;
/// A hole that begins this shortly before then cannot be known of in time.
const HOLE_KNOWN_WITHIN: Ms = 5_000;

/// Prices the waits of one history.
pub(super) struct Allowance<'a> {
    scenario: &'a Scenario,
    timeline: Timeline<'a>,
}

impl<'a> Allowance<'a> {
    pub fn new(scenario: &'a Scenario, history: &'a History) -> Allowance<'a> {
        Allowance { scenario, timeline: Timeline::new(history, scenario.model.blocks) }
    }

    /// The limit on `wait`, where that is more than the scenario's own.
    pub fn of(&self, wait: Wait) -> Ms {
        let work_ms = self.cold_start_ms(wait);
        let work_ms = SLACK * (work_ms + self.slow_holders_ms(wait, work_ms));
        if wait.index > 0 {
            return work_ms as Ms;
        }
        // Promise 3's clock starts again at each loss, and stands still in a hole. A first token's does neither.
        let attempts = 1 + self.timeline.losses(wait.session, wait.period()).len() + self.lies(wait);
        let committed = wait.start + REFUSAL_WITHIN - HOLE_KNOWN_WITHIN;
        let holes = self.timeline.holes(Some(&wait.session.region)).any;
        let full = if self.scenario.expect.capacity_stalls {
            wait.under(Reason::Capacity)
        } else {
            Periods::default()
        };
        let blocked: Periods =
            holes.iter().chain(full.iter()).filter(|period| period.start >= committed).collect();
        let blocked_ms = length(&blocked, wait.period());
        work_ms as Ms * attempts as Ms + if blocked_ms > 0 { REFUSAL_WITHIN + blocked_ms } else { 0 }
    }

    /// What it takes to give a token when no KV cache is left: the contexts of all open sessions pass the slowest peer
    /// or its uplink, and one step passes the chain. Clients' uplinks play no part, since token ids are enough.
    pub fn cold_start_ms(&self, wait: Wait) -> f64 {
        let Scenario { model, network, expect, .. } = self.scenario;
        let is_open = |session: &&Session| session.asked_ms <= wait.end && wait.start <= session.ended_ms;
        let contexts: Vec<f64> = self
            .timeline
            .history
            .sessions
            .iter()
            .filter(is_open)
            .map(|it| context(it, wait.end) as f64)
            .collect();
        let (sessions, positions) = (contexts.len() as f64, contexts.iter().sum::<f64>());
        let attended = contexts.iter().map(|length| length * length / 2000.0).sum::<f64>();

        let (mut replay_ms, mut block_ms, mut send_ms) = (0f64, 0f64, 0f64);
        for (line, class) in self.serving(wait.period()) {
            let compute_ms =
                line.served().len() as f64 * (positions * class.position_ms + attended * class.context_ms);
            let activation_ms = self.scenario.activation_ms(class.up_mbit);
            replay_ms = replay_ms.max(compute_ms).max(positions * activation_ms);
            block_ms = block_ms
                .max(class.step_ms + sessions * class.position_ms + positions / 1000.0 * class.context_ms);
            send_ms = send_ms.max(activation_ms);
        }
        let hops = wait.session.routes.iter().map(|route| route.chain.len()).max().unwrap_or(1) as f64;
        let setup = if network.real_transport { REAL_SETUP_ROUND_TRIPS } else { SETUP_ROUND_TRIPS };
        let downlink =
            self.scenario.clients.iter().map(|class| class.down_mbit).fold(f64::INFINITY, f64::min);
        let step_ms = f64::from(model.blocks + 1) * block_ms
            + (setup + (hops + 1.0) / 2.0) * network.longest_round_trip_ms()
            + sessions * (hops * send_ms + self.scenario.activation_ms(downlink));
        // A verified session has two chains, which may have to share the bottleneck with each other's neighbours.
        (replay_ms + step_ms) * if expect.verified { 2.0 } else { 1.0 }
    }

    /// How many spells of lying the session's chains met during `wait`. A liar must be replaced as a lost peer must.
    fn lies(&self, wait: Wait) -> usize {
        let chains =
            || wait.session.routes.iter().chain(&wait.session.witnesses).filter(|route| route.ms < wait.end);
        let is_met = |fault: &&Fault| {
            let names_liar = |route: &&Route| route.chain.iter().any(|hop| hop.peer == fault.peer);
            fault.ms < wait.end && chains().filter(names_liar).any(|route| route.ms < fault.until_ms)
        };
        self.timeline
            .history
            .faults
            .iter()
            .filter(|fault| matches!(fault.kind, FaultKind::Lie))
            .filter(is_met)
            .count()
    }

    /// What slow spells add to `work_ms`, while they leave a block no healthy holder in reach. A verified session needs
    /// two holders, so for it every spell counts.
    fn slow_holders_ms(&self, wait: Wait, work_ms: f64) -> f64 {
        let mut spells = Vec::new();
        for (line, class) in self.serving(wait.period()) {
            for fault in self.timeline.history.faults.iter().filter(|fault| fault.peer == line.peer) {
                let FaultKind::Slow { factor } = fault.kind else { continue };
                // A batch that begins in the spell is slow to its end.
                let sessions = self.timeline.history.sessions.iter();
                let catching_up = sessions.filter(|it| has_bulk(it, &line.peer, fault.ms..fault.until_ms));
                let positions: usize = catching_up.map(|session| context(session, fault.until_ms)).sum();
                let blocks = (line.served().len() + 1) as f64;
                let bulk_ms = (blocks * positions as f64 * class.position_ms).min(LONGEST_BULK_MS);
                let batch_ms = factor * (blocks * (class.step_ms + class.position_ms) + bulk_ms);
                spells.push((&line.peer, fault.ms..fault.until_ms + batch_ms as Ms, factor));
            }
        }
        spells.retain(|(_, spell, _)| spell.start < wait.end && wait.start < spell.end);
        let Some(factor) = spells.iter().map(|&(.., factor)| factor).reduce(f64::max) else { return 0.0 };
        let slow =
            |peer: &str| spells.iter().filter(|spell| spell.0 == peer).map(|spell| spell.1.clone()).collect();
        let all_slow: Periods = spells.iter().map(|spell| spell.1.clone()).collect();
        let lacking = self.timeline.holes_without(Some(&wait.session.region), slow).any;
        let held_up_ms: Ms = match self.scenario.expect.verified {
            true => length(&all_slow, wait.period()),
            false => all_slow.within(wait.period()).map(|spell| length(&lacking, spell)).sum(),
        };
        (held_up_ms as f64).min((factor - 1.0) * work_ms)
    }

    /// Each span that a peer served during `period`, with the peer's class.
    fn serving(&self, period: Range<Ms>) -> impl Iterator<Item = (&'a PeerChange, &'a PeerClass)> {
        let states = self.timeline.peers().flat_map(|peer| self.timeline.states(peer));
        states
            .filter(move |(line, held)| {
                !line.served().is_empty() && held.start <= period.end && period.start < held.end
            })
            .filter_map(|(line, _)| Some((line, self.scenario.peer_class(&line.class)?)))
    }
}

/// Whether `session` had a prefill or a replay on `peer` during `spell`: it had a new route through it, and no token since.
fn has_bulk(session: &Session, peer: &str, spell: Range<Ms>) -> bool {
    let last_token = session.tokens.iter().rfind(|token| token.ms < spell.start).map_or(Ms::MIN, |it| it.ms);
    let mut new_routes = session.routes.iter().filter(|route| (last_token..spell.end).contains(&route.ms));
    spell.start <= session.ended_ms && new_routes.any(|route| route.chain.iter().any(|hop| hop.peer == peer))
}

/// How many positions `session` has at `ms`.
fn context(session: &Session, ms: Ms) -> usize {
    session.prompt.len() + session.tokens.partition_point(|token| token.ms <= ms)
}

fn length(periods: &Periods, window: Range<Ms>) -> Ms {
    periods.within(window).map(|part| part.end - part.start).sum()
}
