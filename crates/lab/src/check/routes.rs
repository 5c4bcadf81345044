//! A `route` line names the peers whose results are used.
//!
//! A simulation sees which peers each token came through (`sim/trails.rs`), and its word is final. That says nothing of times, so its
//! tokens must also come no faster than those peers could give them if nothing ever failed.
//!
//! Any other history does not say who computed a token, but it does bound how soon the named peers could have: each token
//! is one pass through all blocks, which begins after the pass before, and which waits for any peer that is down,
//! frozen, slow or cut off. A token that comes sooner than that came through other peers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::violation::Seconds;
use super::{Breach, Facts, Violation};
use crate::history::{Cut, FaultKind, Hop, Mode, Ms, Periods, Run, Session, Stray};
use crate::scenario::{ClientClass, Scenario};

/// How many tokens a chain may have computed that its user has yet to get. This is twice what a ring may run ahead.
const MOST_AHEAD: usize = 64;

/// What a message is charged beside its one activation.
const HEADER_BYTES: u32 = 106;

/// A connection carries `MATHIS / sqrt(loss)` segments a round trip.
const MATHIS: f64 = 1.22;
const SEGMENT_BYTES: f64 = 1448.0;

/// How far out the times of a history may be: by rounding in a simulation, and otherwise by a process that waits
/// for a core, or a clock that is skewed.
fn clock_error_ms(run: &Run) -> f64 {
    match run.mode {
        Mode::Simulated => 2.0,
        Mode::Processes => 100.0 + run.late_p99_ms,
    }
}

/// The first route that leaves out a block, or else the first token that the named peers did not give, or could not have.
pub(super) fn check(facts: &Facts, session: &Session) -> Option<Violation> {
    let (ms, problem) = gap(facts.scenario, session).or_else(|| match &facts.history.run.strays {
        Some(strays) => seen_astray(strays, session).or_else(|| too_fast(facts, session)),
        None => too_soon(facts, session),
    })?;
    Some(facts.broken(Breach::FalseRoute, session, ms, problem))
}

fn seen_astray(strays: &[Stray], session: &Session) -> Option<(Ms, String)> {
    let Stray { index, chain, .. } = strays.iter().find(|stray| stray.session == session.id)?;
    let ms = session.tokens.iter().find(|token| token.index == *index).map_or(session.ended_ms, |it| it.ms);
    let hops: Vec<_> = chain.iter().map(|hop| format!("{} {}:{}", hop.peer, hop.start, hop.end)).collect();
    Some((
        ms,
        format!(
            "token {index} did not come through the peers that were shown, but through [{}]",
            hops.join(", ")
        ),
    ))
}

/// Unlike [`too_soon`], this need not guess when a pass began or which route it took, so it needs no allowances. Each pass may
/// use any hops that the session ever named, and waits only for the pass before, and for the user not to be far behind.
fn too_fast(facts: &Facts, session: &Session) -> Option<(Ms, String)> {
    let hops: BTreeSet<_> = session.routes.iter().flat_map(|route| &route.chain).collect();
    let mut stages: Vec<_> = hops.into_iter().map(|hop| Stage::new(facts, hop).without_faults()).collect();
    stages.sort_by_key(|stage| stage.hop.start);
    let race = Race { facts, client: Site::new(facts, &session.region, |_| false) };
    let (pass_ms, until_arrival_ms) = race.fastest_pass(&Vec::from_iter(&stages), 0.0);
    let tokens_a_pass = if facts.scenario.drafts.is_some() { 1 + relay_protocol::MOST_DRAFTS } else { 1 };
    let mut start = session.asked_ms as f64;
    for (index, token) in session.tokens.iter().enumerate() {
        if let Some(earlier) = index.checked_sub(MOST_AHEAD + 1) {
            start = start.max(session.tokens[earlier].ms as f64);
        }
        if start + until_arrival_ms > token.ms as f64 + clock_error_ms(&facts.history.run) {
            return Some((
                token.ms,
                format!("token {index} came sooner than its peers could give it at their best"),
            ));
        }
        start += pass_ms / f64::from(tokens_a_pass);
    }
    None
}

fn too_soon(facts: &Facts, session: &Session) -> Option<(Ms, String)> {
    let mut queue_ms = 0.0;
    loop {
        let (ms, problem) = outrun(facts, session, queue_ms)?;
        let longer_ms = longest_queue_ms(facts, session, ms);
        if longer_ms <= queue_ms {
            return Some((ms, problem));
        }
        queue_ms = longer_ms;
    }
}

/// How long a token that was delivered at `ms` may have queued behind those of other sessions, on its last peer's uplink or on its
/// client's downlink. Only tokens that were indeed delivered meanwhile count, so a link that is not full adds next to nothing.
fn longest_queue_ms(facts: &Facts, session: &Session, ms: Ms) -> f64 {
    fn last_peer(session: &Session, ms: Ms) -> Option<&str> {
        Some(&session.routes.iter().rfind(|route| route.ms <= ms)?.chain.last()?.peer)
    }
    let (scenario, peer) = (facts.scenario, last_peer(session, ms));
    let lag = delivery_lag_ms(scenario, session);
    let queue_ms = |mbit: f64, shares_link: &dyn Fn(&Session, Ms) -> bool| {
        let mut ages = Vec::new();
        for other in facts.history.sessions.iter().filter(|other| other.id != session.id) {
            let before = &other.tokens[..other.tokens.partition_point(|token| token.ms <= ms)];
            if before.last().is_some_and(|token| shares_link(other, token.ms)) {
                let newest = before.iter().rev().take(MOST_AHEAD);
                ages.extend(newest.filter(|token| shares_link(other, token.ms)).map(|token| ms - token.ms));
            }
        }
        ages.sort_unstable();
        let row_ms = row_ms(scenario, mbit);
        let is_ahead = |&(&age, count): &(&Ms, u32)| age as f64 <= lag + f64::from(count) * row_ms;
        ages.iter().zip(1..).take_while(is_ahead).count() as f64 * row_ms
    };
    let peer_class = peer.and_then(|peer| scenario.peer_class(&facts.timeline.lines(peer).first()?.class));
    let uplink = peer_class.map(|class| queue_ms(class.up_mbit, &|other, at| last_peer(other, at) == peer));
    let downlink = client_class(scenario, &session.client)
        .map(|class| queue_ms(class.down_mbit, &|other, _| other.client == session.client));
    uplink.into_iter().chain(downlink).fold(0.0, f64::max)
}

/// Clients are numbered in the order of their classes.
fn client_class<'a>(scenario: &'a Scenario, name: &str) -> Option<&'a ClientClass> {
    let mut classes =
        scenario.clients.iter().flat_map(|class| std::iter::repeat_n(class, class.count as usize));
    classes.nth(name.strip_prefix('c')?.parse().ok()?)
}

fn gap(scenario: &Scenario, session: &Session) -> Option<(Ms, String)> {
    let is_whole = |chain: &[Hop]| {
        let end =
            chain.iter().try_fold(0, |next, hop| (hop.start == next && next < hop.end).then_some(hop.end));
        end == Some(scenario.model.blocks)
    };
    let route = session.routes.iter().find(|route| !is_whole(&route.chain))?;
    Some((route.ms, "its route does not pass each block once".into()))
}

fn outrun(facts: &Facts, session: &Session, queue_ms: f64) -> Option<(Ms, String)> {
    let client = Site::new(facts, &session.region, |cut| cut.holds(&session.region));
    let mut stages = BTreeMap::new();
    for hop in session.routes.iter().flat_map(|route| &route.chain) {
        stages.entry(hop).or_insert_with(|| Stage::new(facts, hop));
    }
    let chains: Vec<Vec<&Stage>> =
        session.routes.iter().map(|route| route.chain.iter().map(|hop| &stages[hop]).collect()).collect();
    let clock_error = clock_error_ms(&facts.history.run);
    // A token may wait once for a shared core, and once more behind its client's timer.
    let core_queue = 2.0 * facts.history.run.core_queue_max_ms.unwrap_or(0) as f64;
    let lag = clock_error + core_queue + delivery_lag_ms(facts.scenario, session);
    let lossy_queue = |chain: &Vec<&Stage>| {
        chain.last().map_or(0.0, |last| lossy_queue_ms(facts.scenario, &last.site, &client))
    };
    let lossy_queues: Vec<f64> = chains.iter().map(lossy_queue).collect();
    let race = Race { facts, client };

    // When the pass before could have ended, and when the token before was delivered.
    let (mut passed, mut delivered) = (session.asked_ms as f64, session.asked_ms as f64);
    // The last wait that was long enough for the chain to run ahead of the user: its start, and the token after it.
    let mut backlog: Option<(f64, usize)> = None;
    // The last shorter one that had a cut or a new route in it, which held the tokens up: its length, and the token after it.
    let mut hold_up: Option<(f64, usize)> = None;
    let mut named = Vec::new();
    // For each hop, the last token for which it was named, and when that token's pass could have begun.
    let mut last_named: BTreeMap<&Hop, (usize, f64)> = BTreeMap::new();
    for (index, token) in session.tokens.iter().enumerate() {
        let since =
            backlog.filter(|&(_, first)| index <= first + MOST_AHEAD).map_or(delivered, |(since, _)| since);
        // A verified token also waits for a second chain, so the named one may be ahead at any time.
        let since = match index.checked_sub(MOST_AHEAD + 1) {
            _ if !facts.scenario.expect.verified => since,
            Some(earlier) => since.min(session.tokens[earlier].ms as f64),
            None => session.asked_ms as f64,
        };
        let held_ms = hold_up.filter(|&(_, first)| index <= first + MOST_AHEAD).map_or(0.0, |(ms, _)| ms);
        // A token that is under way when the route changes may have passed peers of either.
        let routes_from = |start: f64| {
            session.routes.partition_point(|route| (route.ms as f64) < start).saturating_sub(1)
                ..session.routes.partition_point(|route| route.ms <= token.ms)
        };
        let earliest = since - lag - held_ms - queue_ms;
        let lossy_queue = lossy_queues[routes_from(passed.max(earliest))].iter().copied().fold(0.0, f64::max);
        let start = passed.max(earliest - lossy_queue);
        let routes = routes_from(start);
        named.clear();
        named.extend(chains[routes].iter().flatten());
        named.sort_by_key(|stage: &&Stage| (stage.hop.start, stage.hop));
        named.dedup_by_key(|stage| stage.hop);
        // A hop that the session returns to may have run ahead on its own while it was not named.
        let left = named.iter().filter_map(|stage| last_named.get(stage.hop));
        let ran_ahead = left.filter(|&&(last, _)| (last + 2..=last + MOST_AHEAD).contains(&index));
        let start = ran_ahead.fold(start, |start, &(_, begun)| start.min(begun));
        last_named.extend(named.iter().map(|stage| (stage.hop, (index, start))));
        let (end, arrival) = race.fastest_pass(&named, start);
        if arrival > token.ms as f64 + clock_error {
            let when = if arrival < facts.history.run.end_ms as f64 {
                format!("before {}", Seconds(arrival as Ms))
            } else {
                "at all".into()
            };
            return Some((
                token.ms,
                format!("the peers that its route names could not have given token {index} {when}"),
            ));
        }
        if token.ms as f64 - delivered > lag {
            backlog = Some((since, index));
        } else if has_cut_or_new_route(&race, session, &named, delivered as Ms..token.ms) {
            hold_up = Some((held_ms.max(token.ms as f64 - delivered), index));
        }
        (passed, delivered) = (end, token.ms as f64);
    }
    None
}

/// Whether a cut parted one of the `named` hops from the client during a wait, or the route changed in it.
fn has_cut_or_new_route(race: &Race, session: &Session, named: &[&Stage], wait: Range<Ms>) -> bool {
    let parts =
        |index: usize| named.iter().any(|stage| stage.site.inside[index] != race.client.inside[index]);
    let mut cuts = race.facts.history.cuts.iter().enumerate();
    cuts.any(|(index, cut)| cut.ms < wait.end && wait.start < cut.until_ms && parts(index))
        || session.routes.iter().skip(1).any(|route| wait.contains(&route.ms))
}

/// How long the outputs that a ring has run ahead by may queue between two regions, at the rate that loss leaves one TCP connection.
fn lossy_queue_ms(scenario: &Scenario, from: &Site, to: &Site) -> f64 {
    let Some((from, to)) = from.region.zip(to.region).filter(|(from, to)| from != to) else { return 0.0 };
    let segments = f64::from(scenario.model.position_bytes + HEADER_BYTES) / SEGMENT_BYTES;
    (MOST_AHEAD / 2) as f64 * segments * scenario.network.rtt_ms[from][to] * scenario.network.loss.sqrt()
        / MATHIS
}

/// How long a computed token may take to reach its user while nothing fails: a round trip, and the time that the
/// thinnest link needs for every hop's activations of all the tokens ahead of it.
fn delivery_lag_ms(scenario: &Scenario, session: &Session) -> f64 {
    let hops = session.routes.iter().map(|route| route.chain.len()).max().unwrap_or(0);
    let uplinks = scenario.peers.iter().map(|class| class.up_mbit);
    let thinnest =
        uplinks.chain(scenario.clients.iter().map(|class| class.down_mbit)).fold(f64::INFINITY, f64::min);
    scenario.network.longest_round_trip_ms() + (MOST_AHEAD * hops) as f64 * row_ms(scenario, thinnest)
}

/// The time that a link needs for a message with one activation.
fn row_ms(scenario: &Scenario, mbit: f64) -> f64 {
    f64::from(scenario.model.position_bytes + HEADER_BYTES) * 8e-3 / mbit
}

/// Where a node is.
struct Site {
    /// An index into the scenario's regions, if the history names one of them.
    region: Option<usize>,
    /// For each cut of the history, whether the node is inside.
    inside: Vec<bool>,
}

impl Site {
    fn new(facts: &Facts, region: &str, is_inside: impl Fn(&Cut) -> bool) -> Site {
        let region = facts.scenario.network.regions.iter().position(|name| name == region);
        Site { region, inside: facts.history.cuts.iter().map(is_inside).collect() }
    }
}

/// One hop, with all that limits how soon it can compute a position.
struct Stage<'a> {
    hop: &'a Hop,
    site: Site,
    /// When its peer served all its blocks.
    served: Periods,
    /// For one position, at the peer's best.
    compute_ms: f64,
    /// When the peer was slow, and by what factor.
    slow_spells: Vec<(Range<f64>, f64)>,
}

impl<'a> Stage<'a> {
    fn new(facts: &Facts, hop: &'a Hop) -> Stage<'a> {
        let states = facts.timeline.states(&hop.peer);
        let served =
            states.filter(|(line, _)| line.served().start <= hop.start && hop.end <= line.served().end);
        let first_line = facts.timeline.lines(&hop.peer).first();
        let class = first_line.and_then(|line| facts.scenario.peer_class(&line.class));
        let region = first_line.map_or("", |line| &line.region);
        let block_ms = class.map_or(0.0, |class| class.step_ms + class.position_ms);
        let faults = facts.history.faults.iter().filter(|fault| fault.peer == hop.peer);
        let slow_spells: Vec<_> = faults
            .filter_map(|fault| match fault.kind {
                FaultKind::Slow { factor } => Some((fault.ms as f64..fault.until_ms as f64, factor)),
                FaultKind::Delay { .. } | FaultKind::Lie => None,
            })
            .collect();
        // A factor below 1 makes a peer faster.
        let best = slow_spells.iter().map(|&(_, factor)| factor).fold(1.0, f64::min);
        Stage {
            hop,
            site: Site::new(facts, region, |cut| facts.timeline.is_inside(cut, &hop.peer)),
            served: served.map(|(_, period)| period).collect(),
            compute_ms: f64::from(hop.end - hop.start) * block_ms * best,
            slow_spells,
        }
    }

    /// The same hop on a peer that is never down, slow or cut off.
    fn without_faults(self) -> Stage<'a> {
        let site = Site { inside: Vec::new(), ..self.site };
        Stage { site, served: std::iter::once(0..Ms::MAX).collect(), slow_spells: Vec::new(), ..self }
    }

    /// The soonest that it could have computed a position whose input it had at `ready`.
    fn done(&self, ready: f64) -> f64 {
        let start = self.served.next_inside(ready as Ms).map_or(f64::INFINITY, |ms| ready.max(ms as f64));
        // A slow peer may do better to begin once its spell is over.
        let spells = self.slow_spells.iter().filter(|(spell, _)| spell.contains(&start));
        let slowed =
            spells.map(|(spell, factor)| (start + self.compute_ms * factor).min(spell.end + self.compute_ms));
        slowed.fold(start + self.compute_ms, f64::max)
    }
}

/// Sends a token through the named peers as fast as the world allows.
struct Race<'a> {
    facts: &'a Facts<'a>,
    client: Site,
}

impl Race<'_> {
    /// For a pass that may begin at `start` and use any of `stages`, which are in order: the soonest that it could end, and the soonest
    /// that its result could reach the client.
    fn fastest_pass(&self, stages: &[&Stage], start: f64) -> (f64, f64) {
        let mut done: Vec<(&Stage, f64)> = Vec::with_capacity(stages.len());
        let sent_to = |to: &Site, peer: Option<&str>, boundary: u16, done: &[(&Stage, f64)]| {
            let feeders = done.iter().filter(|(feeder, _)| feeder.hop.end == boundary);
            let arrival = |&(feeder, ms): &(&Stage, f64)| {
                if Some(feeder.hop.peer.as_str()) == peer { ms } else { self.arrival(&feeder.site, to, ms) }
            };
            feeders.map(arrival).fold(f64::INFINITY, f64::min)
        };
        for stage in stages {
            let ready = if stage.hop.start == 0 {
                start
            } else {
                sent_to(&stage.site, Some(&stage.hop.peer), stage.hop.start, &done)
            };
            done.push((stage, if ready.is_finite() { stage.done(ready) } else { ready }));
        }
        let blocks = self.facts.scenario.model.blocks;
        let ends = done.iter().filter(|(stage, _)| stage.hop.end == blocks).map(|&(_, ms)| ms);
        (ends.fold(f64::INFINITY, f64::min), sent_to(&self.client, None, blocks, &done))
    }

    /// A message flies straight or by way of the client. If a cut stops it, it may arrive the moment that the cut heals.
    fn arrival(&self, from: &Site, to: &Site, sent: f64) -> f64 {
        let cuts = self.facts.history.cuts.iter().zip(from.inside.iter().zip(&to.inside));
        let stopping = cuts.filter(|&(cut, (&from, &to))| {
            from != to && (from || !cut.one_way) && (cut.ms as f64..cut.until_ms as f64).contains(&sent)
        });
        let flight = |from: &Site, to: &Site| {
            from.region
                .zip(to.region)
                .map_or(0.0, |(from, to)| self.facts.scenario.network.rtt_ms[from][to] / 2.0)
        };
        let by_client = flight(from, &self.client) + flight(&self.client, to);
        stopping.map(|(cut, _)| cut.until_ms as f64).fold(sent + flight(from, to).min(by_client), f64::max)
    }
}
