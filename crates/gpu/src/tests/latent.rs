//! What DeepSeek, Kimi, GLM and MiniMax add: latent attention, partial RoPE, norms over all heads, sigmoid routers and shared experts.

use super::*;
use Format::*;

pub const SMALL: LatentConfig = LatentConfig {
    query_rank: None,
    latent_width: 32,
    plain_width: 32,
    rotary_width: 8,
    value_width: 32,
    joined: true,
};

fn latent(heads: usize, config: LatentConfig) -> AttentionConfig {
    AttentionConfig::new(heads, Projection::Latent(config))
}

/// As in DeepSeek-V3, whose router takes the best 8 of 256 experts, in 4 of 8 groups.
fn experts(experts: usize, chosen: usize, groups: usize, chosen_groups: usize) -> FeedForwardConfig {
    let top = RouterConfig::top(experts, chosen);
    let router =
        RouterConfig { scoring: Scoring::Sigmoid, corrected: true, groups, chosen_groups, scale: 2.5, ..top };
    FeedForwardConfig::Experts(ExpertsConfig {
        shared: Shared::Plain(64),
        ..ExpertsConfig::plain(router, 32)
    })
}

#[test]
fn deepseek_s_heads_give_the_known_answers_in_every_tiling() {
    let config = LatentConfig {
        query_rank: Some(1536),
        latent_width: 512,
        plain_width: 128,
        rotary_width: 64,
        value_width: 128,
        joined: false,
    };
    let mut shape = shape(512, latent(128, config), experts(256, 8, 8, 4), &[Q4_K]);
    shape.blocks[0].extend([("attn_k_b.weight".into(), Q5_0), ("ffn_gate_inp.weight".into(), F32)]);
    for shape in either_way(&shape) {
        Backend::start(gpu(), Plan::new(shape)).unwrap();
    }
}

#[test]
pub fn latent_attention_is_exact_however_its_matrices_are_stored() {
    let apart =
        LatentConfig { query_rank: Some(96), latent_width: 64, rotary_width: 16, joined: false, ..SMALL };
    converse(&shape(64, latent(3, SMALL), FeedForwardConfig::Dense(32), &[Q8_0, Q4_0]));
    converse(&shape(32, latent(5, apart), experts(8, 3, 4, 2), &[BF16, Q8_0, F32]));
}

#[test]
fn a_page_of_latents_is_no_larger_than_the_cpu_s() {
    let config = latent(16, LatentConfig { latent_width: 512, rotary_width: 64, ..SMALL });
    let on_gpu = |format| Geometry::of(&config, format).unwrap().page_bytes() as u64 / 64;
    let on_both = |format| [on_gpu(format), config.cache_cost(32, format).bytes(1, 1)];
    assert_eq!([HALVES, KvFormat::Integers].map(on_both), [[1152, 1152], [872, 1160]]);
}

#[test]
fn partial_rope_is_exact_after_either_kind_of_norm() {
    for (pairing, norms) in [(Pairing::Halves, HeadNorms::Joint), (Pairing::Neighbours, HeadNorms::Each)] {
        let attention = with(attention(6, 2, 32), |it| (it.biased, it.norms) = (true, norms));
        let mut shape = shape(32, attention, experts(5, 2, 1, 1), &[Q8_0]);
        shape.config.rope = Rope { unturned: 20, ..Rope::plain(1e4, 12, pairing) };
        converse(&shape);
    }
}

#[test]
fn a_sigmoid_router_is_exact_with_ties_and_with_scores_that_saturate() {
    for (router, factor) in
        [(experts(12, 5, 6, 3), 40.0), (experts(12, 5, 6, 3), 900.0), (experts(9, 2, 9, 4), 0.0)]
    {
        let mut shape = shape(32, attention(2, 1, 16), router, &[F32]);
        if let FeedForwardConfig::Experts(experts) = &mut shape.config.layers[0].feed_forward {
            experts.router.corrected = factor == 40.0;
        }
        Pair::of(&shape, &Changed(weights(&shape), "ffn_gate_inp", times(factor))).converse();
    }
}

#[test]
fn no_latent_or_correction_hides_what_is_not_finite() {
    let shape = shape(32, latent(2, SMALL), experts(8, 3, 4, 2), &[F32]);
    for (name, factor) in [
        ("attn_q", 1e14),
        ("attn_kv_a_mqa", 1e7),
        ("attn_kv_a_norm", 1e7),
        ("exp_probs_b.bias", f32::INFINITY),
        ("ffn_down_shexp", f32::NAN),
    ] {
        let pair = Pair::of(&shape, &Changed(weights(&shape), name, times(factor)));
        assert_eq!(
            pair.pass_rows(&mut [&mut pair.session()], vec![question(32).collect()]),
            [Some(0)],
            "{name}"
        );
    }
}
