use crate::membership::testing::Swarm;
use crate::{Holding, Span};

// Known issue: journal/bugs/placement-a-hole-stays-beside-a-pinned-peer.md
#[test]
#[should_panic(expected = "the hole has stayed")]
fn free_peers_close_a_hole_that_no_order_of_safe_moves_closes() {
    let mut swarm = Swarm::new(16, 1);
    let leaver = swarm.add_pinned(0, 0..4);
    swarm.add_pinned(0, 8..12);
    let stand_in = swarm.add_pinned(0, 8..16);
    swarm.run_for(15.0);
    let small = swarm.add_peer(0, Holding::Any(4));
    swarm.run_until(|swarm| swarm.served(small) == Span::new(4, 8));
    swarm.kill(stand_in);
    swarm.run_for(15.0);
    let large = swarm.add_peer(0, Holding::Any(8));
    swarm.run_until(|swarm| swarm.served(large) == Span::new(8, 16));
    swarm.kill(leaver);
    swarm.run_for(120.0);
    assert!(!swarm.holders().contains(&0), "the hole has stayed");
}
