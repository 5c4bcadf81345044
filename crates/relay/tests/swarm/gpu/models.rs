//! Three blocks of each family that a GPU computes, in the formats that its files come in.

use crate::tiny::{F16, F32, Format, Gguf, Q4_0, Q4_K, Q6_K, Q8_0, number, text};

const Q5_K: Format = Format { kind: 13, weights: 256, bytes: 176, exponents: &[(1, 0x08), (3, 0x18)] };
const Q5_0: Format = Format { kind: 6, weights: 32, bytes: 22, exponents: &[(1, 0x20)] };
const IQ4_NL: Format = Format { kind: 20, weights: 32, bytes: 18, exponents: &[(1, 0x14)] };
const BF16: Format = Format { kind: 30, weights: 1, bytes: 2, exponents: &[(1, 0x3d)] };
const MXFP4: Format = Format { kind: 39, weights: 32, bytes: 17, exponents: &[(0, 0x79)] };

const BLOCKS: u32 = 3;
const EXPERTS: u64 = 4;
const MATRICES: [(&str, u64); 7] = [
    ("attn_q", 256),
    ("attn_k", 128),
    ("attn_v", 128),
    ("attn_output", 256),
    ("ffn_gate", 256),
    ("ffn_up", 256),
    ("ffn_down", 256),
];

/// As llama.cpp's `_K_M` mixes do, it spends more bits on the values and on the last matrix.
const fn mix(most: Format, finer: Format) -> [Format; 7] {
    [most, most, finer, most, most, most, finer]
}

pub fn llama() -> Gguf {
    dense("llama", mix(Q4_K, Q6_K))
}

/// It attends in floats, and the others in integers.
pub fn llama_in_floats() -> Gguf {
    dense("llama", [F16; 7])
}

/// Its blocks have the format of its head, so that a driver has the least to compile.
pub fn llama_in_one_format() -> Gguf {
    dense("llama", [Q6_K; 7])
}

pub fn every_family() -> [(&'static str, Gguf); 9] {
    let mistral = set(dense("llama", mix(Q5_K, Q6_K)), "attention.sliding_window", number(24));
    let qwen3 = |architecture, formats| {
        with_vectors(dense(architecture, formats), &[("attn_q_norm", 64), ("attn_k_norm", 64)])
    };
    [
        ("llama", llama()),
        ("llama in the other formats", dense("llama", [Q4_0, Q5_0, IQ4_NL, F16, BF16, F32, Q4_0])),
        ("llama in floats", llama_in_floats()),
        ("mistral", mistral),
        ("qwen2", with_biases(dense("qwen2", [Q8_0; 7]), &["attn_q", "attn_k", "attn_v"])),
        ("qwen3", qwen3("qwen3", [Q6_K; 7])),
        ("qwen3-moe", with_experts(qwen3("qwen3moe", mix(Q4_K, Q6_K)), [Q4_K, Q4_K, Q6_K])),
        ("gpt-oss", gpt_oss()),
        ("deepseek", deepseek()),
    ]
}

fn gpt_oss() -> Gguf {
    let mut gguf = with_vectors(with_experts(dense("gpt-oss", [Q8_0; 7]), [MXFP4; 3]), &[("attn_sinks", 4)]);
    gguf = set(gguf, "attention.sliding_window", number(24));
    gguf = set(gguf, "rope.scaling.type", text("yarn"));
    gguf = set(gguf, "rope.scaling.factor", [6, 8f32.to_bits()].map(u32::to_le_bytes).concat());
    gguf = set(gguf, "rope.scaling.original_context_length", number(256));
    let attention = ["attn_q", "attn_k", "attn_v", "attn_output"];
    with_biases(
        with_biases(gguf, &attention),
        &["ffn_gate_inp", "ffn_gate_exps", "ffn_up_exps", "ffn_down_exps"],
    )
}

/// Its first block is dense. Its four heads have 32 dimensions that RoPE leaves alone and 16 that it turns.
fn deepseek() -> Gguf {
    let [dense, mut gguf] = [(); 2].map(|()| dense("deepseek2", mix(Q4_K, Q6_K)));
    gguf = with_experts(gguf, [Q4_K, Q4_K, Q6_K]);
    for block in 0..BLOCKS {
        for stem in ["attn_q", "attn_k", "attn_v"] {
            gguf.tensors.remove(&format!("blk.{block}.{stem}.weight"));
        }
        let mut add = |stem, format, shape: &[u64]| gguf.add(&format!("blk.{block}.{stem}"), format, shape);
        add("attn_q_a", Q4_K, &[256, 96]);
        add("attn_q_b", Q8_0, &[96, 4 * 48]);
        add("attn_kv_a_mqa", Q4_K, &[256, 64 + 16]);
        add("attn_k_b", Q5_0, &[32, 64, 4]);
        add("attn_v_b", Q8_0, &[64, 64, 4]);
        for stem in ["ffn_gate_shexp", "ffn_up_shexp", "ffn_down_shexp"] {
            add(stem, Q4_K, &[256, 256]);
        }
        add("exp_probs_b", F32, &[EXPERTS]);
        let corrections = gguf.tensors.remove(&format!("blk.{block}.exp_probs_b.weight")).unwrap();
        gguf.tensors.insert(format!("blk.{block}.exp_probs_b.bias"), corrections);
    }
    let is_first_network = |name: &String| name.starts_with("blk.0.ffn_") || name.starts_with("blk.0.exp_");
    gguf.tensors.retain(|name, _| !is_first_network(name));
    gguf.tensors.extend(dense.tensors.into_iter().filter(|(name, _)| is_first_network(name)));
    let settings = [
        ("attention.q_lora_rank", 96),
        ("attention.kv_lora_rank", 64),
        ("attention.key_length_mla", 48),
        ("attention.value_length_mla", 64),
        ("rope.dimension_count", 16),
        ("leading_dense_block_count", 1),
        ("expert_shared_count", 1),
        ("expert_gating_func", 2),
        ("expert_group_count", 2),
        ("expert_group_used_count", 1),
    ];
    let gguf = settings.into_iter().fold(gguf, |gguf, (setting, value)| set(gguf, setting, number(value)));
    with_vectors(gguf, &[("attn_q_a_norm", 96), ("attn_kv_a_norm", 64)])
}

fn dense(architecture: &str, formats: [Format; 7]) -> Gguf {
    let mut gguf = Gguf::tiny(BLOCKS);
    let renamed = |(key, value): (&'static str, _)| match key.strip_prefix("llama.") {
        Some(setting) => (&*format!("{architecture}.{setting}").leak(), value),
        None => (key, value),
    };
    gguf.metadata = gguf.metadata.into_iter().map(renamed).collect();
    gguf.metadata.insert("general.architecture", text(architecture));
    for block in 0..BLOCKS {
        for ((stem, outputs), format) in MATRICES.into_iter().zip(formats) {
            gguf.add(&format!("blk.{block}.{stem}"), format, &[256, outputs]);
        }
    }
    set(set(gguf, "feed_forward_length", number(256)), "attention.key_length", number(64))
}

fn set(mut gguf: Gguf, setting: &str, value: Vec<u8>) -> Gguf {
    let prefix = gguf.metadata.keys().find_map(|key| key.strip_suffix("block_count")).unwrap();
    gguf.metadata.insert(format!("{prefix}{setting}").leak(), value);
    gguf
}

fn with_vectors(mut gguf: Gguf, vectors: &[(&str, u64)]) -> Gguf {
    for block in 0..BLOCKS {
        vectors.iter().for_each(|&(stem, length)| gguf.add(&format!("blk.{block}.{stem}"), F32, &[length]));
    }
    gguf
}

fn with_biases(mut gguf: Gguf, stems: &[&str]) -> Gguf {
    for stem in (0..BLOCKS).flat_map(|block| stems.iter().map(move |stem| format!("blk.{block}.{stem}"))) {
        let outputs = gguf.tensors[&format!("{stem}.weight")].shape[1..].to_vec();
        gguf.add(&format!("{stem}.bias"), F32, &outputs);
        let bias = gguf.tensors.remove(&format!("{stem}.bias.weight")).unwrap();
        gguf.tensors.insert(format!("{stem}.bias"), bias);
    }
    gguf
}

fn with_experts(mut gguf: Gguf, formats: [Format; 3]) -> Gguf {
    for block in 0..BLOCKS {
        gguf.add(&format!("blk.{block}.ffn_gate_inp"), F32, &[256, EXPERTS]);
        for ((stem, outputs), format) in MATRICES[4..].iter().zip(formats) {
            gguf.tensors.remove(&format!("blk.{block}.{stem}.weight"));
            gguf.add(&format!("blk.{block}.{stem}_exps"), format, &[256, *outputs, EXPERTS]);
        }
    }
    let gguf = set(set(gguf, "expert_count", number(EXPERTS as u32)), "expert_used_count", number(2));
    set(gguf, "expert_feed_forward_length", number(256))
}
