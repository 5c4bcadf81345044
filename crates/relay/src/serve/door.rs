//! How others find this peer and reach it: the router's port, the local network, and the invitation.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use relay_net::{NodeOptions, Peer, PeerOptions};

use crate::lan::mdns::Beacon;
use crate::lan::port_mapping::Mapping;
use crate::output::{Event, Output};
use crate::swarm::Invitation;

/// The default is that of a peer which asks nothing of its local network.
#[derive(Default)]
pub struct Door {
    mapping: Option<Mapping>,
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
        let mapping = if is_wanted { Mapping::request(socket).await } else { None };
        // Others ask the swarm where they can be dialed. A founder has only the router's word.
        let follows_router = options.node.is_founder() || options.announce.is_some();
        if let Some(mapping) = &mapping {
            output.note(format_args!(
                "the router now forwards port {} here, by {}",
                socket.port(),
                mapping.protocol()
            ));
            if follows_router {
                options.announce = mapping.outside().or(options.announce);
            }
            options.likely_addresses.extend(mapping.outside());
        }
        let beacon = wishes.mdns.then(|| Beacon::start(&options.node, socket)).transpose();
        let beacon =
            beacon.inspect_err(|error| output.warn(format_args!("cannot be found by --nearby: {error}")));
        Door { mapping, follows_router, _beacon: beacon.ok().flatten() }
    }

    pub fn is_forwarded(&self) -> bool {
        self.mapping.is_some()
    }

    /// Never ends. `mover` is the [peer's](Peer::mover).
    pub async fn keep_open(&mut self, mover: impl Fn(SocketAddr)) {
        match &mut self.mapping {
            Some(mapping) if self.follows_router => mapping.keep(mover).await,
            Some(mapping) => mapping.keep(drop).await,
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
        // Not every router lets those inside it call its outside address.
        let inside = self.mapping.as_ref().filter(|_| peer.join_address() == peer.address());
        let sockets =
            host.address.0.parse().ok().into_iter().chain(inside.map(|it| SocketAddr::from(it.inside)));
        Invitation::new(node, host.id, sockets.collect())
    }
}

/// `key_file` is where a founder keeps the key that it made.
pub fn invite(invitation: &Invitation, key_file: Option<&Path>, output: Output) -> io::Result<()> {
    output.event(&Event::Invitation { invitation: invitation.to_string() })?;
    output.text(format_args!("\n  {invitation}\n\n"))?;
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
pub fn tell_reach(peer: &Peer, was_dialed: bool, output: Output) {
    let Ok(socket) = peer.address().0.address.0.parse::<SocketAddr>() else { return };
    match socket {
        _ if socket.ip().is_loopback() || peer.join_address() != peer.address() => {}
        _ if was_dialed => output.note(format_args!("others can dial this machine directly, at {socket}")),
        SocketAddr::V4(local) if local.ip().is_private() => output.note(format_args!(
            "only this network can dial {socket}; for friends elsewhere, give --port-mapping, or forward that \
             port on your router and give its outside address to --announce"
        )),
        _ => output.note(format_args!("others are told to dial {socket}, which nobody has tried yet")),
    }
}
