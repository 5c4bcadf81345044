//! Noticing that a reachable peer's address has changed, as after a new DHCP lease or a router's reconnection, or that
//! it no longer has one, as after a move behind a router.
//!
//! There are two signs: the addresses of the machine change, or a connection breaks and nobody calls. Either makes the
//! peer repeat the probe that it ran at its start, which shows where others can dial it now.
//!
//! A peer that has started before its network has only loopback to announce, and takes the first address that its machine gets.
//! So does a founder that has only a bridge for containers. A founder also takes a wider address, if that leaves nobody behind.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::interfaces::{is_inward, is_tunnelled, share_an_interface};
use super::probe::{Verdict, is_heard, is_own, is_private_ip, verdict};
use crate::{JoinAddress, NodeOptions};

/// After a connection has broken, a call within this time shows that the address still works.
const CALL_WAIT: Duration = Duration::from_secs(2);
/// Connections break all the time in a large swarm, so they cause a probe at most this often.
const PROBE_PERIOD: Duration = Duration::from_secs(30);
/// Up to so many of the nodes that it joined by are asked, and with witnesses and acquaintances twice as many.
const ASKED: usize = 3;

pub struct AddressWatch {
    options: NodeOptions,
    /// Where the peer listens, but with the port that others dial.
    bound: SocketAddr,
    /// Where others have been told to dial it. `None` while they go through a relay.
    announced: Option<SocketAddr>,
    /// Whether its owner gave the address. That may be meant for only some of the machine's networks, so no node is
    /// believed that it has changed but a witness.
    is_given: bool,
    /// Whether the address that it last announced was one of the internet.
    was_public: bool,
    /// [`is_own`], unless a test plays the machine.
    is_own: fn(IpAddr, &[JoinAddress]) -> bool,
    /// The latest nodes that have dialed it at the announced address.
    witnesses: Vec<JoinAddress>,
    /// Whether any node has ever given a verdict.
    was_judged: bool,
    /// Whether the machine has lost the address of `bound`, and no probe has reached it since.
    has_moved: bool,
    /// Whether it has announced its last run's address with nobody to ask, and has met nobody since.
    is_guess: bool,
    /// Whether anybody has called since the probes began. A call that was too slow for a prober is no reason to move.
    was_called: bool,
    /// Whether all who have answered the latest probes see it behind a router with another address. `None` until one has answered.
    is_seen_elsewhere: Option<bool>,
    /// Whether a call has ever come from an address of the internet. None does behind a proxy such as Docker's.
    sees_outside_callers: bool,
    /// Whether another machine has ever called.
    has_company: bool,
    /// Where its owner has just said that it is.
    told: Option<SocketAddr>,
    /// The address that has just come, to a machine that had none.
    first: Option<SocketAddr>,
    doubt: Option<Doubt>,
    rested: Instant,
    /// The rest after the next probe. A new address often comes a moment before its route, so after a change of
    /// interfaces the rest starts short, and doubles up to [`PROBE_PERIOD`].
    rest: Duration,
    probes: FuturesUnordered<BoxFuture<'static, (JoinAddress, Option<Verdict>)>>,
}

/// Why the announced address is in doubt.
#[derive(Clone, Copy)]
enum Doubt {
    InterfacesChanged,
    /// Unless somebody calls, it is checked then.
    ConnectionBroke(Instant),
}

/// Where a peer was dialed, and where it is now. `None` is through a relay.
pub struct Move {
    pub from: Option<SocketAddr>,
    pub to: Option<SocketAddr>,
}

impl AddressWatch {
    pub fn new(
        options: NodeOptions,
        bound: SocketAddr,
        announced: SocketAddr,
        is_given: bool,
    ) -> AddressWatch {
        AddressWatch {
            options,
            bound: if is_local(announced) { announced } else { (bound.ip(), announced.port()).into() },
            announced: Some(announced),
            is_given,
            was_public: !is_private_ip(announced.ip()),
            is_own,
            witnesses: Vec::new(),
            was_judged: false,
            has_moved: false,
            is_guess: false,
            was_called: false,
            is_seen_elsewhere: None,
            sees_outside_callers: false,
            has_company: false,
            told: None,
            first: None,
            doubt: None,
            rested: Instant::now(),
            rest: if is_given { CALL_WAIT } else { PROBE_PERIOD },
            probes: FuturesUnordered::new(),
        }
    }

    pub fn on_new_address(&mut self, at: SocketAddr) {
        // Any other peer is on a bridge because its swarm has reached it there.
        let is_founder = self.options.is_founder();
        let reach = |at: SocketAddr| (scope(at.ip()), !(is_founder && is_inward(at.ip())));
        let best = self.first.or(self.announced).filter(|_| !self.is_given);
        if best.is_some_and(|old| {
            reach(old) < reach(at)
                || is_founder && reach(old) == reach(at) && self.is_wider(at.ip(), old.ip())
        }) {
            self.first = Some(at);
        }
        self.on_interfaces_changed();
    }

    /// Friends who have come over a VPN or a switch may have no other way to the founder.
    fn is_wider(&self, new: IpAddr, old: IpAddr) -> bool {
        // Only a founder on `[::]` has addresses of both versions, and she has asked for IPv6.
        let [from, to] = [old, new].map(|ip| [!is_private_ip(ip), !is_tunnelled(ip), ip.is_ipv6()]);
        let is_alone = !self.has_company && self.options.join.is_empty();
        let keeps_friends = if new.is_ipv6() == old.is_ipv6() {
            is_alone || share_an_interface(old, new)
        } else {
            !self.has_company
        };
        keeps_friends && from != to && from.iter().zip(&to).all(|(from, to)| from <= to)
    }

    pub fn on_interfaces_changed(&mut self) {
        // Probes that are under way may have left by an interface that is gone.
        self.probes.clear();
        (self.doubt, self.rest) = (Some(Doubt::InterfacesChanged), CALL_WAIT);
        self.has_moved |= !is_local(self.bound);
    }

    /// The announced address is only where the peer was dialed in its last run.
    pub fn on_guessed(&mut self) {
        self.on_interfaces_changed();
        (self.is_guess, self.has_moved) = (true, true);
    }

    /// It has met a peer that can be asked to dial it.
    pub fn on_met(&mut self) {
        if std::mem::take(&mut self.is_guess) && !self.was_judged {
            self.on_interfaces_changed();
        }
    }

    /// What it announces, if that is a private address of its own machine, at which some node has reached it.
    pub fn found_at_home(&self) -> Option<SocketAddr> {
        let is_found = !self.is_given && !self.options.is_founder();
        self.announced.filter(|&at| {
            is_found && is_private_ip(at.ip()) && scope(at.ip()) == Scope::Network && is_local(at)
        })
    }

    pub fn set_join(&mut self, join: &[JoinAddress]) {
        self.options.join = join.to_vec();
    }

    pub fn on_connection_broke(&mut self) {
        self.doubt.get_or_insert_with(|| Doubt::ConnectionBroke(self.rested.max(Instant::now() + CALL_WAIT)));
    }

    /// Its owner is believed without a probe. Port 0 leaves the port as it is.
    pub fn on_told(&mut self, at: SocketAddr) {
        if at.port() != 0 {
            self.bound.set_port(at.port());
        }
        self.told = Some((at.ip(), self.bound.port()).into());
    }

    /// A call from this machine, as the peer's own client makes, says nothing of whether others can dial it. Nor does one from
    /// its own home say whether the internet can.
    pub fn on_called(&mut self, from: SocketAddr, to: SocketAddr) {
        if from.ip().to_canonical().is_loopback() || from.ip() == to.ip() {
            return;
        }
        self.has_company |= !is_inward(to.ip());
        if !is_private_ip(from.ip()) {
            self.sees_outside_callers = true;
        } else if self.was_public && self.sees_outside_callers {
            return;
        }
        self.was_called = true;
        self.doubt.take_if(|doubt| matches!(doubt, Doubt::ConnectionBroke(_)));
    }

    /// It must be polled at least every second or so.
    pub fn poll<'a>(
        &mut self,
        cx: &mut Context<'_>,
        acquaintances: impl Iterator<Item = &'a JoinAddress>,
    ) -> Poll<Move> {
        if let to @ Some(at) = self.first {
            let from = self.announced;
            *self = AddressWatch {
                told: self.told,
                has_company: self.has_company,
                ..AddressWatch::new(self.options.clone(), at, at, false)
            };
            self.on_interfaces_changed();
            return Poll::Ready(Move { from, to });
        }
        if let to @ Some(at) = self.told.take().filter(|&at| Some(at) != self.announced) {
            // Those who dialed the old address have not seen this one.
            self.probes.clear();
            self.witnesses.clear();
            (self.is_given, self.was_judged, self.was_public) = (true, false, !is_private_ip(at.ip()));
            return Poll::Ready(Move { from: std::mem::replace(&mut self.announced, to), to });
        }
        let is_due = |doubt: &mut Doubt| !matches!(*doubt, Doubt::ConnectionBroke(at) if Instant::now() < at);
        // A given address needs witnesses before it changes, and a peer that has lost its address may get one again.
        let is_unsure = self.is_given && !self.was_judged || self.announced.is_none();
        if self.probes.is_empty()
            && (self.doubt.take_if(is_due).is_some() || is_unsure && self.rested <= Instant::now())
        {
            self.start_probes(acquaintances);
        }
        while !self.probes.is_empty() {
            let Poll::Ready(Some((node, verdict))) = self.probes.poll_next_unpin(cx) else { break };
            self.was_judged |= verdict.is_some();
            // A node of its own network does not see its router.
            if let Some(at) =
                verdict.and_then(Verdict::socket).filter(|&at| Some(at) == self.announced || !is_local(at))
            {
                *self.is_seen_elsewhere.get_or_insert(true) &= Some(at) != self.announced;
            }
            match verdict.filter(|&verdict| self.believes(&node, verdict)).map(Verdict::socket) {
                Some(to) if to != self.announced => {
                    self.probes.clear();
                    self.rest = CALL_WAIT;
                    self.on_reached(node, to);
                    return Poll::Ready(Move { from: std::mem::replace(&mut self.announced, to), to });
                }
                Some(at @ Some(_)) => {
                    // The others may see it from another network. A given address is safe from them.
                    if !self.is_given {
                        self.probes.clear();
                    }
                    self.on_reached(node, at);
                }
                _ if self.probes.is_empty() && self.has_lost_its_router_s_address() => {
                    return Poll::Ready(Move { from: self.announced.take(), to: None });
                }
                _ if self.probes.is_empty() && (!self.is_given || !self.witnesses.is_empty()) => {
                    self.on_connection_broke();
                }
                _ => {}
            }
        }
        Poll::Pending
    }

    /// Whether only strangers have answered, and all see its router at a new address. They cannot make the peer announce that. But it
    /// then takes a relay, as it would if it started now. A founder asks nobody at its start, and so is not moved later either.
    fn has_lost_its_router_s_address(&self) -> bool {
        self.is_seen_elsewhere == Some(true)
            && self.announced.is_some_and(|at| !is_local(at))
            && !self.options.is_founder()
            && !(self.is_given && self.witnesses.is_empty())
    }

    fn on_reached(&mut self, node: JoinAddress, at: Option<SocketAddr>) {
        let Some(at) = at else { return };
        if is_local(at) {
            self.bound.set_ip(at.ip());
        }
        (self.has_moved, self.was_public) = (false, !is_private_ip(at.ip()));
        self.witnesses.retain(|witness| witness.0.id != node.0.id);
        self.witnesses.insert(0, node);
        self.witnesses.truncate(ASKED);
    }

    /// A stranger could say anything, so it is believed only as far as this machine bears it out.
    fn believes(&self, node: &JoinAddress, verdict: Verdict) -> bool {
        let is_it = |other: &JoinAddress| other.0.id == node.0.id;
        let (is_witness, is_private) = (self.witnesses.iter().any(is_it), self.options.key.is_some());
        // A private swarm trusts its members, but one on this machine's own network does not see its router.
        let is_trusted = self.options.named().any(is_it) || is_witness && is_private;
        let may_move_it = is_witness || !self.is_given || self.has_moved;
        // A machine behind a router has a private address too, and announcing that would hide it from the internet.
        let would_hide = |at: SocketAddr| self.was_public && is_private_ip(at.ip());
        let is_own = |at: SocketAddr| {
            is_heard(at, self.bound) && !would_hide(at) && (self.is_own)(at.ip(), std::slice::from_ref(node))
        };
        match verdict {
            Verdict::Reached(at) if Some(at) == self.announced => is_trusted || is_private || is_own(at),
            Verdict::Reached(at) => {
                may_move_it && at.port() == self.bound.port() && (is_trusted || is_own(at))
            }
            Verdict::Unreached => may_move_it && !self.was_called && (is_trusted || self.has_moved),
        }
    }

    fn start_probes<'a>(&mut self, acquaintances: impl Iterator<Item = &'a JoinAddress>) {
        let mut asked: Vec<JoinAddress> = Vec::new();
        let known = self.options.named().take(ASKED).chain(&self.witnesses).cloned();
        for node in known.chain(acquaintances.take(2 * ASKED).cloned()) {
            if asked.len() < 2 * ASKED && asked.iter().all(|other| other.0.id != node.0.id) {
                asked.push(node);
            }
        }
        if asked.is_empty() {
            return;
        }
        (self.rested, self.was_called) = (Instant::now() + self.rest, false);
        self.is_seen_elsewhere = None;
        self.rest = (2 * self.rest).min(PROBE_PERIOD);
        for node in asked {
            let (options, bound) = (self.options.clone(), self.bound);
            self.probes.push(async move { (node.clone(), verdict(&options, &[node], bound).await) }.boxed());
        }
    }
}

/// How far an address reaches. A machine gives itself one for its link while it waits for a router.
#[derive(PartialEq, PartialOrd)]
pub enum Scope {
    Machine,
    Link,
    Network,
}

pub fn scope(ip: IpAddr) -> Scope {
    match ip {
        _ if ip.is_loopback() => Scope::Machine,
        IpAddr::V4(ip) if ip.is_link_local() => Scope::Link,
        IpAddr::V6(ip) if ip.is_unicast_link_local() => Scope::Link,
        _ => Scope::Network,
    }
}

/// Whether this machine has that address.
pub fn is_local(socket: SocketAddr) -> bool {
    UdpSocket::bind((socket.ip(), 0)).is_ok()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use relay_model::{Model, ModelSpec};

    use super::*;
    use crate::Identity;

    #[test]
    fn a_stranger_cannot_make_a_peer_on_the_internet_announce_the_address_that_it_has_at_home() {
        let [any, outside, moved, home, old_home] =
            ["0.0.0.0:1", "198.51.100.1:1", "198.51.100.2:1", "192.168.1.5:1", "192.168.1.4:1"]
                .map(|at| at.parse().unwrap());
        let stranger = JoinAddress::new(Identity::random().id(), "192.168.1.6:1".parse().unwrap());
        let options = NodeOptions::new(Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap()), Vec::new());
        let watch = |announced| AddressWatch {
            is_own: |_, _| true,
            ..AddressWatch::new(options.clone(), any, announced, false)
        };
        let believed =
            |watch: AddressWatch| [home, moved].map(|at| watch.believes(&stranger, Verdict::Reached(at)));
        assert_eq!(believed(watch(outside)), [false, true]);
        assert_eq!(believed(AddressWatch { announced: None, ..watch(outside) }), [false, true]);
        assert_eq!(believed(watch(old_home)), [true, true], "a swarm within one home");
    }

    #[test]
    fn a_stranger_cannot_make_a_peer_announce_its_address_of_the_other_ip_version() {
        let [any, own, unheard] =
            ["0.0.0.0:1", "198.51.100.1:1", "[2001:db8::1]:1"].map(|at| at.parse().unwrap());
        let stranger = JoinAddress::new(Identity::random().id(), "[2001:db8::2]:1".parse().unwrap());
        let options = NodeOptions::new(Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap()), Vec::new());
        let watch = AddressWatch { is_own: |_, _| true, ..AddressWatch::new(options, any, own, false) };
        assert!(!watch.believes(&stranger, Verdict::Reached(unheard)));
    }

    #[test]
    fn a_stranger_is_believed_only_as_far_as_the_machine_bears_it_out() {
        let [own, outside, elsewhere] =
            ["127.0.0.1:1", "198.51.100.1:1", "198.51.100.2:1"].map(|at| at.parse().unwrap());
        let [named, stranger] = [(); 2].map(|()| JoinAddress::new(Identity::random().id(), elsewhere));
        let options =
            NodeOptions::new(Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap()), vec![named.clone()]);
        let believed = |watch: &AddressWatch, node| {
            [Verdict::Reached(elsewhere), Verdict::Unreached].map(|verdict| watch.believes(node, verdict))
        };

        let mut found = AddressWatch::new(options.clone(), own, outside, false);
        assert_eq!([believed(&found, &named), believed(&found, &stranger)], [[true; 2], [false; 2]]);
        found.has_moved = true;
        assert_eq!(believed(&found, &stranger), [false, true]);
        found.on_called(elsewhere, outside);
        assert_eq!(believed(&found, &named), [true, false]);

        let mut given = AddressWatch::new(options, own, outside, true);
        assert_eq!(believed(&given, &named), [false; 2], "it may never have been meant for that node");
        given.on_reached(named.clone(), Some(outside));
        given.on_reached(stranger.clone(), Some(outside));
        assert_eq!([believed(&given, &named), believed(&given, &stranger)], [[true; 2], [false; 2]]);
    }

    #[test]
    fn a_call_from_its_own_machine_does_not_outweigh_a_prober_that_cannot_reach_a_peer() {
        let [own, client, outside, beside, elsewhere] =
            ["127.0.0.1:1", "127.0.0.2:2", "198.51.100.1:1", "198.51.100.1:2", "198.51.100.2:1"]
                .map(|at| at.parse().unwrap());
        let named = JoinAddress::new(Identity::random().id(), elsewhere);
        let options =
            NodeOptions::new(Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap()), vec![named.clone()]);
        let mut watch = AddressWatch::new(options, own, outside, false);
        watch.on_connection_broke();
        watch.on_called(client, own);
        watch.on_called(beside, outside);
        assert!(watch.doubt.is_some() && watch.believes(&named, Verdict::Unreached));
    }

    #[test]
    fn nor_does_one_from_its_own_home_unless_all_calls_seem_to_come_from_there() {
        let [home, neighbour, outside, elsewhere] =
            ["192.168.1.5:1", "192.168.1.6:2", "198.51.100.1:1", "198.51.100.2:1"]
                .map(|at| at.parse().unwrap());
        let named = JoinAddress::new(Identity::random().id(), elsewhere);
        let options =
            NodeOptions::new(Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap()), vec![named.clone()]);
        let counts = |announced, earlier_caller| {
            let mut watch = AddressWatch::new(options.clone(), home, announced, false);
            watch.on_called(earlier_caller, home);
            watch.start_probes(std::iter::empty());
            watch.on_connection_broke();
            watch.on_called(neighbour, home);
            [watch.doubt.is_none(), !watch.believes(&named, Verdict::Unreached)]
        };
        assert_eq!(counts(outside, elsewhere), [false; 2]);
        assert_eq!(counts(outside, neighbour), [true; 2], "a proxy in front of it hides who calls");
        assert_eq!(counts(home, elsewhere), [true; 2], "a swarm within one home");
    }
}
