//! One scenario across several machines, as `docs/HOSTS.md` describes.
//!
//! Each host runs its [`Part`] of the world, which it derives from the seed, and keeps a record. Hosts send
//! each other no commands. Afterwards the records are [merged](merge) into one history.

mod merge;
mod record;

use std::net::IpAddr;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

pub use self::merge::{Merged, Usage, merge};
pub use self::record::Record;
pub use self::record::{Entry, Recorder};
use crate::scenario::{Action, Fault, Scenario};

/// The hosts file: the same on every host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hosts {
    /// The first of the ports that nodes listen on, one for each bootstrap node and peer of the world.
    pub port: u16,
    /// Which of the scenario's round trips are left to the network.
    #[serde(default)]
    pub real_delays: RealDelays,
    /// Activations are sent at their charged size, and links are left to the network.
    #[serde(default)]
    pub real_links: bool,
    /// In the order that `--part` counts them.
    pub hosts: Vec<Host>,
}

/// Which delays the lab does not emulate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RealDelays {
    /// The hosts are close together.
    #[default]
    None,
    /// Each region is a site. Inside one, nodes share hosts, so that delay is still emulated.
    BetweenRegions,
    /// For hosts of one node each.
    All,
}

/// One machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// Where the others reach it.
    pub address: IpAddr,
    /// The scenario's region that all its nodes lie in.
    pub region: String,
    /// What it runs.
    pub runs: Vec<Kind>,
    /// Its share beside the other hosts of its region, where machines differ.
    #[serde(default = "one")]
    pub weight: u8,
}

fn one() -> u8 {
    1
}

/// What a host may run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The region's bootstrap nodes too.
    Peers,
    /// With their slots.
    Clients,
}

/// One host's place in a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// All of them.
    pub hosts: Hosts,
    /// Which of them this is.
    pub index: usize,
    /// When the first node starts. The wall clock is read once, and may then be set at will.
    pub start_at: SystemTime,
}

/// Why hosts cannot run a scenario, or their records do not make one history.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct HostsError(String);

fn require(holds: bool, problem: impl FnOnce() -> String) -> Result<(), HostsError> {
    if holds { Ok(()) } else { Err(HostsError(problem())) }
}

impl Hosts {
    /// Parses a hosts file, and checks that it can carry `scenario`.
    pub fn parse(text: &str, scenario: &Scenario) -> Result<Hosts, HostsError> {
        let hosts: Hosts = toml::from_str(text).map_err(|error| HostsError(error.to_string()))?;
        let regions = &scenario.network.regions;
        for (index, Host { address, region, .. }) in hosts.hosts.iter().enumerate() {
            require(regions.contains(region), || format!("the scenario has no region `{region}`"))?;
            let is_first = hosts.hosts[..index].iter().all(|other| other.address != *address);
            require(is_first, || format!("two hosts have the address {address}"))?;
        }
        for region in regions {
            for (kind, name) in [(Kind::Peers, "peers"), (Kind::Clients, "clients")] {
                let is_run = !hosts.running(kind, Some(region)).is_empty();
                require(is_run, || format!("no host runs the {name} of `{region}`"))?;
            }
        }
        let mut actions = scenario.events.iter().map(|event| &event.action);
        let cuts = actions.any(|action| matches!(action, Action::Strike { fault: Fault::Cut { .. }, .. }));
        require(!cuts, || "hosts cannot stage a `cut`; cut the network, and tell `lab merge --cut`".into())?;
        require(scenario.network.loss == 0.0, || {
            "hosts cannot stage `loss`; have the network drop packets".into()
        })?;
        Ok(hosts)
    }

    /// The indices of those that run `kind`, in one region or in any, each as often as its weight.
    pub fn running(&self, kind: Kind, region: Option<&str>) -> Vec<usize> {
        let fits = |host: &Host| host.runs.contains(&kind) && region.is_none_or(|name| name == host.region);
        let hosts = self.hosts.iter().enumerate().filter(|(_, host)| fits(host));
        hosts.flat_map(|(index, host)| std::iter::repeat_n(index, host.weight.into())).collect()
    }
}

impl Part {
    /// The part of the host at `index`.
    pub fn new(hosts: Hosts, index: usize, start_at: SystemTime) -> Result<Part, HostsError> {
        let count = hosts.hosts.len();
        require(index < count, || format!("there is no part {index} among {count} hosts, counted from 0"))?;
        Ok(Part { hosts, index, start_at })
    }

    /// This host.
    pub fn host(&self) -> &Host {
        &self.hosts.hosts[self.index]
    }
}

impl Host {
    /// Its region's place among the scenario's.
    pub fn region_in(&self, scenario: &Scenario) -> usize {
        let index = scenario.network.regions.iter().position(|name| *name == self.region);
        index.expect("the hosts were checked")
    }
}
