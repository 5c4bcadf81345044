//! The state of a peer that cannot be dialed: its reservation at a relay, and what its advert says about the relay.

use std::time::{Duration, Instant};

use libp2p::core::transport::ListenerId;
use libp2p::swarm::ConnectionId;
use relay_protocol::{Address, Circuit, Contact};

use crate::address::through;

/// The share of activations that come through the relay is averaged over about this many messages.
const MEMORY: f32 = 200.0;
/// The advert gives that share in steps of this size, so that small changes do not cause a new advert.
const NOTABLE_PERCENT: u8 = 20;

pub struct RelayedPeer {
    pub reservation: Option<Reservation>,
    /// The share of activations that come through the relay. Until some have come, all are assumed to.
    relayed_share: f32,
    told: Option<Circuit>,
}

/// A reservation, or the request for one.
pub struct Reservation {
    pub relay: Contact,
    pub connection: ConnectionId,
    pub listener: ListenerId,
    pub asked: Instant,
    /// How long the relay took to agree, once it has.
    pub round_trip: Option<Duration>,
}

impl RelayedPeer {
    pub fn new() -> RelayedPeer {
        RelayedPeer { reservation: None, relayed_share: 1.0, told: None }
    }

    pub fn on_accepted(&mut self) {
        if let Some(Reservation { asked, round_trip: round_trip @ None, .. }) = &mut self.reservation {
            (*round_trip, self.told) = (Some(asked.elapsed()), None);
        }
    }

    pub fn on_rows(&mut self, are_relayed: bool) {
        self.relayed_share += (f32::from(are_relayed) - self.relayed_share) / MEMORY;
    }

    /// What its advert should now say, if that has changed.
    pub fn news(&mut self) -> Option<(Address, Circuit)> {
        let Reservation { relay, round_trip, .. } = self.reservation.as_ref()?;
        let round_trip_ms = u16::try_from((*round_trip)?.as_millis()).unwrap_or(u16::MAX);
        let relayed_percent =
            (self.relayed_share * 100.0 / f32::from(NOTABLE_PERCENT)).round() as u8 * NOTABLE_PERCENT;
        let is_off = |told: Circuit| {
            (f32::from(told.relayed_percent) - self.relayed_share * 100.0).abs()
                > 0.75 * f32::from(NOTABLE_PERCENT)
        };
        self.told
            .is_none_or(is_off)
            .then(|| (through(relay), *self.told.insert(Circuit { round_trip_ms, relayed_percent })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Identity, JoinAddress};

    #[test]
    fn its_advert_follows_how_its_rows_come_but_not_every_wobble() {
        let relay = JoinAddress::new(Identity::random().id(), "127.0.0.1:4001".parse().unwrap()).0;
        let (connection, listener) = (ConnectionId::new_unchecked(1), ListenerId::next());
        let reservation =
            Reservation { relay, connection, listener, asked: Instant::now(), round_trip: None };
        let mut relayed_peer = RelayedPeer { reservation: Some(reservation), ..RelayedPeer::new() };
        assert_eq!(relayed_peer.news(), None, "nobody has agreed yet");
        relayed_peer.on_accepted();

        let mut after = |rows: &[bool]| -> Vec<u8> {
            let mut deliver = |are_relayed| {
                relayed_peer.on_rows(are_relayed);
                relayed_peer.news().map(|(_, circuit)| circuit.relayed_percent)
            };
            rows.repeat(2000).into_iter().filter_map(&mut deliver).collect()
        };
        assert_eq!(after(&[false]), [100, 80, 60, 40, 20, 0]);
        assert_eq!(after(&[false, true]), [20, 40]);
    }
}
