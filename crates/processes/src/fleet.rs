//! All the processes of a run, and the director's commands carried out on them.

use std::collections::hash_map::Entry;
use std::fs;
use std::future::pending;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, LocalBoxStream, SelectAll};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use relay_model::ModelSpec;
use relay_net::JoinAddress;
use rustc_hash::FxHashMap;

use super::child::Child;
use super::limits::Port;
use super::messages::{Key, Order, Report, Setup};
use super::node::place;
use super::{Error, part};
use crate::edge::Network;
use relay_lab::hosts::Part;
use relay_lab::scenario::{BOOTSTRAP_NODES, Scenario};
use relay_lab::world::{Command, Cut, Director, Node, RunOptions, Signal};

/// Clients, or open sessions, to a process. They share its one thread, and more would delay each other.
const CROWD: usize = 100;

/// Dropping it kills every process.
pub(super) struct Fleet {
    children: FxHashMap<Role, Child>,
    /// `None` marks the end of a process.
    reports: SelectAll<LocalBoxStream<'static, (Role, u32, Option<Report>)>>,
    setup: Setup,
    cuts: Vec<Cut>,
    crowds: u32,
    finishing: bool,
    ground: Ground,
    /// Last, so that it goes after those who write to it.
    disks: Disks,
}

/// Where the nodes listen.
enum Ground {
    Loopback(Port),
    /// With the scenario's seed.
    Hosts(Part, u64),
}

/// The peers' data folders. They go with the run, but outlast a loss of power.
struct Disks(PathBuf);

impl Disks {
    /// It refuses a folder that has anything in it which no run has put there.
    fn make(folder: PathBuf) -> std::io::Result<Disks> {
        let mark = folder.join("made-by-relay-lab");
        if !mark.exists() && fs::read_dir(&folder).is_ok_and(|mut files| files.next().is_some()) {
            return Err(std::io::Error::other(
                "it is there, and no run has made it; move it, or choose another --out",
            ));
        }
        fs::create_dir_all(&folder)?;
        fs::File::create(mark)?.sync_all()?;
        Ok(Disks(folder))
    }
}

impl Drop for Disks {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.0).ok();
    }
}

/// What a process is for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Role {
    Peer(Node),
    /// The clients whose numbers leave this remainder.
    Crowd(u32),
}

/// Something that a process said or did.
pub(super) enum News {
    Report(Report),
    /// A peer's process is gone, for whatever reason.
    Exited(Node),
    /// A process of clients has said all.
    Finished,
}

impl Fleet {
    /// Starts the clients' processes, as yet empty.
    pub fn new(
        scenario: &Scenario,
        model: ModelSpec,
        options: &RunOptions,
        director: &Director,
        part: Option<&Part>,
        dir: &Path,
    ) -> Result<Fleet, Error> {
        let clients = || director.nodes().filter(|(_, spec)| spec.offer.is_none());
        let mine = clients().filter(|&(node, _)| director.is_mine(node)).count();
        let sessions = scenario.load.open_sessions as usize * mine / clients().count();
        let mut network = Network {
            rtt_ms: scenario.network.rtt_ms.clone(),
            jitter: scenario.network.jitter,
            dht_lag: Duration::from_secs_f64(scenario.network.dht_lag_s),
            position_bytes: scenario.model.position_bytes,
            ..Network::default()
        };
        let ground = match part {
            None => Ground::Loopback(Port::reserve()?),
            Some(part) => {
                part::span_hosts(part, scenario, &mut network);
                Ground::Hosts(part.clone(), scenario.seed)
            }
        };
        let mut fleet = Fleet {
            children: FxHashMap::default(),
            reports: SelectAll::new(),
            setup: Setup { model, network, strategy: options.strategy.clone(), bootstrap: Vec::new() },
            cuts: Vec::new(),
            crowds: mine.max(sessions).div_ceil(CROWD).min(mine) as u32,
            finishing: false,
            ground,
            disks: Disks::make(dir.join("peer-disks"))
                .map_err(Error::doing("make the folder peer-disks in --out"))?,
        };
        for node in (0..BOOTSTRAP_NODES).map(Node) {
            let id = fleet.key(node, director).open()?.id();
            fleet.setup.bootstrap.push(JoinAddress::new(id, fleet.address(node, director)?).0);
        }
        (0..fleet.crowds).try_for_each(|crowd| fleet.spawn(Role::Crowd(crowd)))?;
        Ok(fleet)
    }

    pub fn obey(&mut self, command: Command, director: &Director) -> Result<(), Error> {
        match command {
            Command::Start { node, wipe } => self.start(node, director, wipe)?,
            Command::Signal(node, signal) => self.signal(node, signal),
            Command::Cuts(cuts) => {
                self.children.values().for_each(|child| child.order(Order::Cuts(cuts.clone())));
                self.cuts = cuts;
            }
            Command::Attack(client, vice) => {
                let order = Order::Attack { client, spec: director.spec(client).clone(), vice };
                self.children[&Role::Crowd(client.0 % self.crowds)].order(order);
            }
            Command::Ask { client, session, request } => {
                let order = Order::Ask { client, spec: director.spec(client).clone(), session, request };
                self.children[&Role::Crowd(client.0 % self.crowds)].order(order);
            }
        }
        Ok(())
    }

    /// Waits for the next. It is safe to cancel.
    pub async fn news(&mut self) -> Result<News, Error> {
        loop {
            let Some((role, id, report)) = self.reports.next().await else { return pending().await };
            if let Some(report) = report {
                return Ok(News::Report(report));
            }
            // A peer's old process may be heard to end after its new one has started.
            if let Entry::Occupied(child) = self.children.entry(role)
                && child.get().id() == id
            {
                let status = child.remove().end().map_err(Error::doing("wait for a process"))?;
                return match role {
                    Role::Peer(node) => Ok(News::Exited(node)),
                    Role::Crowd(_) if self.finishing && status.success() => Ok(News::Finished),
                    Role::Crowd(_) => Err(Error::ClientsDied(status)),
                };
            }
        }
    }

    /// Asks the clients' processes for their last reports.
    pub fn finish(&mut self) {
        self.finishing = true;
        (0..self.crowds).for_each(|crowd| self.children[&Role::Crowd(crowd)].order(Order::Finish));
    }

    pub fn has_clients(&self) -> bool {
        (0..self.crowds).any(|crowd| self.children.contains_key(&Role::Crowd(crowd)))
    }

    pub fn process_ids(&self) -> Vec<u32> {
        self.children.values().map(Child::id).collect()
    }

    fn start(&mut self, node: Node, director: &Director, wipe: bool) -> Result<(), Error> {
        // Its last process has been killed, but must have let go of the address too.
        self.children.remove(&Role::Peer(node));
        let (listen, key) = (self.address(node, director)?, self.key(node, director));
        if let Key::Kept(data) = &key
            && wipe
            && data.exists()
        {
            fs::remove_dir_all(data).map_err(Error::doing("wipe a peer's folder"))?;
        }
        self.spawn(Role::Peer(node))?;
        let spec = director.spec(node).clone();
        self.children[&Role::Peer(node)].order(Order::Serve { node, spec, listen, key });
        Ok(())
    }

    fn spawn(&mut self, role: Role) -> Result<(), Error> {
        let doing = "start a process (the limits are `ulimit -u` and `ulimit -n`)";
        let (child, reports) = Child::spawn().map_err(Error::doing(doing))?;
        child.order(Order::Setup(self.setup.clone()));
        child.order(Order::Cuts(self.cuts.clone()));
        let (id, reports) = (child.id(), reports.map(Some).chain(stream::iter([None])));
        self.reports.push(reports.map(move |report| (role, id, report)).boxed_local());
        self.children.insert(role, child);
        Ok(())
    }

    fn signal(&self, node: Node, signal: Signal) {
        let Some(child) = self.children.get(&Role::Peer(node)) else { return };
        match signal {
            Signal::Kill => child.signal(SIGKILL),
            // A process that is never woken keeps its sockets open, so nobody is sent a reset.
            Signal::Stop | Signal::Vanish => child.signal(SIGSTOP),
            Signal::Continue => child.signal(SIGCONT),
            Signal::Terminate => child.signal(SIGTERM),
            Signal::Slow(factor) => child.order(Order::Slow(factor)),
            Signal::Delay(delay) => child.order(Order::Delay(delay)),
            Signal::Lie(salt) => child.order(Order::Lie(salt)),
        }
    }

    fn address(&self, node: Node, director: &Director) -> Result<SocketAddr, Error> {
        match &self.ground {
            Ground::Loopback(port) => Ok((place(node, director.spec(node)).ip(), port.number).into()),
            Ground::Hosts(part, _) => part::address(part, node, director),
        }
    }

    fn key(&self, node: Node, director: &Director) -> Key {
        match self.ground {
            Ground::Hosts(_, seed) if node.0 < BOOTSTRAP_NODES => Key::Given(part::founder(seed, node)),
            _ => Key::Kept(self.disks.0.join(&director.spec(node).name)),
        }
    }
}

impl Drop for Fleet {
    /// All at once: killed in turn, the last would spend their time mourning the first.
    fn drop(&mut self) {
        self.children.values().for_each(|child| child.signal(SIGKILL));
    }
}
