//! Small random worlds with one [liar](crate::liar), accidents, and enough honest holders. Every session must end well.
//!
//! `WORLDS=1000..50000` runs other seeds.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use relay_protocol::*;

use crate::bench::*;
use crate::liar::*;
use crate::swarm::*;

const MODEL_BLOCKS: u16 = 8;
const GOSSIP_PERIOD: Duration = Duration::from_secs(2);
/// The longest that the liar and all accidents together may hold a token up.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug)]
struct World {
    /// Each with its blocks, and the ms that it says a step takes.
    peers: Vec<(NodeId, Span, f32)>,
    lies: Vec<(Lie, usize, f64)>,
    /// Each with the number of tokens after which it happens.
    accidents: Vec<(usize, Accident)>,
    latency: Duration,
    sampling: Duration,
    /// The share of messages that are lost.
    loss: f64,
    /// The share of messages that hold their connection up for a while.
    delays: f64,
    prompt: usize,
    tokens: u32,
    verified: bool,
    trusts_sole_holders: bool,
    caller_chooses: bool,
    is_patient: bool,
    tap: Option<u16>,
    /// What else is asked of each session.
    amend: fn(Request) -> Request,
    /// A second session continues the first, and so starts from its KV cache.
    has_second_turn: bool,
    /// The longest that a token may be held up.
    patience: Duration,
    /// From the first token on, no peer reaches another.
    parts_peers: bool,
    /// The positions of each peer's KV cache, until it restarts.
    cache: u32,
}

#[derive(Clone, Copy, Debug)]
enum Accident {
    /// The peer at this place in the route, modulo its length, dies if the swarm can spare it.
    Crash {
        hop: usize,
        is_noticed: bool,
    },
    Restart {
        hop: usize,
    },
}

impl World {
    fn draw(rng: &mut SmallRng) -> World {
        let (verified, mut peers) = (rng.random_bool(0.25), Vec::new());
        // Whole chains, which are often cut at the same places.
        let mut cuts = Vec::new();
        for chain in 0..rng.random_range(1..=4) + u16::from(verified) {
            if chain == 0 || rng.random_bool(0.4) {
                cuts = Vec::from_iter(
                    (0..=MODEL_BLOCKS).filter(|at| at % MODEL_BLOCKS == 0 || rng.random_bool(0.25)),
                );
            }
            for ends in cuts.windows(2) {
                peers.push((
                    node(100 * (chain + 1) + ends[0]),
                    Span::new(ends[0], ends[1]),
                    rng.random_range(1.0..8.0),
                ));
            }
        }
        let start = rng.random_range(0..MODEL_BLOCKS);
        let spans =
            [peers.choose(rng).unwrap().1, Span::new(start, rng.random_range(start + 1..=MODEL_BLOCKS))];
        peers.push((LIAR, spans[usize::from(rng.random_bool(0.3))], *[0.1, 0.1, 3.0].choose(rng).unwrap()));
        let tokens = rng.random_range(5..50);
        let moments = [0, rng.random_range(0..tokens as usize), rng.random_range(0..tokens as usize)];
        let lie = |rng: &mut SmallRng| {
            (Lie::draw(rng), *moments.choose(rng).unwrap(), *[1.0, 1.0, 0.5, 0.1].choose(rng).unwrap())
        };
        let accident = |rng: &mut SmallRng| {
            let (hop, is_noticed) = (rng.random_range(0..12), rng.random());
            let accident = if rng.random_bool(0.7) {
                Accident::Crash { hop, is_noticed }
            } else {
                Accident::Restart { hop }
            };
            (moments.choose(rng).unwrap() + rng.random_range(0..2), accident)
        };
        World {
            peers,
            lies: Vec::from_iter((0..rng.random_range(0..=4)).map(|_| lie(rng))),
            accidents: Vec::from_iter((0..rng.random_range(0..=3)).map(|_| accident(rng))),
            latency: Duration::from_millis(*[2, 10, 40].choose(rng).unwrap()),
            sampling: Duration::from_millis(*[0, 5, 50].choose(rng).unwrap()),
            loss: *[0.0, 0.0, 0.01].choose(rng).unwrap(),
            delays: *[0.0, 0.01, 0.03].choose(rng).unwrap(),
            prompt: *[1, 8, 70, 400, 400].choose(rng).unwrap(),
            tokens,
            verified,
            trusts_sole_holders: false,
            caller_chooses: rng.random_bool(0.3),
            is_patient: rng.random(),
            tap: rng.random_bool(0.1).then(|| rng.random_range(1..=MODEL_BLOCKS)),
            amend: |request| request,
            has_second_turn: rng.random_bool(0.3),
            patience: PATIENCE,
            parts_peers: false,
            cache: CACHE,
        }
    }

    fn request(&self, prompt: Vec<u32>) -> Request {
        let request = match self.tap {
            Some(boundary) => Request::tap(prompt, boundary),
            None => Request { prompt, caller_chooses: self.caller_chooses, ..request(1, self.tokens) },
        };
        let request = Request {
            verified: self.verified,
            trusts_sole_holders: self.trusts_sole_holders,
            ..(self.amend)(request)
        };
        if self.is_patient { request.waiting_up_to(Duration::from_secs(600)) } else { request }
    }
}

struct Run<'a> {
    world: &'a World,
    rng: SmallRng,
    swarm: Swarm,
    liar: Liar,
    accidents: Vec<(usize, Accident)>,
    dead: Vec<NodeId>,
    /// Connections that are held up, each until when and with what waits in it.
    held: BTreeMap<(NodeId, NodeId), (Time, Vec<Envelope>)>,
    gossip_at: Time,
    route: Vec<NodeId>,
    tokens: Vec<u32>,
    has_liar_replayed: bool,
}

impl Run<'_> {
    fn new(world: &World, mut rng: SmallRng) -> Run<'_> {
        let mut swarm = Swarm::new(Vec::from_iter(
            world.peers.iter().map(|&(id, span, ms)| Bench::sized(id, span, ms, world.cache)),
        ));
        (swarm.latency, swarm.background_sampling) = (world.latency, world.sampling);
        Run {
            world,
            liar: Liar::new(world.lies.clone(), rng.random()),
            rng,
            gossip_at: swarm.now,
            swarm,
            accidents: world.accidents.clone(),
            dead: Vec::new(),
            held: BTreeMap::new(),
            route: Vec::new(),
            tokens: Vec::new(),
            has_liar_replayed: false,
        }
    }

    /// Follows a session to its end. False if the liar has changed a result as a hop of an ordinary session's route, which it can, or has
    /// spoken against its tokens with nobody to decide.
    fn follow(&mut self, request: Request) -> Result<bool, String> {
        let (mut right, mut since) = (right_results(&request), self.swarm.now);
        let earlier_tokens = self.tokens.len();
        self.route.clear();
        self.has_liar_replayed = false;
        self.liar.foresee(&request, &right);
        self.gossip();
        self.swarm.client.ask(self.swarm.now, request);
        while !right.is_empty() {
            if self.swarm.now - since > self.world.patience {
                return Err(format!("it hangs after {} tokens", self.tokens.len()));
            }
            self.gossip();
            self.release_held();
            match self.swarm.next() {
                Seen::Message(envelope) => {
                    self.liar.meddle(self.tokens.len(), envelope).into_iter().for_each(|it| self.carry(it))
                }
                Seen::Event(SessionEvent::Route(hops)) => {
                    self.route = hops.into_iter().map(|hop| hop.0).collect();
                    self.has_liar_replayed |=
                        self.tokens.len() > earlier_tokens && self.route.contains(&LIAR);
                    self.have_accidents();
                }
                Seen::Event(SessionEvent::Failed(
                    GenerateError::Busy { .. } | GenerateError::NoWitness { .. },
                )) if self.route.is_empty() && self.swarm.now - since < Duration::from_secs(10) => {
                    return Err("it was refused at once".into());
                }
                Seen::Event(SessionEvent::Failed(GenerateError::Contradicted { blocks }))
                    if self.is_word_against_word(blocks) =>
                {
                    return Ok(false);
                }
                Seen::Event(SessionEvent::Failed(error)) => return Err(format!("it failed with {error:?}")),
                Seen::Event(SessionEvent::Liar(peer)) if peer != LIAR => {
                    return Err("an honest peer is called a liar".into());
                }
                Seen::Event(event) => {
                    let Some(result) = result(&event) else { continue };
                    if Some(&result) != right.pop_front().as_ref() {
                        let is_known = !self.world.verified && self.route.contains(&LIAR);
                        return if is_known {
                            Ok(false)
                        } else {
                            Err(format!("result {} is wrong", self.tokens.len()))
                        };
                    }
                    if let SessionEvent::Token { id, .. } = event {
                        self.tokens.push(id);
                        self.have_accidents();
                    }
                    since = self.swarm.now;
                }
                Seen::Nothing => {}
            }
        }
        Ok(true)
    }

    /// Whether the liar has taken over some of these `blocks` of an ordinary session from their only honest holder. A client cannot
    /// tell that from an honest holder's taking over from a liar.
    fn is_word_against_word(&self, blocks: Span) -> bool {
        let live = self.world.peers.iter().filter(|it| !self.dead.contains(&it.0));
        let holders = |block| Vec::from_iter(live.clone().filter(|it| it.1.contains(block)).map(|it| it.0));
        !self.world.verified
            && self.has_liar_replayed
            && self.world.lies.iter().any(|&(lie, from, _)| lie.can_contradict() && from <= self.tokens.len())
            && blocks.blocks().map(holders).any(|peers| peers.len() == 2 && peers.contains(&LIAR))
    }

    fn gossip(&mut self) {
        if self.swarm.now >= self.gossip_at {
            self.gossip_at = self.swarm.now + GOSSIP_PERIOD;
            let live = self.swarm.peers.iter().filter(|bench| !self.dead.contains(&bench.id()));
            self.swarm.gossip(Vec::from_iter(live.map(|bench| bench.peer.advert().clone())));
        }
    }

    fn carry(&mut self, envelope: Envelope) {
        let link = (envelope.from, envelope.to);
        if self.world.parts_peers && !self.tokens.is_empty() && ![link.0, link.1].contains(&CLIENT) {
            return;
        }
        if self.dead.contains(&link.0) || self.dead.contains(&link.1) || self.rng.random_bool(self.world.loss)
        {
            return;
        }
        if self.rng.random_bool(self.world.delays) {
            let until = self.swarm.now + Duration::from_millis(self.rng.random_range(10..700));
            self.held.entry(link).or_insert((until, Vec::new()));
        }
        match self.held.get_mut(&link) {
            Some((_, waiting)) => waiting.push(envelope),
            None => self.swarm.deliver(envelope),
        }
    }

    fn release_held(&mut self) {
        let now = self.swarm.now;
        let due = self.held.extract_if(.., |_, (until, _)| *until <= now);
        due.flat_map(|(_, (_, waiting))| waiting).for_each(|it| self.swarm.deliver(it));
    }

    fn have_accidents(&mut self) {
        let tokens = self.tokens.len();
        for (_, accident) in Vec::from_iter(self.accidents.extract_if(.., |(at, _)| *at <= tokens)) {
            let (Accident::Crash { hop, .. } | Accident::Restart { hop }) = accident;
            let peer = self.route[hop % self.route.len()];
            match accident {
                Accident::Crash { is_noticed, .. } if self.can_spare(peer) => {
                    self.dead.push(peer);
                    if is_noticed {
                        self.swarm.client.handle(self.swarm.now, Input::Lost(peer));
                    }
                }
                _ => self.swarm.restart(self.world.peers.iter().position(|it| it.0 == peer).unwrap()),
            }
        }
    }

    /// Whether every block keeps enough honest holders without `peer`. The first one passes the gossip on.
    fn can_spare(&self, peer: NodeId) -> bool {
        let others =
            self.world.peers.iter().filter(|it| ![peer, LIAR].contains(&it.0) && !self.dead.contains(&it.0));
        let holders = |block| others.clone().filter(|it| it.1.overlaps(Span::new(block, block + 1))).count();
        peer != self.world.peers[0].0
            && (0..MODEL_BLOCKS).all(|block| holders(block) > usize::from(self.world.verified))
    }
}

fn run(world: &World, rng: SmallRng) -> Result<(), String> {
    let (mut run, prompt) = (Run::new(world, rng), vec![1; world.prompt]);
    if run.follow(world.request(prompt.clone()))? && world.has_second_turn {
        run.follow(world.request([prompt, run.tokens.clone(), vec![2, 3]].concat()))?;
    }
    Ok(())
}

fn run_seed(seed: u64) -> Result<(), String> {
    run_changed(seed, |world| world)
}

fn run_changed(seed: u64, change: impl Fn(World) -> World) -> Result<(), String> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let world = change(World::draw(&mut rng));
    let end = std::panic::catch_unwind(|| run(&world, rng)).unwrap_or(Err("it panicked".into()));
    end.map_err(|error| format!("seed {seed}: {error}, in {world:?}"))
}

#[track_caller]
fn all_end_well(change: impl Fn(World) -> World) {
    let seeds = std::env::var("WORLDS").unwrap_or("0..300".into());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    let failures = Vec::from_iter(
        (first.parse().unwrap()..end.parse().unwrap()).filter_map(|seed| run_changed(seed, &change).err()),
    );
    assert!(failures.is_empty(), "{} worlds failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn one_liar_neither_stops_a_session_nor_changes_it_from_outside_its_route() {
    all_end_well(|world| world);
}

#[test]
fn one_liar_changes_nothing_where_only_its_own_blocks_are_sure_to_have_a_second_holder() {
    all_end_well(|mut world| {
        let liars = world.peers.last().unwrap().1;
        let is_in_first_chain = |peer| (100..200).any(|number| node(number) == peer);
        world.peers.retain(|&(peer, span, _)| is_in_first_chain(peer) || span.overlaps(liars));
        world.peers.push((node(99), liars, 4.0));
        World { verified: true, trusts_sole_holders: true, ..world }
    });
}

#[test]
fn nor_a_verified_session_whatever_its_receipts_say() {
    all_end_well(|mut world| {
        let lies = [Lie::DeniesItsInputs, Lie::DeniesItsOutputs, Lie::WithholdsReceipts];
        let (tokens, second) = (world.tokens as usize, (node(99), Span::new(0, MODEL_BLOCKS), 4.0));
        world.lies.push((lies[tokens % 3], [0, 2][tokens % 2], [1.0, 1.0, 0.2][tokens / 6 % 3]));
        world.peers.extend((!world.verified).then_some(second));
        verified(world)
    });
}

#[test]
fn nor_a_session_that_steers() {
    all_end_well(|world| World { amend: crate::steering::steered, ..world });
}

#[test]
fn nor_a_tap_that_starts_from_another_s_kv_cache() {
    let amend = |it: Request| Request { tap_from: Some(it.prompt.len().saturating_sub(2) as u32), ..it };
    all_end_well(|world| World { tap: Some(MODEL_BLOCKS), amend, has_second_turn: true, ..world });
}

#[test]
fn nor_one_that_taps_many_boundaries() {
    let amend = |request| Request { earlier_taps: vec![1, 2, 3, 5, 7], ..request };
    all_end_well(|world| World { tap: Some(MODEL_BLOCKS), amend, ..world });
}

#[test]
fn one_peer_that_is_always_full_gets_no_request_refused() {
    let lies = vec![(Lie::Refuses(Refusal::Full(Span::new(0, MODEL_BLOCKS))), 0, 1.0)];
    all_end_well(|world| World { lies: lies.clone(), ..world });
}

#[test]
fn one_liar_in_a_sound_swarm_holds_no_token_of_an_ordinary_session_up_for_ten_seconds() {
    let patience = Duration::from_secs(10);
    all_end_well(|world| World { accidents: Vec::new(), loss: 0.0, verified: false, patience, ..world });
}

/// The liar is the fastest peer and holds the whole model, so it is often given a tap. It tells a `lie` to that one's reader alone, and
/// then leaves.
fn with_a_false_tap(mut world: World, lie: Lie) -> World {
    *world.peers.last_mut().unwrap() = (LIAR, Span::new(0, MODEL_BLOCKS), 0.1);
    let lies = vec![(lie, 0, 1.0), (Lie::Refuses(Refusal::NotHeld), 40, 1.0)];
    World { lies, prompt: 400, tokens: 49, sampling: Duration::from_millis(50), ..world }
}

#[test]
fn false_rows_in_a_tap_neither_stop_a_session_nor_change_it() {
    all_end_well(|world| {
        let lies = [Lie::Forges, Lie::SendsNan, Lie::NamesOtherTokens, |it| Lie::Plants(it, 100)];
        let lie = lies[world.tokens as usize % lies.len()](Readers::Standbys);
        with_a_false_tap(world, lie)
    });
}

/// One session nearly fills a peer, so copies stay cold and may be given other spans. No message is lost, since a replica
/// that missed its closing would leave the next turn no room.
#[test]
fn nor_does_one_liar_where_no_kv_cache_is_spare() {
    all_end_well(|world| World { prompt: 400, cache: 512, loss: 0.0, ..world });
}

/// A world without accidents, of these honest `chains`, each given by its boundaries. The liar is the fastest, and lies all the time.
fn calm(chains: &[&[u16]], blocks: Span, lie: Lie, from: usize) -> World {
    let hops = chains.iter().flat_map(|chain| chain.windows(2));
    let honest = (10..).zip(hops).map(|(number, ends)| (node(number), Span::new(ends[0], ends[1]), 4.0));
    World {
        peers: honest.chain([(LIAR, blocks, 0.1)]).collect(),
        lies: vec![(lie, from, 1.0)],
        accidents: Vec::new(),
        latency: Duration::from_millis(10),
        sampling: Duration::from_millis(5),
        loss: 0.0,
        delays: 0.0,
        prompt: 8,
        tokens: 20,
        verified: false,
        trusts_sole_holders: false,
        caller_chooses: true,
        is_patient: true,
        tap: None,
        amend: |request| request,
        has_second_turn: false,
        patience: PATIENCE,
        parts_peers: false,
        cache: CACHE,
    }
}

/// Runs a world with several latencies and prompts, and with a restart of each hop after the fifth token or without.
#[track_caller]
fn ends_well(mut world: World) {
    for (ms, prompt) in [2, 10, 40].into_iter().flat_map(|ms| [(ms, 8), (ms, 400)]) {
        for restart in [None, Some(0), Some(1), Some(2)] {
            (world.latency, world.prompt) = (Duration::from_millis(ms), prompt);
            world.accidents = Vec::from_iter(restart.map(|hop| (5, Accident::Restart { hop })));
            run(&world, SmallRng::seed_from_u64(0)).unwrap_or_else(|error| panic!("{error}, in {world:?}"));
        }
    }
}

fn verified(world: World) -> World {
    World { verified: true, ..world }
}

#[test]
fn a_token_that_is_being_picked_is_not_shown_as_the_next_route_s() {
    let world = calm(&[&[0, 8]], Span::new(0, 8), Lie::ForgesAndLeaves, 10);
    ends_well(World { sampling: Duration::from_millis(200), ..world });
}

#[test]
fn the_successor_of_a_hop_that_withholds_its_rows_is_not_blamed_for_that_wait() {
    ends_well(calm(&[&[0, 3, 4, 5, 6, 8]], Span::new(4, 5), Lie::Withholds(Readers::Peers), 5));
}

#[test]
fn a_first_hop_that_admits_to_one_more_token_each_time_is_left() {
    ends_well(calm(&[&[0, 4, 8]], Span::new(0, 4), Lie::Creeps, 0));
}

#[test]
fn a_verified_session_leaves_a_hop_that_withholds_its_rows_although_it_cannot_spare_their_reader() {
    ends_well(verified(calm(&[&[0, 4, 8], &[0, 4, 8]], Span::new(0, 4), Lie::Withholds(Readers::All), 5)));
}

#[test]
fn a_verified_session_shares_its_holders_out_anew_to_leave_a_peer_that_answers_only_pings() {
    run_seed(304_089).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn a_verified_session_that_lacks_a_second_chain_asks_after_the_suspects_of_all_blocks() {
    run_seed(314_650).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn a_verified_session_that_has_no_holders_for_a_third_chain_still_gets_rid_of_a_forger() {
    ends_well(verified(calm(&[&[0, 2, 5, 8], &[0, 5, 7, 8]], Span::new(7, 8), Lie::Forges(Readers::All), 0)));
}

#[test]
fn rows_that_an_honest_hop_has_been_given_far_ahead_do_not_hide_those_before_them() {
    let world = calm(&[&[0, 3, 8], &[0, 6, 8]], Span::new(0, 3), Lie::Plants(Readers::Peers, 4), 2);
    ends_well(verified(World { tokens: 50, ..world }));
}

fn withhold_outputs_on_jerky_links(seeds: std::ops::Range<u64>) {
    let mut world = calm(&[&[0, 2, 4, 5, 6, 7, 8]], Span::new(0, 8), Lie::Withholds(Readers::Client), 5);
    (world.latency, world.delays, world.prompt, world.tokens) = (Duration::from_millis(40), 0.03, 400, 60);
    (world.caller_chooses, world.patience) = (false, Duration::from_secs(10));
    seeds.into_par_iter().for_each(|seed| {
        run(&world, SmallRng::seed_from_u64(seed)).unwrap_or_else(|error| panic!("seed {seed}: {error}"))
    });
}

#[test]
fn a_last_hop_that_withholds_its_outputs_on_jerky_links_holds_no_token_up_for_ten_seconds() {
    withhold_outputs_on_jerky_links(0..100);
}

#[test]
fn nor_on_any_of_thousands_of_seeds() {
    withhold_outputs_on_jerky_links(100..10_000);
}

#[test]
fn a_peer_that_says_it_is_full_does_not_get_a_verified_request_refused() {
    let lie = Lie::Refuses(Refusal::Full(Span::new(0, 8)));
    ends_well(verified(calm(&[&[0, 2, 7, 8], &[0, 4, 8]], Span::new(4, 8), lie, 0)));
}

#[test]
fn nor_an_ordinary_one() {
    run_seed(103_399).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn one_peer_s_nan_is_not_put_down_to_the_model_while_the_other_holder_is_away() {
    run_seed(110_443).unwrap_or_else(|error| panic!("{error}"));
}

fn with_peers_parted(world: World) -> World {
    World {
        lies: Vec::new(),
        accidents: Vec::new(),
        loss: 0.0,
        has_second_turn: false,
        patience: Duration::from_secs(10),
        parts_peers: true,
        ..world
    }
}

#[test]
fn a_session_whose_peers_reach_only_its_client_goes_on_within_ten_seconds() {
    all_end_well(with_peers_parted);
}

#[test]
fn so_does_it_in_thousands_of_further_worlds() {
    (300..10_000_u64)
        .into_par_iter()
        .for_each(|seed| run_changed(seed, with_peers_parted).unwrap_or_else(|error| panic!("{error}")));
}

#[test]
fn a_prompt_does_not_keep_going_back_to_a_peer_that_names_other_tokens() {
    run_seed(519_463).unwrap_or_else(|error| panic!("{error}"));
}
