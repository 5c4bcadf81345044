//! A client: one identity, one view of the swarm, and any number of sessions.

mod agenda;
mod downlink;
mod touch;

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;

use self::agenda::Agenda;
use self::downlink::Downlink;
pub(crate) use self::touch::{LATELY, Touch};
use crate::membership::Discovery;
use crate::outbox::Outbox;
use crate::session::Panel;
use crate::*;

/// Waking this late means that the client was held up, and that peers' silence meanwhile proves nothing.
const OVERSLEPT: Duration = Duration::from_millis(50);

/// More rows than this at once are no steps.
const BULK_ROWS: u32 = 8;

/// A researcher's node. It says nothing until it is first asked something.
pub struct Client {
    shared: Shared,
    sessions: Agenda,
    next_session: u64,
    companion: Option<NodeId>,
    wake: Option<Time>,
}

/// What a client's sessions have in common.
pub(crate) struct Shared {
    pub config: NodeConfig,
    pub membership: Discovery,
    pub touch: Touch,
    pub downlink: Downlink,
    pub outbox: Outbox<(SessionId, SessionEvent)>,
    pub rng: Rng,
    pub seal: Seal,
    /// How many sessions share its link.
    pub sessions: usize,
    /// The last epoch given to a hop.
    epoch: u32,
}

impl Shared {
    /// A key that no other strand has either: a peer that knows one hop's seal must not know another's.
    pub fn next_key(&mut self, session: SessionId) -> HopKey {
        self.epoch = self.epoch.wrapping_add(1);
        self.seal.hop_key(session, self.epoch)
    }
}

impl Client {
    /// A client that knows only its bootstrap nodes.
    pub fn new(config: NodeConfig) -> Client {
        let (membership, outbox) = (Discovery::new(&config), Outbox::new(&config));
        let (rng, seal) = (Rng::seed_from_u64(config.seed), Seal::of_node(&config));
        let shared = Shared {
            config,
            membership,
            touch: Touch::default(),
            outbox,
            rng,
            seal,
            downlink: Downlink::default(),

            sessions: 0,
            epoch: 0,
        };
        Client { shared, sessions: Agenda::default(), next_session: 0, companion: None, wake: None }
    }

    /// Names a node on its own machine, which answers even while that is cut off from the swarm.
    pub fn beside(self, companion: Option<NodeId>) -> Client {
        Client { companion, ..self }
    }

    /// Starts a session. All that becomes of it, bad input too, is told in its events.
    pub fn ask(&mut self, now: Time, request: Request) -> SessionId {
        self.next_session += 1;
        let id = SessionId(self.next_session);
        match request.check(&self.shared.config.model) {
            Ok(()) => {
                self.shared.membership.refresh(now);
                self.sessions.insert(id, Panel::new(now, &mut self.shared, id, request));
            }
            Err(error) => self.shared.outbox.push(Output::Event((id, SessionEvent::Failed(error.into())))),
        }
        self.advance(now);
        id
    }

    /// Ends a session without further events, and frees its chain.
    pub fn cancel(&mut self, now: Time, id: SessionId) {
        if let Some(mut session) = self.sessions.remove(id) {
            session.close(now, &mut self.shared);
        }
        self.advance(now);
    }

    /// Holds a session back while its reader lags, or lets it go on. It keeps its chain.
    pub fn hold(&mut self, now: Time, id: SessionId, held: bool) {
        if let Some(panel) = self.sessions.stir(id) {
            panel.sessions().for_each(|session| session.hold(now, held));
        }
        self.advance(now);
    }

    /// Asks the swarm and the DHT who holds what.
    pub fn survey(&mut self, now: Time) {
        self.shared.membership.survey(now);
        self.advance(now);
    }

    /// Whether answers to [`Client::survey`] are still to come.
    pub fn surveying(&self) -> bool {
        self.shared.membership.is_surveying()
    }

    /// The peers that it believes to be there.
    pub fn adverts(&self) -> impl Iterator<Item = &Arc<Advert>> {
        self.shared.membership.membership().live()
    }

    /// What it keeps in memory.
    pub fn footprint(&self) -> Footprint {
        self.shared.membership.footprint() + self.sessions.iter().map(Panel::footprint).sum()
    }

    /// How many adverts it keeps, whether or not it believes them.
    pub fn adverts_kept(&self) -> usize {
        self.shared.membership.adverts_kept()
    }

    fn on_message(&mut self, now: Time, from: NodeId, message: Message) {
        let shared = &mut self.shared;
        if message.is_answer() && self.companion != Some(from) {
            shared.touch.on_answer(now);
        }
        if matches!(message, Message::Outputs { .. }) {
            shared.downlink.on_rows(
                now,
                shared.config.link,
                message.charged_bytes(shared.config.position_bytes),
            );
        }
        let session = match &message {
            Message::Outputs { key, .. } | Message::Refused { key, .. } | Message::Alarm { key, .. } => {
                key.session
            }
            Message::Status(status) => status.key.session,
            Message::Offer { session, .. } => *session,
            Message::Answers { stamp, first, hashes } => {
                let asked = Time::from_nanos(*stamp);
                return self
                    .sessions
                    .stir_all()
                    .for_each(|panel| panel.on_answers(now, from, asked, *first, hashes));
            }
            _ => return shared.membership.handle_message(now, from, message),
        };
        if let Message::Refused { advert, .. } | Message::Offer { advert, .. } = &message {
            shared.membership.observe_advert(now, from, advert.clone());
        }
        // Answers may be waiting behind bulk, which shows as well that its sender is there.
        if matches!(&message, Message::Outputs { rows, .. } if rows.count() > BULK_ROWS) {
            shared.membership.answered(now, from, None);
        }
        if let Some(session) = self.sessions.stir(session) {
            session.on_message(now, shared, from, message);
        }
    }

    fn advance(&mut self, now: Time) {
        let shared = &mut self.shared;
        let lag = shared.membership.strain.slack();
        shared.membership.set_lag(lag);
        shared.membership.set_now(now);
        shared.membership.handle_timeout(now);
        if shared.membership.take_changed() {
            self.sessions.strands().for_each(|session| session.on_membership_changed(now));
        }
        shared.sessions = self.sessions.len();
        self.sessions.advance(now, |panel| panel.advance(now, shared));
        while let Some(action) = shared.membership.poll_action() {
            shared.outbox.carry_out(now, action);
        }
        self.wake = self.sessions.next().into_iter().chain(shared.membership.poll_timeout()).min();
    }
}

impl Message {
    /// Whether it shows that its sender hears the client. Across a one-way cut, the others still arrive.
    fn is_answer(&self) -> bool {
        !matches!(self, Message::Outputs { .. } | Message::Gossip(_))
    }
}

impl Machine for Client {
    type Event = (SessionId, SessionEvent);

    fn handle(&mut self, now: Time, input: Input) {
        let late = self.wake.map_or(Duration::ZERO, |wake| now - wake);
        let is_usual = late < self.shared.membership.strain.slack();
        if self.wake.is_some_and(|wake| wake <= now) {
            self.shared.membership.strain.on_woken(now, late);
        }
        if late > OVERSLEPT {
            self.sessions.strands().for_each(|session| session.excuse(now, late, is_usual));
        }
        self.shared.membership.set_now(now);
        match input {
            Input::Message { from, message, .. } => self.on_message(now, from, message),
            Input::Lost(id) => {
                self.shared.membership.disconnected(id);
                self.shared.membership.on_lost(now, id);
                self.sessions.strands().for_each(|session| session.on_lost(now, &mut self.shared, id));
            }
            Input::Clogged(id) => drop(self.shared.outbox.clogged.insert(id)),
            Input::Cleared(id) => {
                self.shared.outbox.clogged.remove(&id);
                self.sessions.strands().for_each(|session| session.on_cleared(now, id));
            }
            Input::Found { dht_key, adverts } => self.shared.membership.on_lookup(now, dht_key, adverts),
            Input::Computed(Computed::Sampled { session, position, token }) => {
                if let Some(session) = self.sessions.stir(session) {
                    session.on_sampled(now, &mut self.shared, position, token);
                }
            }
            Input::Computed(_) | Input::Timeout => {}
        }
        self.advance(now);
    }

    fn poll_output(&mut self) -> Option<Output<Self::Event>> {
        self.shared.outbox.pop()
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.wake
    }
}
