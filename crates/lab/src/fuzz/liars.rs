//! What a storm holds besides when its sessions are verified: peers that lie for a while, and single lies that no
//! test of the peer would show.

use relay_protocol::{Message, Request, Work};

use super::ambush::Ambushes;
use super::world::{LONGEST_FAULT_S, pick};
use crate::history::{Cause, FaultKind, History, Hop, Ms, Session};
use crate::link::Nanos;
use crate::scenario::{Action, Event, Fault, Group, Scenario, Who};
use crate::sim::{Mischief, Tap};
use crate::world::Node;
use crate::world::draw::Draws;

/// Has all sessions ask to be verified, and adds liars. Most worlds get more peers too, or few would be let in.
pub(super) fn infiltrate(scenario: &mut Scenario, draws: &mut Draws) {
    scenario.expect.verified = true;
    let more = draws.whole([0, 3]);
    scenario.peers.iter_mut().skip(1).for_each(|class| class.count += more * class.count.div_ceil(3));
    for _ in 0..draws.whole([1, 4]) {
        let count = draws.whole([1, 3]);
        let group = if draws.unit() < 0.6 { Group::Busiest(count) } else { Group::Random(count) };
        let fault = Fault::Lie { for_s: pick(draws, &[0.1, 2.0, LONGEST_FAULT_S]) * draws.unit() };
        let at_s = draws.between([0.0, scenario.warmup_s + scenario.measure_s]);
        scenario.events.push(Event { at_s, action: Action::Strike { who: Who { group, spare: 0 }, fault } });
    }
}

/// Ambushes, and a few jobs of sessions whose inputs are changed by some bits.
pub(super) struct SingleLies {
    ambushes: Ambushes,
    /// The numbers of those jobs.
    victims: Vec<u32>,
    jobs: u32,
}

impl SingleLies {
    pub fn draw(ambushes: Ambushes, draws: &mut Draws) -> SingleLies {
        let victim = |draws: &mut Draws| {
            let most = pick(draws, &[20, 300, 3000]);
            draws.whole([1, most])
        };
        SingleLies { ambushes, victims: (0..draws.whole([0, 4])).map(|_| victim(draws)).collect(), jobs: 0 }
    }
}

impl Tap for SingleLies {
    fn request(&mut self, request: &mut Request) {
        self.ambushes.request(request);
    }

    fn send(&mut self, from: Node, to: Node, message: &Message) -> Option<(Nanos, Mischief)> {
        self.ambushes.send(from, to, message)
    }

    fn work(&mut self, work: &mut Work) {
        let Work::Batch(jobs) = work else { return };
        for job in jobs.iter_mut().filter(|job| job.slot.is_replica() && job.span.start > 0) {
            self.jobs += 1;
            if self.victims.contains(&self.jobs) {
                // Unlike any other lie, since two peers that tell the same one do defeat verification.
                job.values[0] = f32::from_bits(job.values[0].to_bits() ^ self.jobs << 8);
            }
        }
    }
}

/// A peer that was in both of a session's chains at once, and so could have vouched for itself. A machine that
/// restarts may come back as another peer, under the same name. Only the same blocks count.
pub(super) fn shared_peer(history: &History, session: &Session) -> Option<String> {
    let is_reborn = |hop: &&Hop| {
        history.peers.iter().any(|line| line.peer == hop.peer && line.cause == Some(Cause::Restart))
    };
    let is_checked = |hop: &Hop| (hop.start..hop.end).any(|block| !is_unverified(session, block));
    let mut pairs = session.routes.iter().zip(&session.witnesses);
    let hop = pairs.find_map(|(route, witness)| {
        route.chain.iter().find(|hop| {
            let is_beside = |other: &Hop| hop.start < other.end && other.start < hop.end;
            witness.chain.iter().any(|other| other.peer == hop.peer && is_checked(other) && is_beside(other))
                && is_checked(hop)
                && !is_reborn(hop)
        })
    })?;
    Some(format!("{} had {} in both of its chains", session.id, hop.peer))
}

/// Whether a peer lied while the session lasted, and served it blocks that its user knew to be unverified.
pub(super) fn has_trusted_a_liar(history: &History, session: &Session) -> bool {
    let lies =
        history.faults.iter().filter(|it| matches!(it.kind, FaultKind::Lie) && it.ms <= session.ended_ms);
    let hops = session.routes.iter().flat_map(|route| &route.chain);
    let mut trusted = hops.filter(|hop| (hop.start..hop.end).any(|block| is_unverified(session, block)));
    // An earlier turn's lies stay in the KV cache.
    let since = if session.cached.is_some() { Ms::MIN } else { session.asked_ms };
    trusted.any(|hop| lies.clone().any(|lie| lie.peer == hop.peer && lie.until_ms >= since))
}

fn is_unverified(session: &Session, block: u16) -> bool {
    session.unverified.iter().any(|&([start, end], _)| (start..end).contains(&block))
}
