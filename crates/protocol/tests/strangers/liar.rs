//! A peer that computes like any other, and whose messages are then changed by a few lies out of many.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use relay_protocol::*;

use crate::bench::*;
use crate::swarm::*;

pub const LIAR: NodeId = node(2);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// These five change rows, and all but the last two give them a running hash to match.
    Forges(Readers),
    SendsNan(Readers),
    NamesOtherTokens(Readers),
    BreaksHashes(Readers),
    CutsRowsShort(Readers),
    Withholds(Readers),
    /// Says that a stream has come further than it has.
    SendsGaps(Readers),
    /// Forges a row, and at once refuses all its replicas.
    ForgesAndLeaves,
    /// Sends each reader rows for tokens that are yet to come, the later ones forged, and leaves after so many more messages.
    Plants(Readers, u32),
    PicksWrongTokens,
    KeepsTokens,
    CriesMismatch,
    Refuses(Refusal),
    IgnoresSpecs,
    ClaimsProgress,
    DeniesInputs,
    DeniesComputing,
    /// Computes nothing, and says that it has received and computed one more position each time.
    Creeps,
    QuotesQueue(u32),
    BlamesItsSource,
    ClaimsToHaveSent,
    EchoesOtherSerials,
    WithholdsConfirmations,
    ConfirmsAll,
    FailsKnownAnswers,
    IgnoresKnownAnswerTests,
    /// These three concern only receipts, and are not drawn.
    DeniesItsInputs,
    DeniesItsOutputs,
    WithholdsReceipts,
}

/// Whom a lie about rows is told to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Readers {
    All,
    Client,
    Peers,
    Standbys,
}

impl Lie {
    pub fn draw(rng: &mut SmallRng) -> Lie {
        use Lie::*;
        let readers = [Readers::All, Readers::All, Readers::Client, Readers::Peers, Readers::Standbys];
        let readers = *readers.choose(rng).unwrap();
        let refusals =
            [Refusal::Full(Span::new(0, 8)), Refusal::Backlogged, Refusal::NotHeld, Refusal::Unknown];
        let lies = [
            Forges(readers),
            Forges(readers),
            SendsNan(readers),
            NamesOtherTokens(readers),
            BreaksHashes(readers),
            CutsRowsShort(readers),
            Withholds(readers),
            Withholds(readers),
            SendsGaps(readers),
            ForgesAndLeaves,
            ForgesAndLeaves,
            Plants(readers, rng.random_range(0..10)),
            Plants(readers, rng.random_range(0..40)),
            Plants(readers, rng.random_range(0..100)),
            PicksWrongTokens,
            KeepsTokens,
            CriesMismatch,
            Refuses(*refusals.choose(rng).unwrap()),
            IgnoresSpecs,
            ClaimsProgress,
            DeniesInputs,
            DeniesComputing,
            Creeps,
            QuotesQueue(*[600, 5000, u32::MAX].choose(rng).unwrap()),
            BlamesItsSource,
            ClaimsToHaveSent,
            EchoesOtherSerials,
            WithholdsConfirmations,
            ConfirmsAll,
            FailsKnownAnswers,
            IgnoresKnownAnswerTests,
        ];
        *lies.choose(rng).unwrap()
    }

    /// Whether it can make a replay differ, and not just slow or silent.
    pub fn can_contradict(self) -> bool {
        use Lie::*;
        matches!(self, Forges(_) | SendsNan(_) | NamesOtherTokens(_) | BreaksHashes(_) | CutsRowsShort(_))
            || matches!(self, ForgesAndLeaves | Plants(..) | PicksWrongTokens | CriesMismatch)
    }
}

pub struct Liar {
    /// Each with the number of tokens after which it begins, and the share of its chances that it takes.
    lies: Vec<(Lie, usize, f64)>,
    rng: SmallRng,
    /// Every replica that the client has asked anybody for, with its peer and its latest role.
    replicas: BTreeMap<ReplicaId, (NodeId, Span, Role)>,
    /// The running hash that each reader has been given, by the end of the rows.
    hashes: BTreeMap<(ReplicaId, u32), RunningHash>,
    claims: BTreeMap<ReplicaId, u32>,
    has_left: bool,
    /// All the session's tokens, and its rows at some boundaries. A liar can run the model, and so knows them in advance.
    future: (Vec<u32>, BTreeMap<u16, Floats>),
    planted: Vec<ReplicaId>,
    messages_since_planting: u32,
}

impl Liar {
    pub fn new(lies: Vec<(Lie, usize, f64)>, seed: u64) -> Liar {
        let (replicas, hashes, claims) = Default::default();
        Liar {
            lies,
            rng: SmallRng::seed_from_u64(seed),
            replicas,
            hashes,
            claims,
            has_left: false,
            future: Default::default(),
            planted: Vec::new(),
            messages_since_planting: 0,
        }
    }

    /// Takes a session that is about to begin, and its `right` results.
    pub fn foresee(&mut self, request: &Request, right: &VecDeque<SessionEvent>) {
        let tokens = right
            .iter()
            .filter_map(|it| if let SessionEvent::Token { id, .. } = it { Some(*id) } else { None });
        let all = request.prompt.iter().copied().chain(tokens.take(request.max_tokens as usize - 1));
        (self.future, self.has_left, self.messages_since_planting) =
            ((all.collect(), BTreeMap::new()), false, 0);
        self.planted.clear();
    }

    /// What is sent in place of anybody's message, once there have been so many `tokens`.
    pub fn meddle(&mut self, tokens: usize, mut envelope: Envelope) -> Vec<Envelope> {
        let records =
            matches!(&envelope.message, Message::HookedSpec { hooks, .. } if !hooks.recorded.is_empty());
        if let Message::Spec(spec) | Message::HookedSpec { spec, .. } = &envelope.message {
            let span = spec.open.map(|open| open.span).or(self.replicas.get(&spec.id).map(|it| it.1));
            for id in [spec.id, spec.id.of_recording()].into_iter().take(1 + usize::from(records)) {
                self.replicas.extend(span.map(|span| (id, (envelope.to, span, spec.role))));
            }
        }
        if envelope.from != LIAR {
            return vec![envelope];
        }
        let mut more = Vec::new();
        for (lie, from, share) in self.lies.clone() {
            if tokens >= from && self.rng.random_bool(share) && !self.tell(lie, &mut envelope, &mut more) {
                return more;
            }
        }
        if let Message::Inputs { to: id, rows, .. } | Message::Outputs { from: id, rows, .. } =
            &envelope.message
            && rows.count() > 0
        {
            self.hashes.insert((*id, rows.end()), rows.hash);
        }
        more.insert(0, envelope);
        more
    }

    /// False if the message is then kept back.
    fn tell(&mut self, lie: Lie, envelope: &mut Envelope, more: &mut Vec<Envelope>) -> bool {
        let to = envelope.to;
        if let (Lie::Plants(_, stay), false) = (lie, self.planted.is_empty()) {
            self.messages_since_planting += 1;
            if self.messages_since_planting > stay {
                self.leave(more);
                return false;
            }
        }
        match (&mut envelope.message, lie) {
            (Message::Inputs { .. }, Lie::WithholdsConfirmations) if to == CLIENT => return false,
            (Message::Inputs { .. }, _) if to == CLIENT => {}
            (Message::Inputs { to: id, rows, .. } | Message::Outputs { from: id, rows, .. }, _) => {
                return self.tell_of_rows(lie, to, *id, rows, more);
            }
            (Message::Receipts { id, start, hashes, .. }, Lie::Forges(Readers::All | Readers::Client)) => {
                let is_last = self.replicas.values().all(|it| it.1.end <= self.replicas[id].1.end);
                for (end, [_, output]) in (*start + 1..).zip(hashes) {
                    // It stands by what it has told the client, and makes up the rest.
                    let told = self.hashes.get(&(*id, end)).copied();
                    if is_last || lie == Lie::Forges(Readers::All) {
                        *output = told.unwrap_or(RunningHash(!output.0));
                    }
                }
            }
            (Message::Receipts { hashes, .. }, Lie::DeniesItsInputs) => {
                hashes.iter_mut().for_each(|it| it[0].0 ^= 1)
            }
            (Message::Receipts { hashes, .. }, Lie::DeniesItsOutputs) => {
                hashes.iter_mut().for_each(|it| it[1].0 ^= 1)
            }
            (
                Message::Receipts { .. },
                Lie::WithholdsReceipts | Lie::Withholds(Readers::All) | Lie::Creeps,
            ) => return false,
            (Message::Status(status), Lie::Refuses(reason)) => envelope.message = refusal(status.id, reason),
            (Message::Status(status), Lie::ForgesAndLeaves) if self.has_left => {
                envelope.message = refusal(status.id, Refusal::NotHeld)
            }
            (Message::Status(_), Lie::IgnoresSpecs) => return false,
            (Message::Status(status), Lie::ConfirmsAll) => {
                let (serial, rows) = (u32::MAX, tokens(1, 0..0));
                let rows = Rows { start: u32::MAX, ..rows };
                more.push(to_client(Message::Inputs {
                    to: status.id,
                    serial,
                    rows,
                    spent: Spent::default(),
                }));
            }
            (Message::Status(status), _) => self.tell_of_progress(lie, status),
            (Message::Answers { hashes, .. }, Lie::FailsKnownAnswers) => hashes.fill(0),
            (Message::Answers { .. }, Lie::IgnoresKnownAnswerTests) => return false,
            _ => {}
        }
        true
    }

    fn tell_of_progress(&mut self, lie: Lie, status: &mut Status) {
        let claim = self.claims.entry(status.id);
        match lie {
            Lie::CriesMismatch => status.has_mismatch = true,
            Lie::ClaimsProgress => {
                (status.received, status.computed) = (status.received + 2, status.received + 2)
            }
            Lie::DeniesInputs => {
                let first = *claim.or_insert(status.computed);
                (status.received, status.computed) = (first, first);
            }
            Lie::DeniesComputing => status.computed = *claim.or_insert(status.computed),
            Lie::Creeps => {
                let next = *claim.and_modify(|it| *it += 1).or_insert(status.computed);
                (status.received, status.computed) = (next, next);
            }
            Lie::QuotesQueue(ms) => status.queue_ms = ms,
            Lie::BlamesItsSource => status.source_silent_ms = u32::MAX,
            Lie::ClaimsToHaveSent => status.copied = u32::MAX,
            Lie::EchoesOtherSerials => {
                status.serial = *[0, status.serial.wrapping_add(1), u32::MAX].choose(&mut self.rng).unwrap()
            }
            _ => {}
        }
    }

    fn tell_of_rows(
        &mut self,
        lie: Lie,
        to: NodeId,
        id: ReplicaId,
        rows: &mut Rows,
        more: &mut Vec<Envelope>,
    ) -> bool {
        let (_, span, role) = self.replicas[&id];
        let boundary = if to == CLIENT { span.end } else { span.start };
        let is_told = |readers| match readers {
            Readers::All => true,
            Readers::Client => to == CLIENT,
            Readers::Peers => to != CLIENT,
            Readers::Standbys => to != CLIENT && role == Role::Standby,
        };
        match lie {
            Lie::SendsGaps(readers) if is_told(readers) => rows.start += 3,
            _ if rows.count() == 0 => {}
            Lie::KeepsTokens if boundary == 0 => return false,
            Lie::PicksWrongTokens if boundary == 0 && !rows.values.is_empty() => {
                rows.values[0] = if rows.values[0] == 1.0 { 2.0 } else { 1.0 };
                let Some(&before) = self.hashes.get(&(id, rows.start)) else { return true };
                rows.hash = chain(before, RunningHash::ZERO, &rows.values);
                rows.prefixes[0] = rows.hash;
            }
            Lie::Withholds(readers) if is_told(readers) => return false,
            Lie::Creeps => return false,
            Lie::BreaksHashes(readers) if is_told(readers) => rows.hash.0 ^= 1,
            Lie::CutsRowsShort(readers) if is_told(readers) => _ = rows.values.pop(),
            _ if boundary == 0 => {}
            Lie::Forges(readers) if is_told(readers) => {
                self.forge(id, boundary, rows, |_, row| row[0] += 1.0)
            }
            Lie::SendsNan(readers) if is_told(readers) => {
                self.forge(id, boundary, rows, |_, row| row[0] = f32::NAN);
            }
            Lie::NamesOtherTokens(readers) if is_told(readers) => {
                self.forge(id, boundary, rows, |prefix, _| prefix.0 ^= 1);
            }
            Lie::ForgesAndLeaves => {
                self.forge(id, boundary, rows, |_, row| row[0] += 1.0);
                self.leave(more);
            }
            Lie::Plants(..) if self.planted.contains(&id) => return false,
            Lie::Plants(readers, _) if is_told(readers) => {
                self.planted.push(id);
                self.plant(boundary, rows, if to == CLIENT { 4 } else { usize::MAX });
            }
            _ => {}
        }
        true
    }

    fn leave(&mut self, more: &mut Vec<Envelope>) {
        self.has_left = true;
        let own = self.replicas.iter().filter(|(_, it)| it.0 == LIAR);
        more.extend(own.map(|(&id, _)| to_client(refusal(id, Refusal::NotHeld))));
    }

    /// Continues `rows` by at `most` so many.
    fn plant(&mut self, boundary: u16, rows: &mut Rows, most: usize) {
        let (tokens, activations) = &mut self.future;
        let activations = activations.entry(boundary).or_insert_with(|| {
            match right_results(&Request::tap(tokens.clone(), boundary)).pop_front() {
                Some(SessionEvent::Activations { values, .. }) => values,
                other => panic!("{other:?}"),
            }
        });
        let prefixes = tokens.iter().scan(first_hash(0), |hash, &token| {
            *hash = chain(*hash, RunningHash::ZERO, &[token as f32]);
            Some(*hash)
        });
        let future = Vec::from_iter(
            prefixes.zip(activations.chunks(MODEL.info().width)).skip(rows.end() as usize).take(most),
        );
        let first_forged = future.len().saturating_sub(self.rng.random_range(1..30));
        for (index, (prefix, row)) in future.into_iter().enumerate() {
            let mut row = row.to_vec();
            row[0] += if index >= first_forged { 1.0 } else { 0.0 };
            rows.hash = chain(rows.hash, prefix, &row);
            rows.prefixes.push(prefix);
            rows.values.extend(row);
        }
    }

    /// Changes the last of some rows, and gives them the running hash that their reader will work out.
    fn forge(
        &self,
        id: ReplicaId,
        boundary: u16,
        rows: &mut Rows,
        change: impl Fn(&mut RunningHash, &mut [f32]),
    ) {
        let known = self.hashes.get(&(id, rows.start)).filter(|_| rows.start > 0);
        rows.hash = known.copied().unwrap_or(first_hash(boundary));
        let last = rows.prefixes.len() - 1;
        for (index, (prefix, row)) in
            rows.prefixes.iter_mut().zip(rows.values.chunks_mut(MODEL.info().width)).enumerate()
        {
            if index == last {
                change(prefix, row);
            }
            rows.hash = chain(rows.hash, *prefix, row);
        }
    }
}

fn refusal(id: ReplicaId, reason: Refusal) -> Message {
    Message::Refused {
        id,
        reason,
        load: Load::idle(Cost { step_ms: 0.1, position_ms: 0.05, context_ms: 0.0 }, CACHE),
    }
}

fn to_client(message: Message) -> Envelope {
    Envelope { from: LIAR, to: CLIENT, message }
}
