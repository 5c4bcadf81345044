//! Filing and finding cards, with Kademlia.

pub mod signed;
pub mod store;
mod table;

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use libp2p::PeerId;
use libp2p::kad::{
    Event, GetRecordOk, InboundRequest, Mode, PeerRecord, QueryId, QueryResult, QueryStats, Quorum, Record,
};
use relay_model::ModelInfo;
use relay_protocol::{Card, Host, Input, NodeId, Shelf};
use signed::Signed;
use store::{Cards, Duty, Replica, Store};
pub use table::Kademlia;
use table::{Table, finish};

use crate::address::{multiaddr, peer_id};
use crate::settings::{ANSWERS, GRACE, REPLICAS};
use crate::{Identity, NodeOptions};

/// A query ends with what it has after so long. Kademlia would wait 10 s for each frozen node.
const QUERY_TIME: Duration = Duration::from_secs(3);

/// Writes beyond so many unfiled ones are dropped. Their owners repeat them.
const MOST_UNFILED: usize = 16_384;

pub fn kademlia(options: &NodeOptions, mode: Mode) -> Kademlia {
    table::kademlia(peer_id(options.identity.id()), Store::new(options.model.info()), mode)
}

/// The writer or the replicas that an event names. They will meet again at the next announcement, and a
/// connection costs far less to keep than to make.
pub fn regulars(event: &Event) -> Vec<PeerId> {
    match event {
        Event::InboundRequest { request: InboundRequest::PutRecord { source, .. } } => vec![*source],
        Event::OutboundQueryProgressed { result: QueryResult::GetClosestPeers(Ok(found)), .. } => {
            found.peers.iter().map(|replica| replica.peer_id).collect()
        }
        _ => Vec::new(),
    }
}

pub struct Dht {
    identity: Identity,
    model: ModelInfo,
    table: Table,
    queries: HashMap<QueryId, Query>,
    lag: Duration,
    /// Writes, each with the time at which it is to show.
    unfiled: VecDeque<(Instant, Shelf, Signed)>,
    /// Whether it keeps shelves, which it does once it knows its neighbours.
    joined: bool,
}

struct Query {
    /// `None` once it has been told to finish.
    deadline: Option<Instant>,
    purpose: Purpose,
}

enum Purpose {
    /// Meet the nodes nearest to our own id, so that lookups can find us.
    Join,
    /// Read a shelf, for the state machine if `asked`, and else to catch up on it.
    Read {
        shelf: Shelf,
        asked: bool,
        cards: Cards,
        answers: u8,
    },
    /// Find a shelf's replicas, to write this card to them.
    Locate {
        shelf: Shelf,
        signed: Signed,
    },
    Write,
}

impl Dht {
    pub fn new(kademlia: &mut Kademlia, options: &NodeOptions) -> Dht {
        let own = peer_id(options.identity.id());
        let seeds: Vec<_> = options.join.iter().map(|address| address.0.clone()).collect();
        let mut dht = Dht {
            identity: options.identity.clone(),
            model: options.model.info().clone(),
            table: Table::new(kademlia, own, &seeds),
            queries: HashMap::new(),
            lag: options.edge.as_ref().map_or(Duration::ZERO, |edge| edge.dht_lag()),
            unfiled: VecDeque::new(),
            joined: false,
        };
        if kademlia.mode() == Mode::Server {
            dht.track(kademlia.get_n_closest_peers(own, REPLICAS), Purpose::Join);
        }
        dht
    }

    pub fn lookup(&mut self, kademlia: &mut Kademlia, shelf: Shelf) {
        self.read(kademlia, shelf, true);
    }

    /// The replicas are located afresh each time, since they change as peers come and go.
    pub fn announce(&mut self, kademlia: &mut Kademlia, shelf: Shelf, card: Arc<Card>) {
        let card = Signed::new(&self.identity, card);
        if shelf.cell.contains(self.identity.id()) {
            self.file(kademlia, shelf, card.clone());
        }
        for query in self.queries.values_mut() {
            if let Purpose::Locate { shelf: located, signed } = &mut query.purpose
                && *located == shelf
            {
                *signed = card;
                return;
            }
        }
        let key = kademlia.store_mut().key(shelf).to_vec();
        self.track(kademlia.get_n_closest_peers(key, REPLICAS), Purpose::Locate { shelf, signed: card });
    }

    pub fn is_announcing(&self) -> bool {
        self.queries.values().any(|query| matches!(query.purpose, Purpose::Locate { .. } | Purpose::Write))
    }

    #[cfg(test)]
    pub fn is_settled(&self) -> bool {
        self.queries.is_empty()
    }

    pub fn on_hello(&mut self, kademlia: &mut Kademlia, node: NodeId, listens: SocketAddr) {
        self.table.add(kademlia, peer_id(node), multiaddr(listens));
    }

    pub fn on_dial_failed(&mut self, kademlia: &mut Kademlia, peer: &PeerId) {
        self.table.remove(kademlia, peer);
    }

    pub fn on_event(
        &mut self,
        kademlia: &mut Kademlia,
        event: Event,
        host_of: impl Fn(NodeId) -> Host,
    ) -> Option<Input> {
        match event {
            Event::InboundRequest {
                request: InboundRequest::PutRecord { source, record: Some(record), .. },
            } => {
                // Only its owner may write a card, or others could keep a dead peer's alive.
                let signed = Signed::check(&record.value).filter(|signed| {
                    peer_id(signed.card.contact.id) == source && signed.card.model == self.model.id
                })?;
                let shelf = kademlia.store_mut().shelf_of(&record.key, signed.card.contact.id)?;
                self.file(kademlia, shelf, Signed { host: host_of(signed.card.contact.id), ..signed });
            }
            Event::OutboundQueryProgressed { id, result, stats, step } => match result {
                // A bootstrap goes on to a further query for each bucket; see `Table::add`.
                QueryResult::Bootstrap(_) => finish(kademlia, id),
                QueryResult::GetRecord(Ok(GetRecordOk::FoundRecord(answer))) => {
                    self.on_answer(kademlia, id, answer)
                }
                result if step.last => return self.on_finished(kademlia, id, result, stats),
                _ => {}
            },
            _ => {}
        }
        None
    }

    /// When [`Dht::on_time`] is next due.
    pub fn deadline(&self) -> Option<Instant> {
        let queries = self.queries.values().filter_map(|query| query.deadline);
        queries.chain(self.unfiled.front().map(|write| write.0)).min()
    }

    pub fn on_time(&mut self, kademlia: &mut Kademlia, now: Instant) {
        for (&id, query) in &mut self.queries {
            if query.deadline.take_if(|deadline| *deadline <= now).is_some() {
                finish(kademlia, id);
            }
        }
        self.file_due(kademlia, now);
    }

    /// Housekeeping. Names a peer to dial, to see if it still lives.
    pub fn sweep(&mut self, kademlia: &mut Kademlia, now: Instant) -> Option<PeerId> {
        if !self.joined {
            return None;
        }
        kademlia.store_mut().expire(now);
        self.review_duties(kademlia);
        self.table.next_doubted(now)
    }

    fn track(&mut self, id: QueryId, purpose: Purpose) {
        self.queries.insert(id, Query { deadline: Some(Instant::now() + QUERY_TIME), purpose });
    }

    fn read(&mut self, kademlia: &mut Kademlia, shelf: Shelf, asked: bool) {
        let key = kademlia.store_mut().key(shelf);
        self.track(
            kademlia.get_record(key),
            Purpose::Read { shelf, asked, cards: Cards::default(), answers: 0 },
        );
    }

    fn file(&mut self, kademlia: &mut Kademlia, shelf: Shelf, signed: Signed) {
        let now = Instant::now();
        if self.unfiled.len() < MOST_UNFILED {
            self.unfiled.push_back((now + self.lag, shelf, signed));
        }
        self.file_due(kademlia, now);
    }

    fn file_due(&mut self, kademlia: &mut Kademlia, now: Instant) {
        while let Some((due, shelf, signed)) = self.unfiled.pop_front_if(|write| write.0 <= now) {
            let (key, is_new) = (kademlia.store_mut().key(shelf), !kademlia.store_mut().keeps(shelf));
            // Or a stranger could fill the store with shelves that are others' to keep.
            if (!is_new || self.table.is_near(kademlia, &key))
                && let Some(replica) = kademlia.store_mut().open(shelf)
            {
                replica.cards.insert(signed, due + Card::LIFETIME);
                if is_new && self.joined {
                    self.review_duties(kademlia);
                }
            }
        }
    }

    fn review_duties(&mut self, kademlia: &mut Kademlia) {
        for shelf in kademlia.store_mut().shelves() {
            let key = kademlia.store_mut().key(shelf);
            let is_near = self.table.is_near(kademlia, &key);
            let Some(Replica { duty, .. }) = kademlia.store_mut().open(shelf) else { continue };
            if !is_near {
                *duty = Duty::None;
            } else if *duty == Duty::None {
                *duty = Duty::CatchingUp;
                self.read(kademlia, shelf, false);
            }
        }
    }

    fn on_answer(&mut self, kademlia: &mut Kademlia, id: QueryId, answer: PeerRecord) {
        let Some(Query { deadline, purpose: Purpose::Read { cards, answers, .. } }) =
            self.queries.get_mut(&id)
        else {
            return;
        };
        let now = Instant::now();
        cards.merge(now, &answer.record.value, self.model.id);
        if answer.peer.is_some() {
            *answers = answers.saturating_add(1);
            *deadline = deadline.map(|deadline| deadline.min(now + GRACE));
        }
        if *answers >= ANSWERS {
            finish(kademlia, id);
        }
    }

    fn on_finished(
        &mut self,
        kademlia: &mut Kademlia,
        id: QueryId,
        result: QueryResult,
        stats: QueryStats,
    ) -> Option<Input> {
        match (self.queries.remove(&id)?.purpose, result) {
            (Purpose::Join, _) => {
                self.joined = true;
                self.review_duties(kademlia);
            }
            (Purpose::Locate { shelf, signed }, QueryResult::GetClosestPeers(Ok(found))) => {
                let record = Record::new(kademlia.store_mut().key(shelf), signed.bytes.to_vec());
                let replicas = found.peers.into_iter().map(|replica| replica.peer_id);
                self.track(kademlia.put_record_to(record, replicas, Quorum::All), Purpose::Write);
            }
            (Purpose::Read { shelf, asked: true, cards, answers }, _) => {
                let cards: Vec<_> =
                    cards.live(Instant::now()).map(|(signed, _)| signed.card.clone()).collect();
                let alone = kademlia.mode() == Mode::Server && self.table.is_empty();
                let answered = alone || answers > 0 || stats.num_successes() > 0;
                tracing::debug!(?shelf, answers, cards = cards.len(), "read a shelf");
                return Some(Input::Found { shelf, cards: answered.then_some(cards) });
            }
            (Purpose::Read { shelf, asked: false, cards, .. }, _) => {
                let replica = kademlia.store_mut().open(shelf)?;
                for (signed, expires) in cards.live(Instant::now()) {
                    replica.cards.insert(signed.clone(), *expires);
                }
                replica.duty = Duty::Answering;
            }
            _ => {}
        }
        None
    }
}
