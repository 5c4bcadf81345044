//! A node's emulated uplink.

use std::sync::Mutex;

use super::hold::Cargo;
use super::packet::{Framing, Header};
use super::{Place, lock, now};
use relay_lab::link::Uplink;

/// The uplink that all of a node's streams share.
pub(super) struct Departures {
    pub place: Place,
    pub framing: Framing,
    pub uplink: Mutex<Uplink>,
    /// What the next write counts for, if not its true size.
    pub charge: Mutex<Option<(u32, Cargo)>>,
}

impl Departures {
    pub fn take_charge(&self) -> Option<(u32, Cargo)> {
        lock(&self.charge).take()
    }

    pub fn depart(&self, length: u32, charged: u32, cargo: Cargo) -> Header {
        Header {
            from: self.place,
            sent: lock(&self.uplink).send(now(), charged.into()),
            charged,
            length,
            cargo,
        }
    }
}
