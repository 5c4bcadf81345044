use std::time::Duration;

use crate::membership::testing::Swarm;
use crate::{Holding, Span, Strategy};

// Known issue: journal/bugs/placement-a-hole-stays-beside-a-pinned-peer.md
#[test]
#[should_panic(expected = "the hole has stayed")]
fn free_peers_close_a_hole_whose_spare_memory_is_beyond_a_pinned_peer() {
    for seed in 0..20 {
        let mut swarm = Swarm::new(16, seed);
        let holdings = [
            Holding::Pinned(Span::new(0, 8)),
            Holding::Any(8),
            Holding::Pinned(Span::new(8, 12)),
            Holding::Any(4),
        ];
        let [leaver, ..] = holdings.map(|holding| {
            let peer = swarm.add_peer(0, holding);
            swarm.run_for(15.0);
            peer
        });
        assert!(!swarm.holders().contains(&0));
        swarm.kill(leaver);
        swarm.run_for(120.0);
        assert!(!swarm.holders().contains(&0), "seed {seed}: the hole has stayed");
    }
}

/// Two free peers hold the front of the model, and the one that is returned alone holds its back.
fn without_gossip() -> (Swarm, usize) {
    let mut swarm = Swarm::following(Strategy { gossip: false, ..Strategy::default() }, 8, 1);
    swarm.dht_lag = Duration::ZERO;
    let sole = swarm.add_pinned(0, 4..8);
    let rivals = [(); 2].map(|()| swarm.add_pinned(0, 4..8));
    for _ in 0..2 {
        swarm.run_for(30.0);
        swarm.add_peer(0, Holding::Any(4));
    }
    swarm.run_for(30.0);
    rivals.into_iter().for_each(|rival| swarm.kill(rival));
    swarm.run_for(600.0);
    assert_eq!(swarm.holders(), [2, 2, 2, 2, 1, 1, 1, 1]);
    (swarm, sole)
}

// Known issue: journal/bugs/placement-without-gossip-a-crash-is-missed.md
#[test]
#[should_panic(expected = "the hole was open for")]
fn without_gossip_a_free_peer_closes_a_hole_within_a_minute() {
    let (mut swarm, sole) = without_gossip();
    swarm.kill(sole);
    let open_s = swarm.run_until(|swarm| !swarm.holders().contains(&0));
    assert!(open_s < 60.0, "the hole was open for {open_s} s");
}

// Known issue: journal/bugs/placement-without-gossip-a-block-keeps-one-holder.md
#[test]
#[should_panic(expected = "a block still has one holder")]
fn without_gossip_peers_with_memory_for_four_chains_soon_give_each_block_a_second_holder() {
    for seed in 0..10 {
        let mut swarm = Swarm::following(Strategy { gossip: false, ..Strategy::default() }, 96, seed);
        (0..48).for_each(|nth| _ = swarm.add_peer(0, Holding::Any(7 + nth % 4)));
        swarm.run_for(120.0);
        assert!(
            swarm.holders().iter().all(|&holders| holders > 1),
            "seed {seed}: a block still has one holder or none"
        );
    }
}
