//! The hosts' records as one history, with what befell the machines themselves.

use std::collections::BTreeMap;
use std::fmt;

use super::{Entry, Host, HostsError, Kind, Record, require};
use crate::history::{Cause, End, History, Ms, PeerChange, PeerState, Run};

/// A host that wrote nothing for longer was paused. It writes ten times a second.
const PAUSE: Ms = 1_000;

/// A run of several hosts.
pub struct Merged {
    /// To be checked like any other. Cuts of the real network are for the caller to add.
    pub history: History,
    /// One for each host.
    pub usage: Vec<Usage>,
}

/// What a run cost one host, and what the host went through. It displays as one line.
pub struct Usage {
    host: Host,
    /// Of its last life, unless that ended early.
    run: Option<Run>,
    /// When it stopped, and for how long.
    pauses: Vec<(Ms, Ms)>,
    /// When it went off.
    outages: Vec<Ms>,
}

/// Takes one record of each host, in any order.
pub fn merge(mut records: Vec<Record>) -> Result<Merged, HostsError> {
    records.sort_by_key(|record| record.part.index);
    let hosts = records.first().ok_or(HostsError("there are no records".into()))?.part.hosts.clone();
    let parts: Vec<_> = records.iter().map(|record| record.part.index).collect();
    require(records.iter().all(|record| record.part.hosts == hosts), || "the hosts files differ".into())?;
    require(parts.iter().copied().eq(0..hosts.hosts.len()), || {
        format!("each of the {} parts is needed once, but these are {parts:?}", hosts.hosts.len())
    })?;

    let (mut history, mut names) = (History::new(Run::default()), BTreeMap::new());
    let usage = records.into_iter().map(|record| add(record, &mut history, &mut names));
    let usage: Vec<Usage> = usage.collect::<Result<_, _>>()?;
    history.run = sum(&usage)?;
    history.peers.sort_by_key(|change| change.ms);
    history.sessions.sort_by_key(|session| session.asked_ms);
    for (number, session) in history.sessions.iter_mut().enumerate() {
        session.id = format!("s{number}");
        let hops = session.routes.iter_mut().chain(&mut session.witnesses).flat_map(|route| &mut route.chain);
        for peer in hops.map(|hop| &mut hop.peer).chain(session.liars.iter_mut().map(|(peer, _)| peer)) {
            if let Some(name) = names.get(peer) {
                peer.clone_from(name);
            }
        }
        if session.end == End::Cancelled {
            session.ended_ms = history.run.end_ms;
        }
    }
    Ok(Merged { history, usage })
}

/// Adds a host's lines to `history`, and its peers' keys to `names`.
fn add(
    record: Record,
    history: &mut History,
    names: &mut BTreeMap<String, String>,
) -> Result<Usage, HostsError> {
    let host = record.part.host().clone();
    let mut lives: Vec<Life> = Vec::new();
    for entry in record.entries {
        match (entry, lives.last_mut()) {
            (Entry::Began(_), _) => lives.push(Life::default()),
            (_, None) => unreachable!("a record starts with a beginning"),
            (Entry::Pulse(ms), Some(life)) => life.pulses.push(ms),
            (Entry::Peer(change), Some(life)) => life.changes.push(change),
            (Entry::Ended(run), Some(life)) => life.run = Some(run),
            (Entry::Identity { peer, key }, _) => drop(names.insert(key, peer)),
            (Entry::Fault(fault), _) => history.faults.push(fault),
            (Entry::Session(session), _) => history.sessions.push(session),
        }
    }
    let is_whole = lives.last().is_some_and(|life| life.run.is_some());
    require(is_whole || !host.runs.contains(&Kind::Clients), || {
        format!("{} ran clients and did not see the run out, so their sessions are lost", host.address)
    })?;
    let mut usage = Usage { host, run: None, pauses: Vec::new(), outages: Vec::new() };
    for life in lives {
        history.peers.extend(life.tell(&mut usage));
    }
    Ok(usage)
}

/// From one start of the lab on a host, to the end of the run or of the power.
#[derive(Default)]
struct Life {
    pulses: Vec<Ms>,
    changes: Vec<PeerChange>,
    run: Option<Run>,
}

impl Life {
    /// Its peers' lines, with those that it was in no state to write.
    fn tell(mut self, usage: &mut Usage) -> Vec<PeerChange> {
        self.changes.sort_by_key(|change| change.ms);
        self.pulses.extend(self.changes.iter().map(|change| change.ms));
        self.pulses.sort_unstable();
        let mut lines = self.changes.clone();
        let stopped = |line: &PeerChange, ms, state, cause| PeerChange {
            ms,
            state,
            cause,
            blocks: [0, 0],
            ..line.clone()
        };
        for pair in self.pulses.windows(2).filter(|pair| pair[1] - pair[0] > PAUSE) {
            usage.pauses.push((pair[0], pair[1] - pair[0]));
            for line in self.states_at(pair[0]).filter(|line| line.state.is_up()) {
                lines.push(stopped(line, pair[0], PeerState::Frozen, None));
                // Before whatever else happens in that millisecond.
                lines.push(PeerChange { ms: pair[1] - 1, ..line.clone() });
            }
        }
        if let (None, Some(&last)) = (&self.run, self.pulses.last()) {
            usage.outages.push(last);
            let running = self.states_at(last).filter(|line| line.state != PeerState::Down);
            lines.extend(running.map(|line| stopped(line, last, PeerState::Down, Some(Cause::Vanish))));
        }
        usage.run = self.run;
        lines
    }

    fn states_at(&self, ms: Ms) -> impl Iterator<Item = &PeerChange> {
        let so_far = self.changes.iter().take_while(|change| change.ms <= ms);
        so_far.map(|change| (&change.peer, change)).collect::<BTreeMap<_, _>>().into_values()
    }
}

/// The run's line. It ends when the last clients stopped, and is as late as its latest host.
fn sum(usage: &[Usage]) -> Result<Run, HostsError> {
    let runs = || usage.iter().filter_map(|usage| usage.run.as_ref());
    let with_clients = usage.iter().filter(|usage| usage.host.runs.contains(&Kind::Clients));
    let last = with_clients.filter_map(|usage| usage.run.as_ref()).max_by_key(|run| run.end_ms);
    let last = last.ok_or(HostsError("no host ran clients".into()))?;
    let agree = runs().all(|run| (run.seed, &run.strategy) == (last.seed, &last.strategy));
    require(agree, || "the hosts ran different seeds or strategies".into())?;
    require(runs().all(|run| run.model == last.model), || {
        "the hosts ran different models; give --hashed to all of them or to none".into()
    })?;
    Ok(Run {
        late_p99_ms: runs().map(|run| run.late_p99_ms).fold(0.0, f64::max),
        cpu_s: runs().map(|run| run.cpu_s).sum(),
        peak_memory_bytes: runs().map(|run| run.peak_memory_bytes).sum(),
        ..last.clone()
    })
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = |ms: &Ms| *ms as f64 / 1e3;
        write!(f, "{} in {}", self.host.address, self.host.region)?;
        if let Some(Run { cpu_s, peak_memory_bytes, late_p99_ms, .. }) = &self.run {
            let (cpu_s, mb) = (cpu_s.unwrap_or_default(), peak_memory_bytes.unwrap_or_default() / 1_000_000);
            write!(f, ": {cpu_s:.0} s of CPU, {mb} MB, timers {late_p99_ms:.1} ms late")?;
        }
        for (at, length) in &self.pauses {
            write!(f, "; paused at {:.1} s for {:.1} s", seconds(at), seconds(length))?;
        }
        self.outages.iter().try_for_each(|at| write!(f, "; off at {:.1} s", seconds(at)))
    }
}
