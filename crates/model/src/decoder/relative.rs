//! Inkling 2's attention. It has no RoPE: each row's heads mix learnt profiles into a bias for each distance, and each has a sink of its
//! own. Keys and values pass short convolutions. Without a window, those vary with the row.

use super::affine::{Affine, Norm};
use super::convolution::{Convolution, Convolved};
use super::geometry::Geometry;
use super::trail::{Cuts, Trail};
use super::{
    AttentionConfig, GroupedConfig, HeadNorms, Source, Tensor, check_sizes, finite_or_nan, sigmoids,
};
use crate::finite::are_within;
use crate::{Lane, PAGE_POSITIONS};
use relay_kernels::{Attention, AttentionScratch, Kernels, LARGE_TASK, MOST_ATTENDED, share_out};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelativeConfig {
    pub kv_heads: usize,
    pub head_width: usize,
    /// How many profiles there are, and over how many distances. Beyond those the bias is zero.
    pub profiles: usize,
    pub distances: usize,
    /// How many positions each of the block's convolutions takes.
    pub taps: usize,
    /// A longer query or key is shortened to this, and a head's weights of the profiles to that.
    pub longest: f32,
    pub longest_weights: f32,
    /// Beyond so many positions, queries and those weights grow by `growth` times the logarithm of the excess ratio.
    pub grows_from: f32,
    pub growth: f32,
}

/// The matrices of a row's queries, weights of the profiles, sinks and gates.
const ASKING: [&str; 4] = ["attn_q", "attn_rel", "attn_sink_proj", "attn_gate"];
/// Of its keys and its values: the matrix, and that which varies their convolution.
const CACHED: [([&str; 2], Convolved); 2] =
    [(["attn_k", "attn_k_conv_proj"], Convolved::Keys), (["attn_v", "attn_v_conv_proj"], Convolved::Values)];

impl RelativeConfig {
    pub fn check(&self, heads: usize) -> Result<(), String> {
        /// Real models have 4 and 16. A convolution must not reach across a whole page.
        const MOST_TAPS: usize = 8;
        const MOST_PROFILES: usize = 256;
        if !(1..=MOST_TAPS).contains(&self.taps) || !(1..=MOST_PROFILES).contains(&self.profiles) {
            return Err(format!("it has {} taps and {} profiles of distance", self.taps, self.profiles));
        }
        self.grouped().check(heads).and(check_sizes(&[(
            "number of a row's biases",
            heads.saturating_mul(self.distances),
            1,
        )]))
    }

    fn grouped(&self) -> GroupedConfig {
        let Self { kv_heads, head_width, .. } = *self;
        GroupedConfig { kv_heads, head_width, biased: false, norms: HeadNorms::WithValues }
    }

    pub(super) fn geometry(&self, heads: usize) -> Geometry {
        self.grouped().geometry(heads)
    }

    /// The outputs of each of the [`ASKING`].
    fn asking(&self, heads: usize) -> [usize; 4] {
        [self.head_width, self.profiles, 1, self.head_width].map(|each| heads * each)
    }

    pub fn tensors(&self, attention: &AttentionConfig, width: usize) -> Vec<Tensor> {
        let (heads, channels, varies) =
            (attention.heads, self.kv_heads * self.head_width, attention.window.is_none());
        let matrix = |(stem, outputs): (&str, usize)| Tensor::matrix(stem, &[outputs, width]);
        let mut tensors = Vec::from_iter(ASKING.into_iter().zip(self.asking(heads)).map(matrix));
        for ([stem, varying], what) in CACHED {
            tensors.extend([matrix((stem, channels)), what.tensor(channels, self.taps, varies)]);
            tensors.extend(varies.then(|| matrix((varying, self.kv_heads * self.taps))));
        }
        tensors.extend([
            Tensor::array("attn_q_scale", &[heads, self.head_width]),
            Tensor::array("attn_rel_scale", &[heads, self.profiles]),
            Tensor::array("attn_rel_profiles", &[self.profiles, self.distances]),
        ]);
        tensors
    }

    /// The most bytes that the trails of all four convolutions of its block take: for each position, and once.
    pub fn trail_bytes(&self, width: usize) -> [usize; 2] {
        let (row, before) = (2 * (self.kv_heads * self.head_width + width) * size_of::<f32>(), self.taps - 1);
        [(before * row).div_ceil(PAGE_POSITIONS as usize), Trail::most_recent(before, Cuts::All) * row]
    }
}

#[derive(Debug)]
pub struct Relative {
    pub attention: AttentionConfig,
    config: RelativeConfig,
    width: usize,
    asking: Affine,
    cached: [(Affine, Convolution); 2],
    /// Of the queries, and of the profiles' weights.
    scales: [Vec<f32>; 2],
    /// `[profiles][distances]`
    profiles: Vec<f32>,
    value_norm: Norm,
    output: Affine,
}

impl Relative {
    pub fn load(
        config: RelativeConfig,
        attention: AttentionConfig,
        width: usize,
        epsilon: f32,
        source: &dyn Source,
    ) -> Relative {
        let varies = attention.window.is_none();
        Relative {
            attention,
            config,
            width,
            asking: Affine::load(source, &ASKING, width),
            cached: CACHED.map(|(stems, what)| {
                let matrix = Affine::load(source, &stems[..1 + usize::from(varies)], width);
                (matrix, Convolution::load(source, what, config.taps, varies))
            }),
            scales: ["attn_q_scale", "attn_rel_scale"].map(|stem| source.vector(stem)),
            profiles: source.vector("attn_rel_profiles"),
            value_norm: Norm::weightless(config.head_width, epsilon),
            output: Affine::load(source, &["attn_output"], attention.values_width()),
        }
    }

    /// From `inputs[one, or one each for queries, keys and values][rows][width]` to `[rows][width]`, at the start of `product`.
    /// Each row is appended to the cache of the lane that `row_lanes` names for it.
    pub fn apply<'a>(
        &self,
        kernels: Kernels,
        inputs: &[f32],
        lanes: &mut [Lane<'_>],
        row_lanes: &[usize],
        product: &'a mut Vec<f32>,
    ) -> &'a mut [f32] {
        let (RelativeConfig { kv_heads, head_width, .. }, heads) = (self.config, self.attention.heads);
        let inputs = Vec::from_iter(inputs.chunks_exact(row_lanes.len() * self.width).cycle().take(3));
        let positions = self.append(kernels, [inputs[1], inputs[2]], lanes, row_lanes);
        let asked = &*self.asking.apply(kernels, inputs[0], product);

        let (lanes, mut attended) = (&*lanes, vec![f32::NAN; row_lanes.len() * heads * head_width]);
        let mut tasks = Vec::from_iter(attended.chunks_exact_mut(heads / kv_heads * head_width).enumerate());
        // A thread's consecutive tasks then read the same keys and values.
        tasks.sort_by_key(|(task, _)| task % kv_heads);
        share_out(&mut tasks, LARGE_TASK, |_, tasks| {
            let mut scratch = AttentionScratch::default();
            for (task, outputs) in tasks {
                let (row, kv_head) = (*task / kv_heads, *task % kv_heads);
                let Some(position) = positions[row] else { continue };
                let asked = &asked[row * self.asking.outputs()..][..self.asking.outputs()];
                let Some([queries, biases, sinks, gates]) = self.ask(asked, kv_head, position) else {
                    continue;
                };
                let AttentionConfig { scale, window, .. } = self.attention;
                let cache = &lanes[row_lanes[row]].cache.kv_heads()[kv_head];
                let attention = Attention { position, scale, window, sinks: &sinks };
                kernels.attend_with_biases(cache, attention, &biases, &queries, &mut scratch, outputs);
                outputs.iter_mut().zip(sigmoids(kernels, &gates)).for_each(|(output, gate)| *output *= gate);
            }
        });
        self.output.apply(kernels, &attended, product)
    }

    /// Caches each row's keys and values. Gives its position, unless the cache could not hold them.
    fn append(
        &self,
        kernels: Kernels,
        inputs: [&[f32]; 2],
        lanes: &mut [Lane<'_>],
        row_lanes: &[usize],
    ) -> Vec<Option<usize>> {
        let RelativeConfig { kv_heads, head_width, longest, .. } = self.config;
        let [mut keys, values] = [0, 1].map(|kind| {
            let ((matrix, convolution), buffer, mut all) = (&self.cached[kind], &mut Vec::new(), Vec::new());
            let rows = matrix.apply(kernels, inputs[kind], buffer).chunks_exact_mut(matrix.outputs());
            for (row, &lane) in rows.zip(row_lanes) {
                let (row, more) = row.split_at_mut(kv_heads * head_width);
                convolution.apply(row, more, lanes[lane].cache.trail(convolution.trail));
                all.extend_from_slice(row);
            }
            all
        });
        keys.chunks_exact_mut(head_width).for_each(|key| shorten(key, longest, 1.0));
        let normed = &mut Vec::new();
        let values = self.value_norm.apply(kernels, &values, normed).chunks_exact(kv_heads * head_width);
        let push = |((keys, values), &lane): ((&[f32], &[f32]), &usize)| {
            let caches = lanes[lane].cache.kv_heads_mut();
            let (position, largest) = (caches[0].positions(), caches[0].precision().largest_cached());
            let pairs = keys.chunks_exact(head_width).zip(values.chunks_exact(head_width));
            caches.iter_mut().zip(pairs).for_each(|(cache, (key, value))| cache.push(key, value));
            (are_within(keys, largest) && are_within(values, largest)).then_some(position)
        };
        keys.chunks_exact(kv_heads * head_width).zip(values).zip(row_lanes).map(push).collect()
    }

    /// The queries, biases, sinks and gates of the heads that read one key-value head. `None` if the kernel would clamp one.
    fn ask(&self, mut asked: &[f32], kv_head: usize, position: usize) -> Option<[Vec<f32>; 4]> {
        let RelativeConfig { kv_heads, head_width, profiles, distances, .. } = self.config;
        let own = |all: &[f32]| all[all.len() / kv_heads * kv_head..][..all.len() / kv_heads].to_vec();
        let [mut queries, mut weights, sinks, gates] = (self.config.asking(self.attention.heads))
            .map(|length| own(asked.split_off(..length).expect("the matrices gave as many")));
        let RelativeConfig { longest, longest_weights, grows_from, growth, .. } = self.config;
        let gain = 1.0 + growth * libm::logf(((position + 1) as f32 / grows_from).max(1.0));
        let vectors = [(&mut queries, head_width, longest), (&mut weights, profiles, longest_weights)];
        for ((vectors, length, longest), scales) in vectors.into_iter().zip(&self.scales) {
            vectors.iter_mut().zip(own(scales)).for_each(|(number, scale)| *number *= scale);
            vectors.chunks_exact_mut(length).for_each(|vector| shorten(vector, longest, gain));
        }
        let mut biases = vec![0.0; sinks.len() * distances];
        for (biases, weights) in biases.chunks_exact_mut(distances).zip(weights.chunks_exact(profiles)) {
            for (profile, weight) in self.profiles.chunks_exact(distances).zip(weights) {
                let weight = weight / self.attention.scale;
                biases.iter_mut().zip(profile).for_each(|(bias, term)| *bias += weight * term);
            }
        }
        Some([queries, biases, sinks, gates]).filter(|all| all.iter().all(|it| are_within(it, MOST_ATTENDED)))
    }
}

/// Scales `vector` down to the length `longest` if it is longer, and then by `gain`.
fn shorten(vector: &mut [f32], longest: f32, gain: f32) {
    const EPSILON: f32 = 1e-6;
    let length = finite_or_nan(vector.iter().map(|number| number * number).sum()).sqrt() + EPSILON;
    let factor = gain * if length <= longest { 1.0 } else { longest / length };
    vector.iter_mut().for_each(|number| *number *= factor);
}
