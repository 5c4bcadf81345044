//! The truth about the swarm at any instant: who served what, and who could reach whom.

use std::collections::BTreeMap;
use std::ops::Range;

use super::periods::ALWAYS;
use super::{Cut, History, Ms, PeerChange, Periods, Session};

/// A history's peer lines and cuts, arranged for questions.
pub(crate) struct Timeline<'a> {
    pub history: &'a History,
    blocks: u16,
    /// Each peer's lines, in order of time.
    peers: BTreeMap<&'a str, Vec<&'a PeerChange>>,
}

/// When blocks had no serving holder.
pub(crate) struct Holes {
    /// For each block.
    pub of_block: Vec<Periods>,
    /// For at least one.
    pub any: Periods,
}

impl<'a> Timeline<'a> {
    pub fn new(history: &'a History, blocks: u16) -> Timeline<'a> {
        let mut peers = BTreeMap::<_, Vec<_>>::new();
        for change in &history.peers {
            peers.entry(change.peer.as_str()).or_default().push(change);
        }
        peers.values_mut().for_each(|lines| lines.sort_by_key(|change| change.ms));
        Timeline { history, blocks, peers }
    }

    /// The names of all peers.
    pub fn peers(&self) -> impl Iterator<Item = &'a str> {
        self.peers.keys().copied()
    }

    /// A peer's lines, in order of time.
    pub fn lines(&self, peer: &str) -> &[&'a PeerChange] {
        self.peers.get(peer).map_or(&[], Vec::as_slice)
    }

    /// A peer's lines, each with how long it held.
    pub fn states(&self, peer: &str) -> impl Iterator<Item = (&'a PeerChange, Range<Ms>)> {
        let lines = self.lines(peer);
        let ends = lines.iter().skip(1).map(|next| next.ms).chain([ALWAYS.end]);
        lines.iter().zip(ends).map(|(&line, end)| (line, line.ms..end))
    }

    /// Every line but a peer's first, as `(the line before, the line)`.
    pub fn steps(&self) -> impl Iterator<Item = (&'a PeerChange, &'a PeerChange)> {
        self.peers.values().flat_map(|lines| lines.windows(2).map(|pair| (pair[0], pair[1])))
    }

    /// The steps in which a running peer gave up blocks.
    pub fn moves(&self) -> impl Iterator<Item = (&'a PeerChange, &'a PeerChange)> {
        self.steps().filter(|(before, after)| {
            after.state.is_up() && before.served().any(|block| !after.served().contains(&block))
        })
    }

    /// When a client in `region` could not talk with `peer`. A one-way cut counts: talk takes both ways.
    pub fn cut_off(&self, peer: &str, region: &str) -> Periods {
        self.cuts(|cut| self.is_inside(cut, peer) != cut.holds(region))
    }

    /// Whether `peer` is among those that `cut` leaves to each other.
    pub fn is_inside(&self, cut: &Cut, peer: &str) -> bool {
        let is_in = |names: &[String]| names.iter().any(|name| name == peer);
        let is_at_home = self.lines(peer).first().is_some_and(|line| cut.holds(&line.region));
        is_in(&cut.peers) || (is_at_home && !is_in(&cut.spared))
    }

    /// When clients in two regions reached different peers.
    pub fn apart(&self, region: &str, other: &str) -> Periods {
        self.cuts(|cut| cut.holds(region) != cut.holds(other))
    }

    fn cuts(&self, matters: impl Fn(&Cut) -> bool) -> Periods {
        self.history.cuts.iter().filter(|cut| matters(cut)).map(|cut| cut.ms..cut.until_ms).collect()
    }

    /// The holes as a client in `region` met them or, without one, whatever the cuts.
    pub fn holes(&self, region: Option<&str>) -> Holes {
        self.holes_without(region, |_| Periods::default())
    }

    /// The same, if each peer is also left out for some `absences`.
    pub fn holes_without(&self, region: Option<&str>, absences: impl Fn(&str) -> Periods) -> Holes {
        let mut served = vec![Vec::new(); self.blocks.into()];
        for peer in self.peers() {
            let cut_off = region.map(|region| self.cut_off(peer, region)).unwrap_or_default();
            let away: Periods = cut_off.iter().chain(absences(peer).iter()).collect();
            for (line, period) in self.states(peer) {
                for block in line.served().take_while(|&block| block < self.blocks) {
                    served[usize::from(block)].extend(away.gaps(period.clone()));
                }
            }
        }
        let of_block: Vec<Periods> =
            served.into_iter().map(|periods| Periods::from_iter(periods).gaps(ALWAYS).collect()).collect();
        Holes { any: of_block.iter().flat_map(Periods::iter).collect(), of_block }
    }

    /// The instants in `window` at which a peer of the route in force went down, froze or was cut off.
    pub fn losses(&self, session: &Session, window: Range<Ms>) -> Vec<Ms> {
        let mut losses = Vec::new();
        for (route, in_force) in session.routes_in(window) {
            for hop in &route.chain {
                let stops =
                    self.lines(&hop.peer).iter().filter(|line| !line.state.is_up()).map(|line| line.ms);
                let cut_off = self.cut_off(&hop.peer, &session.region);
                // A crash can be noticed, and the route replaced, within its own millisecond.
                let hit = |ms: &Ms| (in_force.start..=in_force.end).contains(ms);
                losses.extend(stops.chain(cut_off.iter().map(|cut| cut.start)).filter(hit));
            }
        }
        losses
    }
}

impl Holes {
    /// The first run of blocks that had no holder at `ms`.
    pub fn blocks_at(&self, ms: Ms) -> Range<usize> {
        let start = self.of_block.iter().take_while(|holes| !holes.contains(ms)).count();
        start..start + self.of_block[start..].iter().take_while(|holes| holes.contains(ms)).count()
    }
}

impl Cut {
    /// Whether the clients of `region` are inside.
    pub(crate) fn holds(&self, region: &str) -> bool {
        self.regions.iter().any(|name| name == region)
    }
}
