//! Worlds of a few friends with unequal machines: one or two large peers beside small ones, each cut in other places.

use relay_model::PAGE_POSITIONS;

use super::world::{longest_context, pick};
use crate::scenario::{PeerClass, Scenario};
use crate::world::draw::Draws;

/// Replaces the peers of a `world` by pinned ones of the same speeds. Most blocks get one to three holders.
pub(super) fn scatter(world: &mut Scenario, draws: &mut Draws) {
    let pins = draw_pins(world.model.blocks, draws);
    // The first class is kept for restoring coverage. Events name the others, so those stay.
    let kinds = world.peers.len() - 1;
    world.peers.iter_mut().for_each(|class| class.count = 0);
    for (nth, pin) in pins.into_iter().enumerate() {
        let pinned =
            PeerClass { count: 1, span: None, pin: Some(pin), ..world.peers[1 + nth % kinds].clone() };
        if nth < kinds {
            world.peers[1 + nth] = pinned;
        } else {
            world.peers.push(PeerClass { class: format!("friend{nth}"), ..pinned });
        }
    }
    // Only in a KV cache of a few sessions does the memory for rows run out.
    if draws.unit() < 0.5 {
        let cache = longest_context(&world.load) * draws.whole([1, 3]) + PAGE_POSITIONS;
        world.peers[1..].iter_mut().for_each(|class| class.cache_positions = cache);
        world.expect.capacity_stalls = true;
    }
    world.validate().expect("the fuzzer draws only possible worlds");
}

fn draw_pins(blocks: u16, draws: &mut Draws) -> Vec<[u16; 2]> {
    let mut pins = vec![[0, blocks]];
    for _ in 0..pick(draws, &[1, 1, 2]) {
        let (longest, absent) = (blocks.div_ceil(pick(draws, &[1, 2, 3, 6])), pick(draws, &[0.0, 0.0, 0.3]));
        let mut start = 0;
        while start < blocks {
            let end = blocks.min(start + draws.whole([longest.div_ceil(2).into(), longest.into()]) as u16);
            pins.extend((draws.unit() >= absent).then_some([start, end]));
            start = end;
        }
    }
    pins
}
