use super::thin_tests::beside_a_pinned_peer;

// Known issue: journal/bugs/placement-a-hole-stays-beside-a-pinned-peer.md
#[test]
#[should_panic(expected = "the hole has stayed")]
fn free_peers_close_a_hole_whose_spare_memory_is_beyond_a_pinned_peer() {
    for seed in 0..20 {
        let (mut swarm, _) = beside_a_pinned_peer(seed);
        swarm.run_for(120.0);
        assert!(!swarm.holders().contains(&0), "seed {seed}: the hole has stayed");
    }
}
