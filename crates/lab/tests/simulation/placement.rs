//! Peers that choose their own blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use relay_lab::history::{End, History};
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_protocol::Request;

use crate::story::Story;

const BLOCKS: usize = 96;

/// How many peers serve each block at the end.
fn holders(history: &History) -> [u32; BLOCKS] {
    let last: BTreeMap<_, _> = history.peers.iter().map(|line| (&line.peer, line.served())).collect();
    std::array::from_fn(|block| last.values().filter(|span| span.contains(&(block as u16))).count() as u32)
}

#[test]
fn peers_that_join_together_cover_every_block_evenly_though_the_dht_lags() {
    joiners_cover_evenly(&[12, 24, 60], 1..5);
}

pub fn joiners_cover_evenly(counts: &[u32], seeds: Range<u64>) {
    for (joiners, seed) in counts.iter().flat_map(|&joiners| seeds.clone().map(move |seed| (joiners, seed))) {
        let class =
            "{ class = 'free', count = 0, span = [8, 8], regions = [1], step_ms = 1, position_ms = 0.05,
            cache_positions = 4096, load_s = 0.2, up_mbit = 100, down_mbit = 100 }";
        let settings = [
            format!("seed={seed}"),
            format!("model.blocks={BLOCKS}"),
            format!("peers=[{}]", class.replace('\n', "")),
            format!(
                "events=[{{ at_s = 0, do = 'join', class = 'free', count = {joiners} }}, \
                 {{ at_s = 25, do = 'surge', sessions = 1, for_s = 0 }}]"
            ),
            "load.output_tokens=[2, 2]".into(),
        ];
        let (history, violations) = Story::with(&[], &settings.each_ref().map(String::as_str)).judge();
        assert_eq!(violations, []);
        let (holders, even) = (holders(&history), joiners * 8 / BLOCKS as u32);
        let is_fair = |&count: &u32| count > 0 && count.abs_diff(even) <= 1;
        assert!(holders.iter().all(is_fair), "{joiners} peers, seed {seed}: {holders:?}");
    }
}

#[test]
fn sixty_peers_that_join_together_are_even_on_every_seed() {
    (5..500).into_par_iter().for_each(|seed| joiners_cover_evenly(&[60], seed..seed + 1));
}

/// `relay plan` promises these peers a standby for each block.
#[test]
fn friends_with_room_for_two_chains_hold_every_block_twice() {
    for (friends, span) in [(6, 33), (4, 50), (4, 60)] {
        for seed in 1..=100 {
            let class = format!(
                "{{ class = 'free', count = 0, span = [{span}, {span}], regions = [1], step_ms = 1, \
                 position_ms = 0.05, cache_positions = 4096, load_s = 0.2, up_mbit = 100, down_mbit = 100 }}"
            );
            let join = |nth| format!("{{ at_s = {}, do = 'join', class = 'free', count = 1 }}, ", 10 * nth);
            let joins: String = (0..friends).map(join).collect();
            let settings = [
                format!("seed={seed}"),
                format!("model.blocks={BLOCKS}"),
                format!("peers=[{class}]"),
                format!("events=[{joins}{{ at_s = 200, do = 'surge', sessions = 1, for_s = 0 }}]"),
                "load.output_tokens=[2, 2]".into(),
            ];
            let (history, violations) = Story::with(&[], &settings.each_ref().map(String::as_str)).judge();
            assert_eq!(violations, []);
            let is_missed = holders(&history).contains(&1);
            assert!(!is_missed, "a block has no standby: {friends} spans of {span}, seed {seed}");
        }
    }
}

/// `relay plan` promises the same here: 60 and 36 blocks make one chain, and 50 and 46 another.
#[test]
fn unequal_friends_with_room_for_two_chains_hold_every_block_twice() {
    let class = |span| {
        format!(
            "{{ class = 'of{span}', count = 0, span = [{span}, {span}], regions = [1], step_ms = 1, \
             position_ms = 0.05, cache_positions = 4096, load_s = 0.2, up_mbit = 100, down_mbit = 100 }}, "
        )
    };
    let join =
        |(nth, span)| format!("{{ at_s = {}, do = 'join', class = 'of{span}', count = 1 }}, ", 10 * nth);
    let orders = [[60, 36, 50, 46], [60, 50, 36, 46], [36, 46, 50, 60], [46, 60, 36, 50]];
    let is_missed = |&(spans, seed): &([u16; 4], u64)| {
        let joins: String = spans.into_iter().enumerate().map(join).collect();
        let settings = [
            format!("seed={seed}"),
            format!("model.blocks={BLOCKS}"),
            format!("peers=[{}]", spans.map(class).concat()),
            format!("events=[{joins}{{ at_s = 200, do = 'surge', sessions = 1, for_s = 0 }}]"),
            "load.output_tokens=[2, 2]".into(),
        ];
        let (history, violations) = Story::with(&[], &settings.each_ref().map(String::as_str)).judge();
        assert_eq!(violations, []);
        holders(&history).contains(&1)
    };
    let worlds = orders.into_iter().flat_map(|spans| (1..=10).map(move |seed| (spans, seed)));
    let missed: Vec<_> = worlds.filter(is_missed).collect();
    assert!(missed.is_empty(), "a block has no standby in {} of 40 worlds: {missed:?}", missed.len());
}

struct ByDefault;

impl Tap for ByDefault {
    fn request(&mut self, request: &mut Request) {
        request.trusts_sole_holders = true;
    }
}

/// A large peer that is free to move serves 0..4 for an answer, which a small holder of those blocks cannot cache to its end.
/// Then the only holder of 4..8 suffers the `fault`, and the large peer must close that hole.
fn after_a_move_into_a_hole(is_public: bool, fault: Fault) -> Story {
    let class = |name: &str, holds: &str, count: u32, cache: u32| {
        format!(
            "{{ class = '{name}', {holds}, count = {count}, cache_positions = {cache}, regions = [1], \
             step_ms = 1, position_ms = 0.05, load_s = 0.2, up_mbit = 100, down_mbit = 100 }}, "
        )
    };
    let classes = [
        class("back", "pin = [4, 8]", 1, 16384),
        class("large", "span = [4, 4]", 0, 16384),
        class("small", "pin = [0, 4]", 0, 1024),
    ];
    let settings = [
        &format!("peers=[{}]", classes.concat()),
        &format!("expect={{ verified = {is_public}, capacity_stalls = true }}"),
        "events=[{ at_s = 0, do = 'join', class = 'large', count = 1 }, \
         { at_s = 15, do = 'surge', sessions = 1, for_s = 0 }, \
         { at_s = 16, do = 'join', class = 'small', count = 1 }]",
        "load.output_tokens=[1500, 1500]",
    ];
    let mut story = Story::unstarted(Default::default(), &[], &settings).tapped(ByDefault).started();
    story.run_until_delivered(500);
    story.strike_server_of(4, fault);
    story.run_until_no_holder();
    story.expect_token_within(25.0);
    story
}

#[test]
fn an_answer_that_a_move_has_left_to_a_small_holder_waits_for_the_large_one_to_move_back() {
    for is_public in [false, true] {
        after_a_move_into_a_hole(is_public, Fault::Freeze { for_s: 90.0 }).ends_well();
    }
}

#[test]
fn it_ends_with_an_error_if_the_large_one_stays_needed_where_it_is() {
    let mut story = after_a_move_into_a_hole(false, Fault::Crash);
    story.simulation.run_for(265.0);
    assert_eq!((story.session().end, story.session().tokens.len()), (End::Failed, 1024 - 31));
}
