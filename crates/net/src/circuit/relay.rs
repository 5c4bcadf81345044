//! A relay: it keeps places for relayed peers, and passes circuits on to them.
//!
//! A relayed peer keeps no places, since few could dial it. It passes circuits on to whoever it has a direct connection to.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use libp2p::PeerId;
use libp2p::core::transport::PortUse;
use libp2p::core::{Endpoint, Multiaddr};
use libp2p::multiaddr::Protocol;
use libp2p::swarm::{
    CloseConnection, ConnectionDenied, ConnectionId, FromSwarm, NetworkBehaviour, THandlerOutEvent, ToSwarm,
};
use relay_protocol::SourceIp;
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::messages::{self, Hop, Reservation, Stop, agreed};
use super::{HOP, RESERVATION_LASTS, STOP};
use crate::address::source_of;
use crate::clock_offset::unix_s;
use crate::requests::{Command, Handler, Lent, PATIENCE, conclude, receive, send};

/// The most circuits to one relayed peer. Its connection has no more streams than this anyway.
const MOST_CIRCUITS: usize = 256;

/// One address may open so many circuits at once, and then one more in each such time.
const CIRCUIT_RATE: (u32, Duration) = (256, Duration::from_millis(20));

/// Each direction of a circuit has a buffer of this size, which the connections' budget counts with its stream.
const BUFFER_BYTES: usize = 8 << 10;

pub struct Relay {
    most_guests: usize,
    /// Whether each connection counts as a place. `most_guests` then bounds those that have circuits.
    is_between_links: bool,
    guests: FxHashMap<PeerId, Guest>,
    sources: FxHashMap<ConnectionId, (PeerId, SourceIp)>,
    /// For each address that has opened circuits lately, when it will have its whole allowance back.
    rested: FxHashMap<SourceIp, Instant>,
    /// Where this node is dialed.
    address: Multiaddr,
    actions: VecDeque<ToSwarm<Infallible, Command>>,
}

/// A relayed peer's place. It ends with the connection.
struct Guest {
    connection: ConnectionId,
    source: SourceIp,
    renewed: Instant,
    gives_way: bool,
    /// Each of its circuits holds a clone.
    circuits: Arc<()>,
}

impl Relay {
    pub fn new(own: PeerId, most_guests: usize) -> Relay {
        Relay {
            most_guests,
            is_between_links: false,
            guests: FxHashMap::default(),
            sources: FxHashMap::default(),
            rested: FxHashMap::default(),
            address: Protocol::P2p(own).into(),
            actions: VecDeque::new(),
        }
    }

    pub fn between_links(own: PeerId, most_guests: usize) -> Relay {
        Relay { is_between_links: true, ..Relay::new(own, most_guests) }
    }

    /// Gives `peer` a place, or renews the one that it has. Says whether there was room.
    fn reserve(
        &mut self,
        peer: PeerId,
        connection: ConnectionId,
        source: SourceIp,
        gives_way: bool,
        now: Instant,
    ) -> bool {
        if !self.guests.contains_key(&peer) && self.guests.len() >= self.most_guests {
            let Some(peer_id) = self.who_makes_way(source, gives_way, now) else { return false };
            let connection = CloseConnection::One(self.guests.remove(&peer_id).expect("a guest").connection);
            self.actions.push_back(ToSwarm::CloseConnection { peer_id, connection });
        }
        let circuits = self.guests.remove(&peer).map(|guest| guest.circuits).unwrap_or_default();
        self.guests.insert(peer, Guest { connection, source, renewed: now, gives_way, circuits });
        self.actions.push_back(Command::KeepAlive.to(peer, connection));
        true
    }

    /// Many honest peers can share a router, so one address may have every place until another wants one. Only what
    /// it has beyond half of them is taken back, since a peer that loses its place loses its sessions.
    /// A guest that gives way has none to lose. It goes first, and takes no other's place.
    fn who_makes_way(&self, newcomer: SourceIp, gives_way: bool, now: Instant) -> Option<PeerId> {
        let mut counts = FxHashMap::<SourceIp, usize>::default();
        self.guests.values().for_each(|guest| *counts.entry(guest.source).or_default() += 1);
        let fair = (self.most_guests / 2).max(counts.get(&newcomer).unwrap_or(&0) + 1);
        let expired = self.guests.iter().find(|(_, guest)| now - guest.renewed > RESERVATION_LASTS);
        let beyond = self.guests.iter().filter(|(_, guest)| counts[&guest.source] > fair);
        let least_used = || beyond.min_by_key(|(_, guest)| Arc::strong_count(&guest.circuits));
        let displaced = || self.guests.iter().find(|(_, guest)| guest.gives_way).or_else(least_used);
        expired.or_else(|| displaced().filter(|_| !gives_way)).map(|(&peer, _)| peer)
    }

    fn is_within_rate(&mut self, source: SourceIp, now: Instant) -> bool {
        if self.rested.len() == self.rested.capacity() {
            self.rested.retain(|_, rested| *rested > now);
        }
        let ((burst, each), rested) = (CIRCUIT_RATE, self.rested.entry(source).or_insert(now));
        let next = now.max(*rested) + each;
        let is_within = next - now <= burst * each;
        if is_within {
            *rested = next;
        }
        is_within
    }

    /// The relayed peer that `request` asks for, or the status that refuses it.
    fn target(&mut self, request: Hop, source: SourceIp) -> Result<PeerId, u32> {
        let to = request.peer.filter(|_| request.kind == Hop::CONNECT);
        let to = to.and_then(|to| PeerId::from_bytes(&to.id).ok()).ok_or(messages::MALFORMED)?;
        let circuits = Arc::strong_count(&self.guests.get(&to).ok_or(messages::NO_RESERVATION)?.circuits) - 1;
        let in_use = || self.guests.values().filter(|guest| Arc::strong_count(&guest.circuits) > 1).count();
        let has_place = !self.is_between_links || circuits > 0 || in_use() < self.most_guests;
        let has_room = has_place && circuits < MOST_CIRCUITS && self.is_within_rate(source, Instant::now());
        if has_room { Ok(to) } else { Err(messages::NO_ROOM) }
    }

    fn connect(&mut self, from: PeerId, to: PeerId, mut caller: Lent) {
        let (Guest { connection, circuits, .. }, (open, opened)) = (&self.guests[&to], Command::open(STOP));
        self.actions.push_back(open.to(to, *connection));
        let circuit = circuits.clone();
        let offer = async move {
            let mut guest = opened.await?;
            send(&mut guest.stream, Stop::connect(from)).await?;
            agreed(receive::<Stop>(&mut guest.stream).await?.status).map(|()| guest)
        };
        tokio::spawn(async move {
            let _circuit = circuit;
            let Ok(mut guest) = offer.await else {
                return conclude(caller, Hop::answer(messages::CONNECTION_FAILED)).await;
            };
            send(&mut caller.stream, Hop::answer(messages::OK)).await?;
            let ((from_caller, to_caller), (from_guest, to_guest)) =
                ((&mut caller.stream).split(), (&mut guest.stream).split());
            // A side that has closed a circuit reads no more of it, so the other must not keep it open.
            tokio::select! {
                end = pass_on(from_caller, to_guest) => end,
                end = pass_on(from_guest, to_caller) => end,
            }
        });
    }
}

/// Ends when `from` does, and not when `to` takes no more: what `to` sent last may still be on its way the other way.
async fn pass_on(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_BYTES];
    loop {
        match from.read(&mut buffer).await? {
            0 => return timeout(PATIENCE, to.close()).await?,
            read => drop(to.write_all(&buffer[..read]).await.and(to.flush().await)),
        }
    }
}

impl NetworkBehaviour for Relay {
    type ConnectionHandler = Handler<Hop>;
    type ToSwarm = Infallible;

    fn handle_established_inbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: &Multiaddr,
    ) -> Result<Handler<Hop>, ConnectionDenied> {
        Ok(Handler::new(Some(HOP)))
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<Handler<Hop>, ConnectionDenied> {
        Ok(Handler::new(self.is_between_links.then_some(HOP)))
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        match event {
            FromSwarm::ConnectionEstablished(new) => {
                let (connection, source) = (new.connection_id, source_of(new.endpoint.get_remote_address()));
                self.sources.insert(connection, (new.peer_id, source));
                if self.is_between_links {
                    let guest = Guest {
                        connection,
                        source,
                        renewed: Instant::now(),
                        gives_way: false,
                        circuits: Arc::default(),
                    };
                    self.guests.entry(new.peer_id).or_insert(guest);
                }
            }
            FromSwarm::ConnectionClosed(closed) => {
                self.sources.remove(&closed.connection_id);
                let Some(guest) =
                    self.guests.get_mut(&closed.peer_id).filter(|it| it.connection == closed.connection_id)
                else {
                    return;
                };
                match self
                    .sources
                    .iter()
                    .find(|(_, (peer, _))| self.is_between_links && *peer == closed.peer_id)
                {
                    Some((&other, _)) => guest.connection = other,
                    None => drop(self.guests.remove(&closed.peer_id)),
                }
            }
            FromSwarm::ExternalAddrConfirmed(confirmed) => self.address = confirmed.addr.clone(),
            _ => {}
        }
    }

    fn on_connection_handler_event(
        &mut self,
        peer: PeerId,
        connection: ConnectionId,
        request: THandlerOutEvent<Self>,
    ) {
        let ((request, caller), Some(&(_, source))) = (*request, self.sources.get(&connection)) else {
            return;
        };
        let answer = if request.kind != Hop::RESERVE {
            match self.target(request, source) {
                Ok(to) => return self.connect(peer, to, caller),
                Err(status) => Hop::answer(status),
            }
        } else if !self.is_between_links
            && self.reserve(peer, connection, source, request.gives_way(), Instant::now())
        {
            let expires_unix_s = unix_s() + RESERVATION_LASTS.as_secs();
            let reservation = Reservation { expires_unix_s, addresses: vec![self.address.to_vec()] };
            Hop { reservation: Some(reservation), ..Hop::answer(messages::OK) }
        } else {
            Hop::answer(messages::NO_ROOM)
        };
        tokio::spawn(conclude(caller, answer));
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<Infallible, Command>> {
        self.actions.pop_front().map_or(Poll::Pending, Poll::Ready)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OFFICE: SourceIp = SourceIp(1);
    const HOME: SourceIp = SourceIp(2);

    fn admitted(relay: &mut Relay, source: SourceIp, now: Instant) -> usize {
        let connection = ConnectionId::new_unchecked(1);
        (0..100).filter(|_| relay.reserve(PeerId::random(), connection, source, false, now)).count()
    }

    #[test]
    fn one_address_may_have_every_place_until_another_wants_its_half() {
        let (mut relay, now) = (Relay::new(PeerId::random(), 16), Instant::now());
        assert_eq!([OFFICE, HOME, OFFICE].map(|source| admitted(&mut relay, source, now)), [16, 8, 0]);
    }

    #[test]
    fn a_guest_that_gives_way_has_a_place_only_while_no_other_needs_it() {
        let (mut relay, now) = (Relay::new(PeerId::random(), 4), Instant::now());
        let mut admitted = |source, gives_way| {
            let connection = ConnectionId::new_unchecked(1);
            (0..100).filter(|_| relay.reserve(PeerId::random(), connection, source, gives_way, now)).count()
        };
        assert_eq!([admitted(OFFICE, true), admitted(OFFICE, false), admitted(HOME, true)], [4, 4, 0]);
    }

    #[test]
    fn a_place_that_was_not_renewed_goes_to_a_newcomer() {
        let (mut relay, now) = (Relay::new(PeerId::random(), 1), Instant::now());
        let times = [now, now + RESERVATION_LASTS, now + 2 * RESERVATION_LASTS];
        assert_eq!(times.map(|now| admitted(&mut relay, HOME, now)), [1, 0, 1]);
    }

    #[test]
    fn circuits_are_limited_in_rate_by_address_and_addresses_are_forgotten() {
        let (mut relay, now) = (Relay::new(PeerId::random(), 1), Instant::now());
        let mut opened = |source, now| (0..1000).filter(|_| relay.is_within_rate(source, now)).count();
        let later = now + Duration::from_secs(1);
        assert_eq!([opened(OFFICE, now), opened(HOME, now), opened(OFFICE, later)], [256, 256, 50]);
        for second in 10..10_000 {
            assert!(relay.is_within_rate(SourceIp(second), now + Duration::from_secs(second)));
        }
        assert!(relay.rested.len() < 100);
    }
}
