//! Tells a volunteer behind a router how others reach their machine.

use std::io;

use relay_net::{circuit_relay, peer_name};
use relay_protocol::{Advert, NodeId};

use crate::output::{Event, Output, short_name};

/// The relay that the volunteer was last told of.
#[derive(Default)]
pub struct Relayed {
    relay: Option<NodeId>,
}

impl Relayed {
    pub fn update(&mut self, advert: &Advert, output: Output) -> io::Result<()> {
        let Some(relay) = circuit_relay(&advert.contact.address).map(|relay| relay.0.id) else {
            return Ok(());
        };
        match self.relay.replace(relay) {
            Some(old) if old == relay => return Ok(()),
            Some(_) => output.note(format_args!("now reached through {}", short_name(relay))),
            None => output.note(format_args!(
                "this machine cannot be dialed, so it is reached through {}; to spare that peer, \
                 forward a port on your router and give it to --listen",
                short_name(relay)
            )),
        }
        output.event(&Event::Circuit { host: peer_name(relay) })
    }
}
