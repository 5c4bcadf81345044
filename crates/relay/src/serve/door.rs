//! How others find this peer and reach it: the router's port, the local network, and the invitation.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;

use relay_net::{NodeOptions, Peer, PeerOptions, SwarmKey};
use relay_protocol::Contact;
use tokio::sync::watch;
use tokio::time::sleep;

use super::REVIEW_EVERY;
use crate::lan::mdns::Beacon;
use crate::lan::port_mapping::Mapping;
use crate::members::keep_way_in;
use crate::output::{Event, Output};
use crate::swarm::Invitation;

/// A router that has not answered may be starting. It is asked again after rests that double from the first to the second.
const RESTS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));

/// The default is that of a peer which asks nothing of its local network.
#[derive(Default)]
pub struct Door {
    /// Where the peer listens, if the router is to forward that port.
    to_forward: Option<SocketAddr>,
    mapping: Option<Mapping>,
    /// Where on its own network the router forwards the port to.
    inside: watch::Sender<Option<SocketAddr>>,
    /// Whether the peer announces whatever address the router has.
    follows_router: bool,
    _beacon: Option<Beacon>,
}

/// What the peer's owner has asked of the local network.
pub struct Wishes {
    pub port_mapping: bool,
    pub mdns: bool,
}

impl Door {
    /// Before the peer starts, so that it finds its port open when it asks whether it can be dialed.
    pub async fn open(options: &mut PeerOptions, wishes: Wishes, output: Output) -> Door {
        // The router is told the port, so it is chosen now. If it cannot be had, the peer's start says so.
        let free = TcpListener::bind(options.listen).and_then(|listener| listener.local_addr());
        let Some(socket) = free.ok().filter(|socket| !socket.ip().is_loopback()) else {
            return Door::default();
        };
        options.listen = socket;
        let is_wanted = wishes.port_mapping && options.announce.is_none_or(|at| at.port() == 0);
        // Others ask the swarm where they can be dialed. A founder has only the router's word.
        let follows_router = options.node.is_founder() || options.announce.is_some();
        let mut door = Door { to_forward: is_wanted.then_some(socket), follows_router, ..Door::default() };
        if let Some(mapping) = door.ask_router(false, output).await {
            if follows_router {
                options.announce = mapping.outside().or(options.announce);
            }
            options.likely_addresses.extend(mapping.outside());
        }
        let beacon = wishes.mdns.then(|| Beacon::start(&options.node, socket)).transpose();
        let beacon =
            beacon.inspect_err(|error| output.warn(format_args!("cannot be found by --nearby: {error}")));
        Door { _beacon: beacon.ok().flatten(), ..door }
    }

    /// A spare port is of use only to a peer that announces it, and a silent router must not hold a start up twice.
    async fn ask_router(&mut self, takes_spare: bool, output: Output) -> Option<&Mapping> {
        let mapping = match Mapping::request(self.to_forward?).await {
            None if takes_spare => Mapping::request_spare(self.to_forward?).await,
            usual => usual,
        };
        let mapping = self.mapping.insert(mapping?);
        let (port, protocol) = (mapping.inside.port(), mapping.protocol());
        output.note(format_args!("the router now forwards port {port} here, by {protocol}"));
        self.inside.send_replace(Some(mapping.inside.into()));
        Some(mapping)
    }

    pub fn is_forwarded(&self) -> bool {
        self.mapping.is_some()
    }

    /// Never ends. `mover` is the [peer's](Peer::mover).
    pub async fn keep_open(&mut self, mover: impl Fn(SocketAddr), output: Output) {
        let mut rest = RESTS.0;
        while self.to_forward.is_some() && self.mapping.is_none() {
            sleep(rest).await;
            rest = (2 * rest).min(RESTS.1);
            let outside = self.ask_router(self.follows_router, output).await.and_then(Mapping::outside);
            outside.filter(|_| self.follows_router).into_iter().for_each(&mover);
        }
        match &mut self.mapping {
            Some(mapping) if self.follows_router => mapping.keep(true, mover).await,
            Some(mapping) => mapping.keep(false, drop).await,
            None => std::future::pending().await,
        }
    }

    pub async fn close(&self) {
        if let Some(mapping) = &self.mapping {
            mapping.close().await;
        }
    }

    pub fn invitation(&self, node: &NodeOptions, peer: &Peer) -> Invitation {
        let host = &peer.join_address().0;
        let inside = self.inside.borrow().filter(|_| peer.join_address() == peer.address());
        invitation_to(node, host, inside)
    }

    /// An invitation that was printed before the network or the router was up leads no friend here. So this
    /// prints another whenever the peer's address changes.
    pub fn invite_again(
        &self,
        node: &NodeOptions,
        peer: &Peer,
        key_file: Option<PathBuf>,
        output: Output,
    ) -> impl Future<Output = io::Result<()>> + use<> {
        let (node, monitor, inside) = (node.clone(), peer.monitor(), self.inside.subscribe());
        let (mut told, is_host) = (peer.address().0.clone(), peer.join_address() == peer.address());
        async move {
            while is_host && let Some(report) = monitor.report().await {
                let host = &report.advert.contact;
                if *host != told && host.address.0.parse::<SocketAddr>().is_ok() {
                    let invitation = invitation_to(&node, host, *inside.borrow());
                    if node.key.and_then(SwarmKey::members).is_some() {
                        keep_way_in(&invitation, &node, key_file.as_deref(), output);
                    } else {
                        output.note(format_args!(
                            "this invitation names the peer's new address, {}:",
                            host.address.0
                        ));
                        show(&invitation, output)?;
                    }
                    told = host.clone();
                }
                sleep(REVIEW_EVERY).await;
            }
            Ok(())
        }
    }
}

/// Not every router lets those `inside` it call its outside address.
fn invitation_to(node: &NodeOptions, host: &Contact, inside: Option<SocketAddr>) -> Invitation {
    Invitation::new(node, host.id, host.address.0.parse().ok().into_iter().chain(inside).collect())
}

fn show(invitation: &Invitation, output: Output) -> io::Result<()> {
    output.event(&Event::Invitation { invitation: invitation.to_string(), member: None })?;
    output.text(format_args!("\n  {invitation}\n\n"))
}

/// `key_file` is where a founder keeps the key that it made.
pub fn invite(invitation: &Invitation, key_file: Option<&Path>, output: Output) -> io::Result<()> {
    show(invitation, output)?;
    output.note("With this INVITATION a friend can run any of these, and so can you:");
    // Other users can read a command's arguments, but not its variables.
    let join = if cfg!(windows) { "$env:RELAY_JOIN='INVITATION';" } else { "RELAY_JOIN=INVITATION" };
    output.note(format_args!("  {join} relay serve --name NAME   # lend a machine"));
    output.note(format_args!("  {join} relay chat                # talk to the model"));
    output.note(format_args!("  {join} relay gateway             # serve the API and the dashboard"));
    if invitation.key().is_some() {
        output.note("It is a secret: whoever has it can use the swarm, and read what passes their machine.");
    } else {
        output.warn("the swarm that this peer has joined is public: anyone can use it without an invitation");
    }
    if let Some(file) = key_file {
        let file = file.display();
        output.note(format_args!(
            "To shut somebody out, delete {file}, start again, and have the others join by the new one."
        ));
    }
    Ok(())
}

/// Says whether others can dial a peer that has started. One that they cannot is told when it has a relay.
pub fn tell_reach(peer: &Peer, door: &Door, was_dialed: bool, seeks_address: bool, output: Output) {
    let Ok(socket) = peer.address().0.address.0.parse::<SocketAddr>() else { return };
    let ask = if door.to_forward.is_some() { "" } else { "give --port-mapping, or " };
    match socket {
        _ if peer.join_address() != peer.address() => {}
        _ if socket.ip().is_loopback() && seeks_address => {
            output.warn(
                "this machine is on no network yet; the peer will announce the first address that it gets",
            );
        }
        _ if socket.ip().is_loopback() => {}
        _ if was_dialed => output.note(format_args!("others can dial this machine directly, at {socket}")),
        SocketAddr::V4(local) if local.ip().is_private() => output.note(format_args!(
            "only this network can dial {socket}; for friends elsewhere, {ask}forward that \
             port on your router and give its outside address to --announce"
        )),
        _ => output.note(format_args!("others are told to dial {socket}, which nobody has tried yet")),
    }
}
