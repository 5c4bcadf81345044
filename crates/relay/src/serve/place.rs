//! Where a peer listens and is dialed: as its flags say, or as they said when its `--data` was last used.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener};

use relay_net::{JoinAddress, is_private_ip, spare_socket};

use super::REVIEW_EVERY;
use crate::flags::Sockets;
use crate::lan::Lan;
use crate::output::Output;
use crate::swarm::{Memory, Swarm};

/// What the peer's owner has chosen, now or earlier.
pub struct Place {
    pub listen: Option<SocketAddr>,
    pub announce: Option<SocketAddr>,
    /// As its owner wrote it.
    pub announce_text: Option<String>,
    pub lan: Lan,
    /// Whether `listen` is of this run.
    is_given: bool,
    /// Whether others have been told an address that leads to no other port.
    is_published: bool,
}

impl Place {
    /// A command that names its swarm anew is taken at its word, so that a flag can be dropped.
    pub fn new(
        listen: Option<SocketAddr>,
        announce: Option<&Sockets>,
        lan: Lan,
        swarm: &Swarm,
        memory: &Memory,
    ) -> Place {
        let recalls = listen.is_none() && !swarm.is_named();
        let is_ipv6 = listen.or(memory.listen()).is_some_and(|socket| socket.is_ipv6());
        let given = announce.map(|it| (it.preferring(is_ipv6), it.text.clone()));
        let recalled = || (recalls && !swarm.has_named_model()).then(|| memory.announce())?;
        let (announce, announce_text) = given.or_else(recalled).unzip();
        // Earlier releases kept only where it was dialed. A founder whom the internet dialed was open to all.
        let outside = memory.socket().filter(|last| {
            memory.has_founded() && announce.is_none() && !is_private_ip(last.ip()) && is_missing(last.ip())
        });
        let last = memory.listen().or(outside.map(|last| (any_ip_like(last), last.port()).into()));
        // An earlier release may have been told to keep quiet.
        let earlier = memory.lan().unwrap_or(Lan {
            no_mdns: last.is_some() && memory.founded_privately().is_none(),
            ..Lan::default()
        });
        // Who names a model says anew whether its swarm is for the internet.
        let earlier = if swarm.has_named_model() {
            Lan { no_mdns: earlier.no_mdns, ..Lan::default() }
        } else {
            earlier
        };
        Place {
            lan: if recalls { lan.or(earlier) } else { lan },
            listen: listen.or(last.filter(|_| recalls)),
            announce,
            announce_text,
            is_given: listen.is_some(),
            is_published: announce.is_some(),
        }
    }

    /// For a founder whose invitation names it.
    pub fn in_invitation(self) -> Place {
        Place { is_published: true, ..self }
    }

    /// Where to listen. Unless that is given, it is the last run's port or else its spare, so that those who remember this peer find it again.
    pub async fn socket(&self, join: &[JoinAddress], memory: &Memory, output: Output) -> SocketAddr {
        let (default, last) = (default_socket(join).ip(), memory.socket());
        let ip = match (self.listen, last) {
            (Some(given), _) if self.is_given => return given,
            (Some(chosen), _) if default.is_loopback() => until_own(chosen.ip(), output).await,
            (Some(chosen), _) if !is_missing(chosen.ip()) => chosen.ip(),
            // A founder has no --join to show that its swarm is on other machines.
            (None, Some(last)) if join.is_empty() && self.announce.is_none() => {
                until_own(last.ip(), output).await
            }
            (None, _) if join.is_empty() => memory.own_ip().unwrap_or(default),
            _ => default,
        };
        let chosen = self.listen.filter(|chosen| chosen.port() != 0);
        let wanted = SocketAddr::new(ip, chosen.or(last).map_or(0, |socket| socket.port()));
        let is_needed = chosen.is_some() && self.is_published;
        let mut known = [wanted].into_iter().chain(spare_socket(wanted));
        known.find(|socket| is_needed || TcpListener::bind(socket).is_ok()).unwrap_or((ip, 0).into())
    }
}

/// Whether a founder who invites has a saved `--listen` to go back to. One who names her model, or who had no private swarm,
/// may be founding anew, and goes back only to a place where a friend could call her.
pub fn suits_invitation(swarm: &Swarm, memory: &Memory) -> bool {
    let is_restart = !swarm.has_named_model() && memory.founded_privately().is_some();
    memory.listen().is_some_and(|last| is_restart || !last.ip().is_loopback() && !is_missing(last.ip()))
}

/// Nothing is opened to the network unless the swarm is out there, and must be able to dial back.
pub fn default_socket(join: &[JoinAddress]) -> SocketAddr {
    let mut sockets = join.iter().filter_map(|join| join.0.address.0.parse::<SocketAddr>().ok());
    let outside = sockets.find(|socket| !socket.ip().is_loopback());
    SocketAddr::new(outside.map_or(Ipv4Addr::LOCALHOST.into(), any_ip_like), 0)
}

fn any_ip_like(socket: SocketAddr) -> IpAddr {
    if socket.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

fn is_missing(ip: IpAddr) -> bool {
    TcpListener::bind((ip, 0)).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable)
}

/// An owner who has named one network has opened no other.
async fn until_own(ip: IpAddr, output: Output) -> IpAddr {
    if is_missing(ip) {
        output.warn(format_args!(
            "waiting for this machine to have the address {ip}, where this peer last listened; give --listen to choose another"
        ));
    }
    while is_missing(ip) {
        tokio::time::sleep(REVIEW_EVERY).await;
    }
    ip
}
