//! Whose session starts next: that of the key which has the fewest.
//!
//! Peers take a gateway for one client, so what they have accepted cannot be put in order any more. The line therefore gives them
//! only as many prompts as keep them busy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use super::capacity::{Capacity, Throughput};
use crate::keys::Account;

/// A key with no more sessions than this is a person or an agent, and they start at once.
const FEW: usize = 4;
/// However short they are, no more prompts than this start together on the adverts' word alone.
const MOST_EASY: usize = 8;
/// Peers let a prompt pass those that are so many times as long, which may take minutes.
const FAR_LONGER: usize = 32;
/// Room that is too small for one session may well hold another that is so many times smaller, and that delays the first but little.
const FAR_SMALLER: usize = 4;
/// Whoever has just been answered is likely to ask again, so spare work holds back for this much longer.
const COURTESY: Duration = Duration::from_secs(10);
/// A refusal may be this old when it is told, since the session first tries the other holders.
const REFUSAL_DELAY: Duration = Duration::from_secs(6);

/// What a session is told.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Signal {
    Wait,
    Go,
    /// To a spare session: end, since another needs the room.
    GiveWay,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Waiting,
    /// Its prompt is being read.
    Starting,
    /// It was refused, and asks again for the next room that comes free.
    Owed,
    /// It has begun to answer.
    Running,
}

/// What a session asks of the swarm.
#[derive(Clone, Copy, Default)]
pub struct Size {
    pub prompt_tokens: usize,
    /// With those of its longest answer.
    pub positions: usize,
    /// Its limit is only a cap, and mostly the whole context.
    pub is_cut_to_fit: bool,
}

/// A user's name, and whether these are its spare sessions.
type PartyId = (String, bool);

/// One session's place.
pub struct Ticket {
    party: PartyId,
    number: u64,
}

#[derive(Default)]
pub struct Line {
    /// Unless there can be several users, only spare sessions wait.
    pub is_shared: bool,
    pub capacity: Capacity,
    throughput: Throughput,
    parties: BTreeMap<PartyId, Party>,
    tickets: u64,
    /// When a session that is not spare last ended.
    last_served: Option<Instant>,
    /// When a spare one that had had its turn did.
    last_spare: Option<Instant>,
}

struct Party {
    account: Arc<Account>,
    is_spare: bool,
    /// For each [`Stage`], its sessions' numbers and sizes.
    stages: [BTreeMap<u64, Size>; 4],
    signals: BTreeMap<u64, watch::Sender<Signal>>,
    /// When it last had a turn, as a ticket's number.
    last_turn: u64,
}

impl Party {
    fn at(&self, stage: Stage) -> &BTreeMap<u64, Size> {
        &self.stages[stage as usize]
    }

    /// Its sessions that have had their turn.
    fn open(&self) -> usize {
        self.signals.len() - self.at(Stage::Waiting).len()
    }

    /// `None` takes the session out. Returns its prompt's length.
    fn put(&mut self, number: u64, stage: Option<Stage>) -> usize {
        let size = self.stages.iter_mut().find_map(|it| it.remove(&number)).expect("it is in some stage");
        match stage {
            Some(stage) => _ = self.stages[stage as usize].insert(number, size),
            None => _ = self.signals.remove(&number),
        }
        size.prompt_tokens
    }
}

impl Line {
    pub fn join(
        &mut self,
        account: &Arc<Account>,
        is_spare: bool,
        size: Size,
    ) -> (Ticket, watch::Receiver<Signal>) {
        self.tickets += 1;
        let ticket = Ticket { party: (account.name.clone(), is_spare), number: self.tickets };
        let party = self.parties.entry(ticket.party.clone()).or_insert_with(|| Party {
            account: account.clone(),
            is_spare,
            stages: Default::default(),
            signals: BTreeMap::new(),
            last_turn: 0,
        });
        // A user who was removed and added again has a new one.
        party.account = account.clone();
        let (sender, signal) = watch::channel(Signal::Wait);
        party.signals.insert(ticket.number, sender);
        party.stages[Stage::Waiting as usize].insert(ticket.number, size);
        self.call();
        (ticket, signal)
    }

    /// A session has come to `stage`, or has ended.
    pub fn advance(&mut self, ticket: &Ticket, stage: Option<Stage>) {
        let party = self.parties.get_mut(&ticket.party).expect("a party stays while it has a session");
        if stage.is_none() && party.is_spare && !party.at(Stage::Waiting).contains_key(&ticket.number) {
            self.last_spare = Some(Instant::now());
        }
        let tokens = party.put(ticket.number, stage);
        if stage == Some(Stage::Running) {
            self.throughput.on_read(tokens);
        }
        if stage.is_none() && !party.is_spare {
            self.last_served = Some(Instant::now());
        }
        if party.signals.is_empty() {
            self.parties.remove(&ticket.party);
        }
        self.call();
    }

    /// A session has been refused. Says whether it is owed room, which is so if spare work or a key with more sessions has some.
    pub fn claim_room(&mut self, ticket: &Ticket) -> bool {
        let own = &self.parties[&ticket.party];
        let has_too_much = |other: &Party| match other.is_spare {
            true => other.open() > 0,
            false => !std::ptr::eq(own, other) && other.open() - other.at(Stage::Owed).len() >= own.open(),
        };
        let spare_just_had_some = self.last_spare.is_some_and(|at| at.elapsed() < REFUSAL_DELAY);
        let is_owed = !own.is_spare
            && (spare_just_had_some
                || own.at(Stage::Owed).contains_key(&ticket.number)
                || self.parties.values().any(has_too_much));
        if is_owed {
            // The youngest have the least to lose.
            let signals = self.those(true).flat_map(|party| &party.signals);
            let open = BTreeMap::from_iter(signals.filter(|(_, signal)| *signal.borrow() == Signal::Go));
            open.values()
                .rev()
                .take(open.len().div_ceil(4))
                .for_each(|it| _ = it.send_replace(Signal::GiveWay));
            self.advance(ticket, Some(Stage::Owed));
        }
        is_owed
    }

    /// Whether a running spare session should rest, since older ones take all that is spare.
    pub fn must_rest(&self, ticket: &Ticket) -> bool {
        let older = |party: &Party| party.at(Stage::Running).range(..ticket.number).count();
        self.most_spare().is_some_and(|most| self.those(true).map(older).sum::<usize>() >= most)
    }

    pub fn is_at_limit(&self, ticket: &Ticket) -> bool {
        !self.is_within_limit(&self.parties[&ticket.party])
    }

    /// Starts all whose turn it is.
    pub fn call(&mut self) {
        while let Some(party) = self.next() {
            let party = self.parties.get_mut(&party).expect("it was just found");
            let number = *party.at(Stage::Waiting).keys().next().expect("it has one that waits");
            party.put(number, Some(Stage::Starting));
            party.signals[&number].send_replace(Signal::Go);
            self.tickets += 1;
            party.last_turn = self.tickets;
            if !party.is_spare {
                let (account, open) = (party.account.clone(), party.open());
                self.keep_spare_within_limit(&account, open);
            }
        }
    }

    /// Ends a user's youngest spare sessions, as far as its `others` have taken their part of its limit.
    fn keep_spare_within_limit(&self, account: &Account, others: usize) {
        let Some(spare) = self.parties.get(&(account.name.clone(), true)) else { return };
        let open = spare.signals.values().filter(|signal| *signal.borrow() == Signal::Go);
        for signal in open.skip(account.max_sessions.load(Relaxed).saturating_sub(others)) {
            signal.send_replace(Signal::GiveWay);
        }
    }

    fn next(&self) -> Option<PartyId> {
        let is_ready = |party: &Party| {
            !party.at(Stage::Waiting).is_empty() && self.is_within_limit(party) && self.has_room_for(party)
        };
        let ready = self.parties.iter().filter(|(_, party)| is_ready(party));
        ready
            .min_by_key(|(_, party)| (party.is_spare, party.open(), party.last_turn))
            .map(|(id, _)| id.clone())
    }

    fn has_room_for(&self, party: &Party) -> bool {
        let next = party.at(Stage::Waiting).values().next().copied().unwrap_or_default();
        let is_far_smaller = |owed: &Size| {
            next.positions <= owed.positions / FAR_SMALLER
                || next.is_cut_to_fit && next.prompt_tokens <= owed.prompt_tokens / FAR_SMALLER
        };
        let may_pass = |owed: &Size| !party.is_spare && party.open() == 0 && is_far_smaller(owed);
        let goes_before = |other: &Party| {
            !other.at(Stage::Owed).values().all(may_pass)
                && (party.is_spare || other.at(Stage::Running).len() <= party.open())
        };
        match party.is_spare {
            false if !self.is_shared => true,
            _ if self.parties.values().any(goes_before) => false,
            false if party.signals.len() <= FEW => true,
            true if self.most_spare().is_some_and(|most| self.open(true) >= most) => false,
            _ => {
                // Peers read other prompts before a spare one.
                let rivals = self.parties.values().filter(|other| party.is_spare || !other.is_spare);
                let starting = rivals.flat_map(|party| party.at(Stage::Starting).values());
                let with_next = starting
                    .chain([&next])
                    .map(|size| size.prompt_tokens)
                    .filter(|&tokens| tokens <= FAR_LONGER * next.prompt_tokens);
                let (prompts, tokens) = (with_next.clone().count(), with_next.sum());
                prompts <= self.capacity.peers.max(1)
                    || prompts <= MOST_EASY && tokens <= self.capacity.easy_tokens
                    || self.throughput.covers(prompts, tokens)
            }
        }
    }

    /// A user's spare sessions have what its others leave of its limit.
    fn is_within_limit(&self, party: &Party) -> bool {
        let others = party.is_spare.then(|| self.parties.get(&(party.account.name.clone(), false))).flatten();
        party.open() + others.map_or(0, Party::open) < party.account.max_sessions.load(Relaxed)
    }

    /// How many spare sessions may run, unless they have the gateway to themselves.
    fn most_spare(&self) -> Option<usize> {
        let others = self.open(false);
        (others > 0 || self.last_served.is_some_and(|at| at.elapsed() < COURTESY))
            .then(|| self.capacity.easy_sessions.saturating_sub(others).max(1))
    }

    fn those(&self, is_spare: bool) -> impl Iterator<Item = &Party> {
        self.parties.values().filter(move |party| party.is_spare == is_spare)
    }

    fn open(&self, is_spare: bool) -> usize {
        self.those(is_spare).map(Party::open).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::Signal::*;
    use super::*;

    type Place = (Ticket, watch::Receiver<Signal>);

    fn size(tokens: usize) -> Size {
        Size { prompt_tokens: tokens, positions: tokens, is_cut_to_fit: false }
    }

    fn shared() -> Line {
        Line {
            is_shared: true,
            capacity: Capacity { peers: 2, easy_sessions: 3, easy_tokens: 0 },
            ..Line::default()
        }
    }

    fn join(line: &mut Line, account: &Arc<Account>, is_spare: bool, count: usize) -> Vec<Place> {
        (0..count).map(|_| line.join(account, is_spare, size(10))).collect()
    }

    fn run(line: &mut Line, places: &[Place]) {
        places.iter().for_each(|place| line.advance(&place.0, Some(Stage::Running)));
    }

    fn signals(places: &[Place]) -> Vec<Signal> {
        places.iter().map(|place| *place.1.borrow()).collect()
    }

    fn started(places: &[Place]) -> usize {
        signals(places).into_iter().filter(|&signal| signal != Wait).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_starts_as_fast_as_prompts_are_read_and_a_smaller_key_passes_it() {
        let mut line = shared();
        let alice = join(&mut line, &Account::new("alice"), false, 100);
        assert_eq!(started(&alice), FEW);
        run(&mut line, &alice[..8]);
        let bob = join(&mut line, &Account::new("bob"), false, 100);
        assert_eq!([started(&alice), started(&bob)], [16, FEW]);
        run(&mut line, &alice[8..16]);
        assert_eq!([started(&alice), started(&bob)], [16, 16]);

        // A swarm that slows down gets one prompt for each peer.
        for place in bob[..16].chunks(1) {
            tokio::time::advance(Duration::from_secs(2)).await;
            run(&mut line, place);
        }
        assert_eq!([started(&alice), started(&bob)], [17, 17]);
    }

    #[test]
    fn far_longer_prompts_stop_no_crowd() {
        let mut line = shared();
        let _long = [(); 2].map(|()| line.join(&Account::new("bob"), false, size(100_000)));
        let alice = join(&mut line, &Account::new("alice"), false, 100);
        run(&mut line, &alice[..FEW]);
        assert_eq!(started(&alice), 2 * FEW);
    }

    #[test]
    fn nor_do_spare_prompts_that_are_being_read() {
        let mut line = shared();
        let spare = join(&mut line, &Account::new("bob"), true, 2);
        let alice = join(&mut line, &Account::new("alice"), false, 100);
        assert_eq!([started(&spare), started(&alice)], [2, FEW]);
        alice[..FEW].iter().for_each(|place| line.advance(&place.0, None));
        assert_eq!(started(&alice), FEW + line.capacity.peers);
    }

    #[test]
    fn prompts_that_take_only_a_moment_do_not_wait_for_each_other() {
        let started = [50, 5000].map(|easy_tokens| {
            let mut line = shared();
            line.capacity.easy_tokens = easy_tokens;
            started(&join(&mut line, &Account::new("alice"), true, 100))
        });
        assert_eq!(started, [5, MOST_EASY]);
    }

    #[test]
    fn a_chat_passes_only_a_chat_whose_prompt_is_far_longer() {
        let chat = |prompt_tokens| Size { prompt_tokens, positions: 16_000, is_cut_to_fit: true };
        for (owed, expected) in [(20, Wait), (2000, Go)] {
            let mut line = shared();
            let alice = join(&mut line, &Account::new("alice"), false, 2);
            run(&mut line, &alice);
            let (bob, _signal) = line.join(&Account::new("bob"), false, chat(owed));
            assert!(line.claim_room(&bob));
            assert_eq!(signals(&[line.join(&Account::new("carol"), false, chat(150))]), [expected]);
        }
    }

    #[test]
    fn a_sole_user_never_waits() {
        assert_eq!(signals(&join(&mut Line::default(), &Account::new("anyone"), false, 100)), [Go; 100]);
    }

    #[test]
    fn the_next_room_is_kept_for_the_refused_key_that_has_less() {
        let (mut line, account) = (shared(), Account::new("alice"));
        let alice = join(&mut line, &account, false, 2);
        run(&mut line, &alice[..1]);
        assert!(!line.claim_room(&alice[1].0));
        let (bob, _signal) = line.join(&Account::new("bob"), false, size(10));
        assert!(line.claim_room(&bob));
        alice.iter().for_each(|place| line.advance(&place.0, None));
        let later = join(&mut line, &account, false, 1);
        assert!(line.claim_room(&bob) && started(&later) == 0);
        line.advance(&bob, Some(Stage::Running));
        assert_eq!(started(&later), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_session_that_was_refused_for_a_batch_that_has_just_gone_asks_again() {
        let (mut line, account) = (shared(), Account::new("alice"));
        let spare = join(&mut line, &account, true, 2);
        run(&mut line, &spare);
        let callers = join(&mut line, &account, false, 2);
        spare.iter().for_each(|place| line.advance(&place.0, None));
        assert!(line.claim_room(&callers[0].0));
        tokio::time::advance(REFUSAL_DELAY).await;
        assert!(!line.claim_room(&callers[1].0));
    }

    #[test]
    fn a_key_at_its_limit_holds_up_no_other() {
        let (mut line, account) = (shared(), Account::new("alice"));
        account.max_sessions.store(1, Relaxed);
        let (alice, bob) =
            (join(&mut line, &account, false, 3), join(&mut line, &Account::new("bob"), false, 3));
        assert_eq!([started(&alice), started(&bob)], [1, 3]);
        line.advance(&alice[0].0, None);
        assert!(started(&alice) == 2 && line.is_at_limit(&alice[2].0));
    }

    #[tokio::test(start_paused = true)]
    async fn spare_sessions_rest_and_give_way_until_others_have_long_been_served() {
        let (mut line, account) = (Line { is_shared: false, ..shared() }, Account::new("anyone"));
        let spare = join(&mut line, &account, true, 4);
        run(&mut line, &spare);
        let resting = |line: &Line| spare.iter().filter(|place| line.must_rest(&place.0)).count();
        assert!(resting(&line) == 0 && !line.claim_room(&spare[0].0));

        let (urgent, _signal) = line.join(&account, false, size(10));
        let later = join(&mut line, &account, true, 1);
        assert!(line.claim_room(&urgent));
        assert_eq!(signals(&spare), [Go, Go, Go, GiveWay]);
        assert_eq!(resting(&line), 2);
        line.advance(&urgent, None);
        assert_eq!([resting(&line), started(&later)], [1, 0]);
        tokio::time::advance(COURTESY).await;
        line.call();
        assert_eq!([resting(&line), started(&later)], [0, 1]);
    }
}
