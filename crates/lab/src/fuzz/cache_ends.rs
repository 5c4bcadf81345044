//! Worlds whose answers run to the end of KV caches of two sizes, and what those answers are held to.

use relay_model::{Model, ModelSpec, PAGE_POSITIONS};
use relay_protocol::Request;

use super::world::{longest_context, pick};
use crate::history::{End, History, Ms, Session, Timeline};
use crate::scenario::{Action, PeerClass, Scenario};
use crate::world::draw::Draws;

/// The routes that one wait may have without a loss. A session with more replays over and over.
const MOST_ROUTES_IN_VAIN: usize = 8;
/// A client may not yet know of a holder that has served for less than this.
const NEWS_MS: Ms = 5_000;

/// Makes every answer longer than any cache. One session runs at a time, since several such answers would starve each other.
pub(super) fn shrink(world: &mut Scenario, draws: &mut Draws) {
    let prompt = longest_context(&world.load) - world.load.output_tokens[1];
    // An answer with no limit asks room for 1,024 more positions at first, so some caches end beyond that.
    let mut more = || pick(draws, &[0, 0, 0, 1024]) + draws.whole([1, 200]);
    let small = prompt + more();
    let large = small + more();
    world.peers.iter_mut().for_each(|class| class.cache_positions = large);
    // The first class is kept for restoring coverage.
    for index in 1..world.peers.len() {
        let class = &mut world.peers[index];
        let count = draws.whole([0, class.count]);
        class.count -= count;
        let name = format!("small{index}");
        let twin = PeerClass { class: name, count, cache_positions: small, ..class.clone() };
        world.peers.push(twin);
    }
    (world.load.open_sessions, world.load.output_tokens) = (1, [context() - prompt; 2]);
    world.events.retain(|event| !matches!(event.action, Action::Surge { .. }));
    // No token takes over 2 s.
    world.tail_s += 2.0 * f64::from(large);
    world.expect.capacity_stalls = true;
    world.validate().expect("the fuzzer draws only possible worlds");
}

/// Asks as a chat does. Half name no limit, and half one that is far too high.
pub(super) fn amend(request: &mut Request) {
    request.is_cut_to_fit = true;
    if request.sampling.seed.is_multiple_of(2) && request.max_tokens > context() / 2 {
        request.max_tokens = context() - request.prompt.len() as u32;
    }
}

fn context() -> u32 {
    Model::open(&ModelSpec::Hashed(1)).expect("the hashed model always opens").info().context
}

/// Judges the sessions of one history.
pub(super) struct Ends<'a> {
    scenario: &'a Scenario,
    timeline: Timeline<'a>,
}

impl<'a> Ends<'a> {
    pub fn new(scenario: &'a Scenario, history: &'a History) -> Ends<'a> {
        Ends { scenario, timeline: Timeline::new(history, scenario.model.blocks) }
    }

    /// An answer may end normally before its limit only once it has filled the chains that gave its first token.
    pub fn early_end(&self, session: &Session) -> Option<String> {
        let began = session.tokens.first()?.ms;
        let chains = [&session.routes, &session.witnesses].map(|all| all.iter().rfind(|it| it.ms <= began));
        let hops = chains.into_iter().flatten().flat_map(|route| &route.chain);
        let room = hops.map(|hop| self.room(session, &hop.peer)).min()?;
        let (id, got) = (&session.id, session.tokens.len());
        (session.end == End::Done && got < session.max_tokens as usize && length(session) <= room).then(
            || {
                format!(
                    "{id} was done after {got} tokens, though its first chains had room for {room} positions"
                )
            },
        )
    }

    /// Whether it was told that it is too large, while some block truly lacked the holders for its next token.
    pub fn has_outgrown(&self, session: &Session) -> bool {
        let holders = |block: u16| {
            let large = self.timeline.peers().filter(|peer| self.room(session, peer) >= length(session));
            let large =
                large.filter(|peer| !is_unverified(session, block) || has_served(session, peer, block));
            let states = large.flat_map(|peer| self.timeline.states(peer));
            let known = states
                .filter(|(_, held)| held.start + NEWS_MS <= session.ended_ms && session.ended_ms < held.end);
            known.filter(|(line, _)| line.served().contains(&block)).count()
        };
        let needed = |block| 1 + usize::from(self.scenario.expect.verified && !is_unverified(session, block));
        session.error.as_ref().is_some_and(|error| error.contains("positions of KV cache"))
            && (0..self.scenario.model.blocks).any(|block| holders(block) < needed(block))
    }

    pub fn endless_replay(&self, session: &Session) -> Option<String> {
        session.waits().find_map(|wait| {
            let routes = session.routes_in(wait.period()).count();
            let losses = self.timeline.losses(session, wait.period()).len();
            (routes > MOST_ROUTES_IN_VAIN * (1 + losses)).then(|| {
                format!("{} had {routes} routes while it waited for token {}", session.id, wait.index)
            })
        })
    }

    /// What a peer can surely give the session. It may be a sole holder that caches both chains, in whole pages.
    fn room(&self, session: &Session, peer: &str) -> u32 {
        let class = self.scenario.peer_class(&self.timeline.lines(peer)[0].class);
        let cache = class.map_or(0, |class| class.cache_positions);
        if session.unverified.is_empty() { cache } else { cache / 2 / PAGE_POSITIONS * PAGE_POSITIONS }
    }
}

/// The positions that its next token would have needed.
fn length(session: &Session) -> u32 {
    (session.prompt.len() + session.tokens.len()) as u32
}

fn is_unverified(session: &Session, block: u16) -> bool {
    session.unverified.iter().any(|&([start, end], _)| (start..end).contains(&block))
}

/// Whether its last route had `peer` for `block`. A session keeps to its sole holder, whoever has joined since.
fn has_served(session: &Session, peer: &str, block: u16) -> bool {
    let mut hops = session.routes.last().into_iter().flat_map(|route| &route.chain);
    hops.any(|hop| hop.peer == peer && (hop.start..hop.end).contains(&block))
}
