//! Sparse attention, as in DeepSeek-V3.2 and GLM-5.

use super::latent::SMALL;
use super::*;
use Format::*;

fn sparse(heads: usize, chosen: usize, pairing: Pairing, formats: &[Format]) -> Shape {
    let indexer = IndexerConfig { heads: 8, head_width: 16, pairing, chosen };
    let projection = Projection::Sparse(LatentConfig { query_rank: Some(32), ..SMALL }, indexer);
    shape(32, AttentionConfig::new(heads, projection), FeedForwardConfig::Dense(32), formats)
}

#[test]
pub fn rows_that_choose_are_exact_beside_rows_that_see_all() {
    converse(&sparse(3, 5, Pairing::Halves, &[Q8_0]));
}

#[test]
fn a_choice_of_more_than_a_page_is_exact_among_more_positions_than_threads() {
    let shape = sparse(1, 70, Pairing::Neighbours, &[Q8_0, F32]);
    let page_bytes = shape.config.layers[0].attention.cache_cost(32, HALVES).bytes(64, 64) as usize;
    assert_eq!(Geometry::of(&shape.config.layers[0].attention, HALVES).unwrap().page_bytes(), page_bytes);
    for pair in either_way(&shape).iter().map(Pair::new) {
        let [mut short, mut long] = [(); 2].map(|()| pair.session());
        for rows in [[2, 70], [1, 1], [3, 200]] {
            pair.pass(&mut [&mut short, &mut long], &rows);
        }
    }
}

#[test]
fn an_indexer_gives_the_known_answers_in_every_tiling() {
    for shape in either_way(&sparse(8, 2048, Pairing::Halves, &[Q8_0])) {
        Backend::start(gpu(), Plan::new(shape)).unwrap();
    }
}

#[test]
fn ties_go_to_the_earlier_position_and_no_indexer_hides_what_is_not_finite() {
    let shape = sparse(2, 3, Pairing::Halves, &[F32]);
    for (name, factor, first_spoilt) in [
        ("indexer.proj", 0.0, None),
        ("indexer.proj", f32::INFINITY, Some(0)),
        ("indexer.attn_q_b", 1e14, Some(0)),
        ("indexer.k_norm", 1e7, Some(0)),
    ] {
        let pair = Pair::of(&shape, &Changed(weights(&shape), name, times(factor)));
        assert_eq!(
            pair.pass_rows(&mut [&mut pair.session()], vec![question(9 * 32).collect()]),
            [first_spoilt],
            "{name}"
        );
    }
    // Only the scores overflow, and only rows that must choose have any.
    let large_queries = Changed(weights(&shape), "indexer.attn_q_b", times(1e9));
    let pair = Pair::of(&shape, &Changed(large_queries, "indexer.proj", times(1e35)));
    assert_eq!(pair.pass_rows(&mut [&mut pair.session()], vec![question(9 * 32).collect()]), [Some(3)]);
}
