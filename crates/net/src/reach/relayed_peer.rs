//! The state of a peer that cannot be dialed: its reservation at a relay, and what its advert says about the relay.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use libp2p::PeerId;
use libp2p::swarm::ConnectionId;
use relay_protocol::{Address, Circuit, Contact, NodeId};
use tokio::sync::oneshot;

use crate::address::{node_id, through, with_home};
use crate::call::Call;
use crate::circuit::RESERVATION_LASTS;
use crate::settings::DIAL_TIMEOUT;
use crate::{About, SwarmKey, peer_name};

/// By this node's own monotonic clock, whatever the relay says.
const RENEW_EVERY: Duration = Duration::from_secs(RESERVATION_LASTS.as_secs() / 3);
/// A relay may answer heartbeats and yet pass nothing on. So when no message has come through it for this long, the peer calls
/// itself through the relay.
const CHECK_AFTER: Duration = Duration::from_secs(3);
/// That call takes about a dozen round trips, so it has so many of them on top of a dial's time.
const CHECK_ROUND_TRIPS: u32 = 16;
/// Its circuit passes the way to the relay twice, and any other caller's once. From this distance on, the peer's own end would
/// give up the handshake while others get through. So the call then waits only for the peer's half of that.
const FAR_RELAY: Duration = Duration::from_secs(1);
/// How many of the relays that failed that check are remembered.
const MOST_FAILED: usize = 64;
/// Its owner is told if it has had no relay for this long.
const WARN_AFTER: Duration = Duration::from_secs(15);

/// The share of activations that come through the relay is averaged over about this many messages.
const MEMORY: f32 = 200.0;
/// The advert gives that share in steps of this size, so that small changes do not cause a new advert.
const NOTABLE_PERCENT: u8 = 20;

pub struct RelayedPeer {
    pub reservation: Option<Reservation>,
    /// Where its own machine or network can dial it, if it was dialed there before it took a relay.
    pub home: Option<SocketAddr>,
    /// Whether its owner is to be told that it has none.
    pub needs_relay: bool,
    /// The share of activations that come through the relay. Until some have come, all are assumed to.
    relayed_share: f32,
    told: Option<Circuit>,
    /// The relays that have passed nothing on, the latest first. They are asked last.
    failed: VecDeque<NodeId>,
    /// When it last had a relay, or started. `None` once its owner has been told that it has none.
    had_relay: Option<Instant>,
}

/// What is to be done about a reservation.
#[derive(Debug, PartialEq)]
pub enum Due {
    Renew,
    Leave,
}

/// A reservation, or the request for one.
pub struct Reservation {
    pub relay: Contact,
    pub connection: ConnectionId,
    /// What the advert says. It differs from where this peer calls a relay on its own machine.
    pub address: Address,
    asked: Instant,
    /// How long the relay took to agree, once it has.
    round_trip: Option<Duration>,
    /// When the relay last showed that it passes circuits on.
    passed: Instant,
    /// Tells whether the call to itself has come through.
    check: Option<oneshot::Receiver<bool>>,
}

impl Reservation {
    pub fn new(relay: Contact, connection: ConnectionId, asked: Instant) -> Reservation {
        let address = through(&relay);
        Reservation { relay, connection, address, asked, round_trip: None, passed: asked, check: None }
    }

    fn poll(&mut self, now: Instant, own: NodeId, key: Option<SwarmKey>) -> Option<Due> {
        let Some(round_trip) = self.round_trip else {
            return (now - self.asked > DIAL_TIMEOUT).then_some(Due::Leave);
        };
        match self.check.as_mut().map(oneshot::Receiver::try_recv) {
            Some(Ok(true)) => (self.passed, self.check) = (now, None),
            Some(Ok(false)) => return Some(Due::Leave),
            None if now - self.passed > CHECK_AFTER => {
                let (verdict, check) = oneshot::channel();
                self.check = Some(check);
                let call = passes_on(self.relay.clone(), round_trip, own, key);
                tokio::spawn(async move { verdict.send(call.await) });
            }
            Some(Err(_)) | None => {}
        }
        (now - self.asked > RENEW_EVERY).then(|| {
            self.asked = now;
            Due::Renew
        })
    }
}

/// Whether a peer can call itself through `relay`.
async fn passes_on(relay: Contact, round_trip: Duration, own: NodeId, key: Option<SwarmKey>) -> bool {
    let time = DIAL_TIMEOUT + CHECK_ROUND_TRIPS * round_trip;
    if round_trip < FAR_RELAY {
        return About::ask_within(time, &Contact { id: own, address: through(&relay) }, key).await.is_ok();
    }
    // The caller's half takes four round trips.
    let knock = Call::knock(own, &relay, key, DIAL_TIMEOUT + 4 * round_trip);
    matches!(tokio::time::timeout(time, knock).await, Ok(Ok(())))
}

impl RelayedPeer {
    pub fn new() -> RelayedPeer {
        RelayedPeer {
            reservation: None,
            home: None,
            needs_relay: true,
            relayed_share: 1.0,
            told: None,
            failed: VecDeque::new(),
            had_relay: Some(Instant::now()),
        }
    }

    /// To be called every second or so.
    pub fn poll(&mut self, now: Instant, own: PeerId, key: Option<SwarmKey>) -> Option<Due> {
        if self.reservation.as_ref().is_some_and(|reservation| reservation.round_trip.is_some()) {
            self.had_relay = Some(now);
        } else if self.had_relay.take_if(|since| now - *since > WARN_AFTER).is_some() && self.needs_relay {
            let from = if self.home.is_some() { " elsewhere" } else { "" };
            tracing::warn!(
                "nobody{from} can reach this peer but over the links that it has: it cannot be dialed, and no peer that can has room \
                 to relay for it. It keeps looking; give --port-mapping, or forward a port on your router and give it to --listen"
            );
        }
        let reservation = self.reservation.as_mut()?;
        let (due, relay) = (reservation.poll(now, node_id(&own)?, key), reservation.relay.id);
        if due == Some(Due::Leave) && !self.has_failed(relay) {
            tracing::info!("{} passes nothing on, so this peer looks for another relay", peer_name(relay));
            self.failed.push_front(relay);
            self.failed.truncate(MOST_FAILED);
        }
        due
    }

    /// Whether it has had no relay for longer than it takes to find another.
    pub fn lacks_relay(&self, now: Instant) -> bool {
        self.had_relay.is_none_or(|at| now - at > DIAL_TIMEOUT)
    }

    pub fn has_failed(&self, relay: NodeId) -> bool {
        self.failed.contains(&relay)
    }

    /// A message has come through a circuit.
    pub fn on_passed(&mut self) {
        if let Some(reservation) = &mut self.reservation {
            (reservation.passed, reservation.check) = (Instant::now(), None);
        }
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
        let Reservation { address, round_trip, .. } = self.reservation.as_ref()?;
        let round_trip_ms = u16::try_from((*round_trip)?.as_millis()).unwrap_or(u16::MAX);
        let relayed_percent =
            (self.relayed_share * 100.0 / f32::from(NOTABLE_PERCENT)).round() as u8 * NOTABLE_PERCENT;
        let is_off = |told: Circuit| {
            (f32::from(told.relayed_percent) - self.relayed_share * 100.0).abs()
                > 0.75 * f32::from(NOTABLE_PERCENT)
        };
        self.told.is_none_or(is_off).then(|| {
            (
                self.home.map_or_else(|| address.clone(), |home| with_home(address, home)),
                *self.told.insert(Circuit { round_trip_ms, relayed_percent }),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Identity, JoinAddress};

    #[test]
    fn a_reservation_is_renewed_well_before_it_ends_by_the_peer_s_own_clock() {
        let relay = JoinAddress::new(Identity::random().id(), "127.0.0.1:4001".parse().unwrap()).0;
        let (own, start) = (Identity::random().id(), Instant::now());
        let mut reservation = Reservation::new(relay, ConnectionId::new_unchecked(1), start);
        reservation.round_trip = Some(Duration::ZERO);
        let is_renewed = |minute: &u64| {
            reservation.passed = start + Duration::from_secs(60 * minute);
            reservation.poll(reservation.passed, own, None) == Some(Due::Renew)
        };
        assert_eq!(Vec::from_iter((0..70).filter(is_renewed)), [21, 42, 63]);
    }

    #[test]
    fn its_advert_follows_how_its_rows_come_but_not_every_wobble() {
        let relay = JoinAddress::new(Identity::random().id(), "127.0.0.1:4001".parse().unwrap()).0;
        let reservation = Reservation::new(relay, ConnectionId::new_unchecked(1), Instant::now());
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
