//! Takes a world of ordinary speeds and sizes towards the extremes: 0.01 to 100 ms a block, prompts of up to 32,000
//! tokens, thin client links, 2 to 60 peers, and conversations.

use super::world::{longest_context, pick};
use crate::scenario::{ClientClass, PeerClass, Scenario, Turns};
use crate::score::idle_chain_ms;
use crate::world::draw::Draws;

const STEP_MS: [f64; 2] = [0.01, 100.0];
const LONGEST_PROMPT: f64 = 32_000.0;
const MOST_PEERS: u32 = 60;

/// A storm lasts about as long as it would for sessions of this length, or it would be over before their prefill.
const ORDINARY_SESSION_S: f64 = 15.0;

/// What a seed should cost, in the units of [`effort`]. A world that costs ten times as much is drawn a tenth as often,
/// so that every corner is reached and a million seeds stay affordable.
const BUDGET: f64 = 10_000.0;
/// A world that costs more than this is never drawn.
const DEAREST: f64 = 100.0 * BUDGET;

/// A world with the faults of `ordinary`, at the same points of its storm.
pub(super) fn stretch(ordinary: &Scenario, draws: &mut Draws) -> Scenario {
    loop {
        let mut world = ordinary.clone();
        draw_speeds(&mut world, draws);
        draw_load(&mut world, draws);
        draw_crowd(&mut world, draws);
        fit_times(&mut world);
        let effort = effort(&world);
        if effort <= DEAREST && draws.unit() * effort <= BUDGET {
            world.validate().expect("the fuzzer draws only possible worlds");
            return world;
        }
    }
}

fn draw_speeds(world: &mut Scenario, draws: &mut Draws) {
    let (scale, position_share) = (draws.log_uniform(STEP_MS), pick(draws, &[0.02, 0.05, 0.2]));
    let context_share = pick(draws, &[0.0, 0.0, 0.03, 0.3]);
    for class in &mut world.peers {
        class.step_ms = (class.step_ms * scale).clamp(STEP_MS[0], STEP_MS[1]);
        class.position_ms = class.step_ms * position_share;
        class.context_ms = class.position_ms * context_share;
    }
    if draws.unit() < 0.3 {
        let (up_mbit, down_mbit) = pick(draws, &[(0.5, 1.0), (1.0, 2.0), (2.0, 20.0)]);
        world.clients.push(ClientClass {
            class: "phone".into(),
            up_mbit,
            down_mbit,
            ..world.clients[0].clone()
        });
    }
}

fn draw_load(world: &mut Scenario, draws: &mut Draws) {
    let before = longest_context(&world.load);
    if draws.unit() < 0.5 {
        let prompts = &mut world.load.prompt_tokens;
        prompts.median = draws.log_uniform([100.0, LONGEST_PROMPT]);
        prompts.max = (3.0 * prompts.median).min(LONGEST_PROMPT) as u32;
    }
    if draws.unit() < 0.3 {
        world.load.turns = Some(Turns { count: [2, 4], think_s: [0.0, pick(draws, &[0.0, 1.0, 5.0])] });
    }
    // A cache holds as many of the longest sessions as it did.
    let after = longest_context(&world.load);
    for class in &mut world.peers {
        class.cache_positions = (class.cache_positions / before).min(1000) * after;
    }
}

fn draw_crowd(world: &mut Scenario, draws: &mut Draws) {
    let (blocks, count) = (world.model.blocks, peer_count(world));
    let wanted = match draws.whole([0, 4]) {
        0 => draws.whole([2, 3]),
        1 => draws.whole([20, MOST_PEERS]),
        _ => count.clamp(2, MOST_PEERS),
    };
    // The first class is kept for restoring coverage.
    let classes = &mut world.peers[1..];
    if wanted < count {
        classes.iter_mut().for_each(|class| class.count = 0);
        let least_span = blocks.div_ceil(wanted as u16);
        (classes[0].count, classes[0].pin, classes[0].span) = (wanted, None, Some([least_span, blocks]));
    }
    for nth in count..wanted {
        classes[nth as usize % classes.len()].count += 1;
    }
}

/// Lengthens the storm for slow sessions, shortens it for a swarm so fast that it would cost too much, and leaves a tail
/// in which the slowest sessions can finish.
fn fit_times(world: &mut Scenario) {
    let storm_s = world.warmup_s + world.measure_s;
    let affordable_s = BUDGET / load_effort_per_s(world);
    let session_s = session_s(world);
    let scale = (session_s / ORDINARY_SESSION_S).max(1.0).min(affordable_s.max(2.0 * session_s) / storm_s);
    (world.warmup_s, world.measure_s) = (world.warmup_s * scale, world.measure_s * scale);
    world.events.iter_mut().for_each(|event| event.at_s *= scale);
    if let Some(churn) = &mut world.churn {
        churn.median_uptime_s *= scale;
        churn.freeze.iter_mut().for_each(|freeze| freeze.every_s *= scale);
        churn.slow.iter_mut().for_each(|slow| slow.every_s *= scale);
    }
    world.tail_s += slowest_ending_s(world);
}

/// About how long a typical session takes alone.
fn session_s(world: &Scenario) -> f64 {
    let (prompt, [_, output]) = (world.load.prompt_tokens.median, world.load.output_tokens);
    let class = &world.peers[1];
    let span = class.pin.map_or_else(|| class.span.map_or(1, |[_, most]| most), |[start, end]| end - start);
    let compute_ms = f64::from(span) * (class.position_ms + prompt / 2000.0 * class.context_ms);
    let position_ms = compute_ms.max(world.activation_ms(class.up_mbit));
    (prompt * position_ms + f64::from(output) * idle_chain_ms(world) + 3.0 * world.network.rtt_ms[0][0]) / 1e3
}

/// More than any swarm that makes steady progress needs to finish its sessions: the longest ones, one after the other,
/// with every block on the slowest peer and across the longest link.
fn slowest_ending_s(world: &Scenario) -> f64 {
    const SURGE: f64 = 8.0;
    let (context, blocks) = (f64::from(longest_context(&world.load)), f64::from(world.model.blocks));
    let worst = |ms: &dyn Fn(&PeerClass) -> f64| world.peers.iter().map(ms).fold(0.0, f64::max);
    let position_ms = worst(&|class| {
        class.position_ms + context / 1000.0 * class.context_ms + world.activation_ms(class.up_mbit)
    });
    let downlink_ms =
        world.clients.iter().map(|class| world.activation_ms(class.down_mbit)).fold(0.0, f64::max);
    let step_ms = blocks * (worst(&|class| class.step_ms) + world.network.longest_round_trip_ms() / 2.0);
    let (sessions, output) =
        (f64::from(world.load.open_sessions) + SURGE, f64::from(world.load.output_tokens[1]));
    (sessions * (context * blocks * position_ms + output * downlink_ms) + 2.0 * output * step_ms) / 1e3
}

/// A guess at what a world costs to simulate, in units of about one message.
fn effort(world: &Scenario) -> f64 {
    /// What a peer's timers and gossip cost each second.
    const IDLE_PEER: f64 = 10.0;
    let busy_s = world.warmup_s + world.measure_s + 2.0 * session_s(world);
    let idle_s = world.network.dht_lag_s + busy_s;
    IDLE_PEER * f64::from(peer_count(world)) * idle_s + load_effort_per_s(world) * busy_s
}

fn load_effort_per_s(world: &Scenario) -> f64 {
    /// About how many messages a token takes, and how many positions of a prompt cost as much.
    const TOKEN: f64 = 8.0;
    const POSITIONS_A_TOKEN: f64 = 16.0;
    let load = &world.load;
    let tokens = f64::from(load.output_tokens[1]) + load.prompt_tokens.median / POSITIONS_A_TOKEN;
    f64::from(load.open_sessions) * TOKEN * (tokens + 4.0) / session_s(world)
}

fn peer_count(world: &Scenario) -> u32 {
    world.peers.iter().map(|class| class.count).sum()
}
