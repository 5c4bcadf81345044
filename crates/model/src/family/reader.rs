//! Finds a setting in either kind of file, and remembers that it was read.

use super::{Dialect, defaults, unread};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

/// Each setting's name in `config.json`, and in a GGUF file after the architecture. Ours for those among RoPE's
/// parameters begin with `rope.`. A name that is not listed is the same in both.
const GGUF_NAMES: &[(&str, &str)] = &[
    ("num_hidden_layers", "block_count"),
    ("num_nextn_predict_layers", "nextn_predict_layers"),
    ("max_position_embeddings", "context_length"),
    ("hidden_size", "embedding_length"),
    ("intermediate_size", "feed_forward_length"),
    ("rms_norm_eps", "attention.layer_norm_rms_epsilon"),
    ("num_attention_heads", "attention.head_count"),
    ("num_key_value_heads", "attention.head_count_kv"),
    ("head_dim", "attention.key_length"),
    ("sliding_window", "attention.sliding_window"),
    ("sliding_window_pattern", "attention.sliding_window_pattern"),
    ("rope_local_base_freq", "rope.freq_base_swa"),
    ("hidden_size_per_layer_input", "embedding_length_per_layer_input"),
    ("num_kv_shared_layers", "attention.shared_kv_layers"),
    ("output_multiplier", "logit_scale"),
    ("q_lora_rank", "attention.q_lora_rank"),
    ("kv_lora_rank", "attention.kv_lora_rank"),
    ("qk_rope_head_dim", "rope.dimension_count"),
    ("index_n_heads", "attention.indexer.head_count"),
    ("index_head_dim", "attention.indexer.key_length"),
    ("index_topk", "attention.indexer.top_k"),
    ("index_topk_blocks", "attention.indexer.top_k"),
    ("index_block_size", "attention.indexer.block_size"),
    ("index_local_blocks", "attention.indexer.local_blocks"),
    ("indexer_types", "attention.indexer.types"),
    ("indexer_n_heads", "attention.indexer.head_count"),
    ("indexer_head_dim", "attention.indexer.key_length"),
    ("indexer_budget", "attention.indexer.top_k"),
    ("compress_ratios", "attention.compress_ratios"),
    ("compress_rope_theta", "attention.compress_rope_freq_base"),
    ("o_groups", "attention.output_group_count"),
    ("o_lora_rank", "attention.output_lora_rank"),
    ("num_hash_layers", "hash_layer_count"),
    ("hc_count", "hyper_connection.count"),
    ("hc_mult", "hyper_connection.count"),
    ("hc_lowrank", "hyper_connection.low_rank"),
    ("hc_sinkhorn_iters", "hyper_connection.sinkhorn_iterations"),
    ("hc_eps", "hyper_connection.epsilon"),
    ("ngram_size", "ple.ngram_size"),
    ("heads_per_ngram", "ple.heads_per_ngram"),
    ("ple_conv_kernel_size", "ple.conv_kernel"),
    ("linear_num_key_heads", "ssm.group_count"),
    ("linear_num_value_heads", "ssm.time_step_rank"),
    ("linear_key_head_dim", "ssm.state_size"),
    ("linear_conv_kernel_dim", "ssm.conv_kernel"),
    ("shared_expert_intermediate_size", "expert_shared_feed_forward_length"),
    ("num_local_experts", "expert_count"),
    ("num_experts_per_tok", "expert_used_count"),
    ("moe_intermediate_size", "expert_feed_forward_length"),
    ("first_k_dense_replace", "leading_dense_block_count"),
    ("n_shared_experts", "expert_shared_count"),
    ("n_group", "expert_group_count"),
    ("topk_group", "expert_group_used_count"),
    ("norm_topk_prob", "expert_weights_norm"),
    ("routed_scaling_factor", "expert_weights_scale"),
    ("rope.rope_theta", "rope.freq_base"),
    ("rope.rope_type", "rope.scaling.type"),
    ("rope.factor", "rope.scaling.factor"),
    ("rope.factor", "rope.scale_linear"),
    ("rope.original_max_position_embeddings", "rope.scaling.original_context_length"),
    ("rope.beta_fast", "rope.scaling.yarn_beta_fast"),
    ("rope.beta_slow", "rope.scaling.yarn_beta_slow"),
    ("rope.mrope_section", "rope.dimension_sections"),
    ("rope.truncate", "rope.scaling.yarn_truncate"),
];

/// The objects of a `config.json` that hold RoPE's parameters, before and since version 5 of transformers.
const ROPE_OBJECTS: [&str; 2] = ["rope_scaling", "rope_parameters"];
/// Those parameters that may also stand beside the objects.
const LOOSE_ROPE_FIELDS: [&str; 3] =
    ["rope_theta", "partial_rotary_factor", "original_max_position_embeddings"];

/// The object in which MiniMax has its indexer's settings, and for each of transformers' names its field there.
const INDEXER_OBJECT: &str = "sparse_attention_config";
const INDEXER_FIELDS: [(&str, &str); 5] = [
    ("index_n_heads", "sparse_num_index_heads"),
    ("index_head_dim", "sparse_index_dim"),
    ("index_block_size", "sparse_block_size"),
    ("index_topk_blocks", "sparse_topk_blocks"),
    ("index_local_blocks", "sparse_local_block"),
];

pub struct Reader<'a> {
    dialect: Dialect,
    architecture: &'a str,
    /// Whether a setting that nothing knows can be taken for its publisher's note.
    may_have_notes: bool,
    /// By the file's own keys. A field of one of the objects above is `OBJECT.FIELD`.
    values: BTreeMap<String, &'a Value>,
    read: RefCell<BTreeSet<String>>,
    /// The first setting that was read and made no sense.
    problem: OnceCell<String>,
}

impl<'a> Reader<'a> {
    /// Of a `config.json`, or a GGUF file's metadata.
    pub fn new(dialect: Dialect, json: &'a Value) -> Reader<'a> {
        let mut values = BTreeMap::new();
        for (key, value) in json.as_object().into_iter().flatten() {
            match value.as_object().filter(|_| ROPE_OBJECTS.contains(&key.as_str()) || key == INDEXER_OBJECT)
            {
                Some(fields) => {
                    values.extend(fields.iter().map(|(field, value)| (format!("{key}.{field}"), value)))
                }
                None => values.extend([(key.clone(), value)]),
            }
        }
        let key = if dialect == Dialect::Gguf { "general.architecture" } else { "model_type" };
        let architecture = json[key].as_str().unwrap_or_default();
        let may_have_notes = unread::is_for_known_code(json);
        Reader {
            dialect,
            architecture,
            may_have_notes,
            values,
            read: RefCell::default(),
            problem: OnceCell::new(),
        }
    }

    /// Adds a setting that the checkpoint has elsewhere.
    pub fn add(&mut self, key: &str, value: &'a Value) {
        self.values.insert(key.into(), value);
    }

    /// `None` if the setting is null, or absent and without a default. A value of another type, or two that differ, is
    /// a [`problem`](Self::problem).
    pub fn get<T: DeserializeOwned + PartialEq>(&self, name: &str) -> Option<T> {
        let found = Vec::from_iter(self.keys(name).iter().filter_map(|key| self.values.get_key_value(key)));
        if found.is_empty() && self.dialect == Dialect::HuggingFace {
            return T::deserialize(&defaults::of(self.architecture)[name]).ok();
        }
        let mut first: Option<(&str, T)> = None;
        for (key, &value) in found.into_iter().filter(|(_, value)| !value.is_null()) {
            self.read.borrow_mut().insert(key.clone());
            // As an `f32` it would be infinite.
            let is_huge = value.as_f64().is_some_and(|number| number.abs() > f32::MAX.into());
            match (T::deserialize(value).ok().filter(|_| !is_huge), &first) {
                (None, _) => drop(self.problem.set(unread::unsupported(key, value))),
                (Some(value), None) => first = Some((key, value)),
                (Some(value), Some((other, earlier))) if value != *earlier => {
                    drop(self.problem.set(format!("its settings `{other}` and `{key}` differ; remove one")));
                }
                (Some(_), Some(_)) => {}
            }
        }
        first.map(|(_, value)| value)
    }

    pub fn problem(&self) -> Option<String> {
        self.problem.get().cloned()
    }

    /// Refuses a setting that nothing has read, unless it is known to change nothing.
    pub fn check_unread(&self) -> Result<(), String> {
        let read = self.read.borrow();
        let mut rest = self.values.iter().filter(|(key, value)| !read.contains(*key) && !value.is_null());
        rest.try_for_each(|(key, value)| {
            let inner = match (key.split_once('.'), self.dialect) {
                (Some((head, rest)), Dialect::Gguf) if head == self.architecture => Some(rest.to_owned()),
                (Some((head, rest)), Dialect::HuggingFace) if ROPE_OBJECTS.contains(&head) => {
                    Some(format!("rope.{rest}"))
                }
                _ => None,
            };
            unread::check(self.dialect, key, inner.as_deref(), value, self.may_have_notes)
        })
    }

    /// The setting's key in the file, or else the one that it would have.
    pub fn key(&self, name: &str) -> String {
        let mut keys = self.keys(name);
        keys.swap_remove(keys.iter().position(|key| self.values.contains_key(key)).unwrap_or(0))
    }

    /// The refusal of the value that a setting has.
    pub fn unsupported(&self, name: &str) -> String {
        let key = self.key(name);
        unread::unsupported(&key, self.values.get(&key).unwrap_or(&&Value::Null))
    }

    /// Each key under which the file may have a setting. There is at least one.
    fn keys(&self, name: &str) -> Vec<String> {
        match (self.dialect, name.strip_prefix("rope.")) {
            (Dialect::Gguf, _) => {
                let renamed =
                    Vec::from_iter(GGUF_NAMES.iter().filter(|(ours, _)| *ours == name).map(|it| it.1));
                let names = if renamed.is_empty() { vec![name] } else { renamed };
                names.iter().map(|name| format!("{}.{name}", self.architecture)).collect()
            }
            (Dialect::HuggingFace, Some(field)) => {
                let fields = [Some(field), (field == "rope_type").then_some("type")].into_iter().flatten();
                let nested = fields.flat_map(|field| ROPE_OBJECTS.map(|object| format!("{object}.{field}")));
                nested.chain(LOOSE_ROPE_FIELDS.contains(&field).then(|| field.into())).collect()
            }
            (Dialect::HuggingFace, None) => {
                let nested = INDEXER_FIELDS.iter().filter(|(ours, _)| *ours == name);
                [name.into()]
                    .into_iter()
                    .chain(nested.map(|(_, field)| format!("{INDEXER_OBJECT}.{field}")))
                    .collect()
            }
        }
    }
}
