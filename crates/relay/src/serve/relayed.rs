//! Tells a volunteer behind a router how others reach their machine.

use std::io;
use std::time::Duration;

use relay_net::{About, SwarmKey, circuit_relay, peer_name};
use relay_protocol::{Advert, NodeId};

use crate::output::{Event, Output, short_name};

/// The peer's other news waits for the relay's name.
const NAMING_DELAY: Duration = Duration::from_secs(1);

/// The relay that the volunteer was last told of.
#[derive(Default)]
pub struct Relayed {
    relay: Option<NodeId>,
}

impl Relayed {
    pub async fn update(&mut self, advert: &Advert, key: Option<SwarmKey>, output: Output) -> io::Result<()> {
        let Some(relay) = circuit_relay(&advert.contact.address).map(|relay| relay.0) else { return Ok(()) };
        let old = self.relay.replace(relay.id);
        if old == Some(relay.id) {
            return Ok(());
        }
        output.event(&Event::Circuit { host: peer_name(relay.id) })?;
        let about = tokio::time::timeout(NAMING_DELAY, About::ask(&relay, key)).await;
        let name = about.ok().and_then(|about| about.ok()?.name).unwrap_or_else(|| short_name(relay.id));
        match old {
            Some(_) => output.note(format_args!("now reached through {name}")),
            None => output.note(format_args!(
                "this machine cannot be dialed, so it is reached through {name}; to spare that peer, \
                 give --port-mapping, or forward a port on your router and give it to --listen"
            )),
        }
        Ok(())
    }
}
