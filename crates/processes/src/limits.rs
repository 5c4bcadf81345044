//! What a run needs of the operating system.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use nix::sys::resource::{Resource, getrlimit, setrlimit};

use super::Error;
use relay_lab::world::Director;

/// Below the ports that the kernel hands to outgoing connections, so that none of those takes the place of
/// a peer that is about to restart.
const PORTS: Range<u16> = 20_000..30_000;
/// Files that any process has open besides its connections.
const SPARE_FILES: u64 = 256;

/// Lifts the limit on open files as far as it goes, for this process and its children.
pub(super) fn raise_open_files(director: &Director) -> Result<(), Error> {
    // Every node here may be connected to one bootstrap node, and two may dial each other at once. Callers from other
    // hosts get what is left, which a node shares out among their addresses.
    let needed =
        2 * director.nodes().filter(|&(node, _)| director.is_mine(node)).count() as u64 + SPARE_FILES;
    let (_, allowed) = getrlimit(Resource::RLIMIT_NOFILE).expect("a process may read its own limits");
    if allowed < needed {
        return Err(Error::OpenFiles { needed, allowed });
    }
    setrlimit(Resource::RLIMIT_NOFILE, allowed, allowed)
        .map_err(Error::doing("raise the limit on open files"))
}

/// The port that all of a run's peers listen on, each at its own loopback address. Holding it on 127.0.0.1
/// keeps other runs on this machine off it.
pub(super) struct Port {
    pub number: u16,
    _held: TcpListener,
}

impl Port {
    pub fn reserve() -> Result<Port, Error> {
        let hold =
            |number| Some(Port { number, _held: TcpListener::bind((Ipv4Addr::LOCALHOST, number)).ok()? });
        PORTS.into_iter().find_map(hold).ok_or(Error::NoPort(PORTS))
    }
}
