//! Multi-head latent attention (MLA), as in DeepSeek-V3.
//!
//! Every head's key and value are linear in one short *latent* vector. Rather than expand and cache them, we move
//! the queries into the latent's space, attend to the latents themselves, and expand only the result. The KV cache
//! then has one head, which holds 576 numbers a position in DeepSeek-V3 instead of 40,960. Prefill takes the same
//! way, although expanding would be cheaper there, because the two ways round differently.

use super::affine::{Affine, Norm};
use super::geometry::Geometry;
use super::{Source, Table, Tensor, check_sizes, first};
use rayon::prelude::*;
use relay_kernels::{Kernels, LARGE_TASK, Linear, Rows, share_out};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatentConfig {
    /// The width of a bottleneck on the way to the queries, if there is one.
    pub query_rank: Option<usize>,
    pub latent_width: usize,
    /// A query or key head is so many dimensions that RoPE leaves alone, and then so many that it turns.
    pub plain_width: usize,
    pub rotary_width: usize,
    pub value_width: usize,
    /// Whether the matrices that expand the latent to keys and to values are stored as one tensor.
    pub joined: bool,
}

impl LatentConfig {
    /// Of its two norms. DeepSeek's own code and transformers use this, whatever the model's other norms have.
    pub const EPSILON: f32 = 1e-6;

    pub fn check(&self, heads: usize) -> Result<(), String> {
        let head_width = self.plain_width.saturating_add(self.rotary_width).max(self.latent_width);
        check_sizes(&[
            ("query rank", self.query_rank.unwrap_or(32), 32),
            ("key-value rank", self.latent_width, 32),
            ("head width without RoPE", self.plain_width, 32),
            ("head width with RoPE", self.rotary_width, 8),
            ("width of all query heads", heads.saturating_mul(head_width), 1),
            ("width of all value heads", heads.saturating_mul(self.value_width), 32),
        ])
    }

    /// A cached key is the latent and the rotary part that all heads share. Its value is the latent again.
    pub(super) fn geometry(&self, heads: usize) -> Geometry {
        let (key_width, value_width) = (self.latent_width + self.rotary_width, self.latent_width);
        let (values_at, row_width) = (heads * key_width, (heads + 1) * key_width);
        Geometry { heads, kv_heads: 1, key_width, value_width, values_at, row_width }
    }

    pub fn tensors(&self, heads: usize, width: usize) -> Vec<Tensor> {
        let Self { latent_width, plain_width, rotary_width, value_width, .. } = *self;
        let query_width = heads * (plain_width + rotary_width);
        let mut tensors = match self.query_rank {
            None => vec![Tensor::matrix("attn_q", &[query_width, width])],
            Some(rank) => vec![
                Tensor::matrix("attn_q_a", &[rank, width]),
                Tensor::vector("attn_q_a_norm", rank),
                Tensor::matrix("attn_q_b", &[query_width, rank]),
            ],
        };
        tensors.push(Tensor::matrix("attn_kv_a_mqa", &[latent_width + rotary_width, width]));
        tensors.push(Tensor::vector("attn_kv_a_norm", latent_width));
        if self.joined {
            tensors.push(Tensor::matrix("attn_kv_b", &[heads * (plain_width + value_width), latent_width]));
        } else {
            tensors.push(Tensor::matrix("attn_k_b", &[heads, latent_width, plain_width]));
            tensors.push(Tensor::matrix("attn_v_b", &[heads, value_width, latent_width]));
        }
        tensors
    }

    /// For each head: from its query's plain part into the latent's space, and from a latent to its value.
    pub fn head_matrices(&self, heads: usize, source: &dyn Source) -> Vec<(Table, Table)> {
        let Self { latent_width, plain_width, value_width, .. } = *self;
        let part = |table: &Table, start: usize, count: usize| Table {
            bytes: table.rows(start..start + count).rows.concat(),
            ..*table
        };
        if self.joined {
            let both = source.table("attn_kv_b");
            let split = |head: usize| {
                let start = head * (plain_width + value_width);
                let keys = transposed(both.rows(start..start + plain_width), latent_width);
                (keys, part(&both, start + plain_width, value_width))
            };
            (0..heads).into_par_iter().map(split).collect()
        } else {
            let [keys, values] = ["attn_k_b", "attn_v_b"].map(|stem| source.table(stem));
            let one = |head| {
                (
                    part(&keys, head * latent_width, latent_width),
                    part(&values, head * value_width, value_width),
                )
            };
            (0..heads).map(one).collect()
        }
    }
}

#[derive(Debug)]
pub struct Latent {
    config: LatentConfig,
    bottleneck: Option<(Affine, Norm)>,
    query: Affine,
    /// To the latent, and the rotary part of the key.
    compress: Affine,
    latent_norm: Norm,
    /// For each head: from its query's plain part into the latent's space.
    absorb: Vec<Linear>,
    /// For each head: from a latent to its value.
    expand: Vec<Linear>,
}

impl Latent {
    pub fn load(config: &LatentConfig, heads: usize, width: usize, source: &dyn Source) -> Latent {
        const EPSILON: f32 = LatentConfig::EPSILON;
        let pack = |matrix: &Table| source.pack(&[matrix.all_rows()], matrix.inputs);
        let (absorb, expand) = config
            .head_matrices(heads, source)
            .par_iter()
            .map(|(keys, values)| (pack(keys), pack(values)))
            .unzip();
        let bottleneck =
            || (Affine::load(source, &["attn_q_a"], width), Norm::load(source, "attn_q_a_norm", EPSILON));
        Latent {
            config: *config,
            bottleneck: config.query_rank.map(|_| bottleneck()),
            query: match config.query_rank {
                Some(rank) => Affine::load(source, &["attn_q_b"], rank),
                None => Affine::load(source, &["attn_q"], width),
            },
            compress: Affine::load(source, &["attn_kv_a_mqa"], width),
            latent_norm: Norm::load(source, "attn_kv_a_norm", EPSILON),
            absorb,
            expand,
        }
    }

    /// What the queries of `rows` are made from: their way through the bottleneck, if there is one.
    pub fn narrow<'a>(&self, kernels: Kernels, rows: &'a [f32], buffer: &'a mut Vec<f32>) -> &'a [f32] {
        match &self.bottleneck {
            Some((narrowing, norm)) => {
                norm.apply(kernels, narrowing.apply(kernels, rows, &mut Vec::new()), buffer)
            }
            None => rows,
        }
    }

    /// From `[rows][width]`, and the same [`narrow`](Self::narrow)ed, to `[rows][each query head, the key][latent, rotary part]`,
    /// at the start of `buffer`.
    pub fn project<'a>(
        &self,
        kernels: Kernels,
        rows: &[f32],
        narrowed: &[f32],
        buffer: &'a mut Vec<f32>,
    ) -> &'a mut [f32] {
        let LatentConfig { latent_width, plain_width, rotary_width, .. } = self.config;
        let (heads, key_width) = (self.absorb.len(), latent_width + rotary_width);
        let [normed, queries, keys] = &mut <[Vec<f32>; 3]>::default();
        let queries: Vec<&[f32]> =
            self.query.apply(kernels, narrowed, queries).chunks_exact(plain_width + rotary_width).collect();
        let plain_parts: Vec<&[f32]> = queries.iter().map(|query| &query[..plain_width]).collect();
        let absorbed = by_heads(kernels, &self.absorb, &plain_parts);
        let keys = self.compress.apply(kernels, rows, keys);

        let projected = first(buffer, (heads + 1) * keys.len());
        let mut slots = projected.chunks_exact_mut(key_width);
        let mut write = |latent: &[f32], rotary: &[f32]| {
            let slot = slots.next().expect("there is a slot for each query and key");
            slot[..latent_width].copy_from_slice(latent);
            slot[latent_width..].copy_from_slice(rotary);
        };
        for (row, key) in keys.chunks_exact(key_width).enumerate() {
            for (absorbed, query) in absorbed.iter().zip(&queries[row * heads..]) {
                write(&absorbed[row * latent_width..][..latent_width], &query[plain_width..]);
            }
            write(self.latent_norm.apply(kernels, &key[..latent_width], normed), &key[latent_width..]);
        }
        projected
    }

    /// From `[rows][heads][latent]`, as attention gives it, to `[rows][heads][value]`.
    pub fn values(&self, kernels: Kernels, attended: &[f32]) -> Vec<f32> {
        each_by_its_own(kernels, &self.expand, attended, self.config.latent_width)
    }
}

/// Multiplies each of `inputs[rows][matrices][width]` by its matrix, giving `[rows][matrices][outputs]`.
pub fn each_by_its_own(kernels: Kernels, matrices: &[Linear], inputs: &[f32], width: usize) -> Vec<f32> {
    let (inputs, outputs) = (Vec::from_iter(inputs.chunks_exact(width)), matrices[0].outputs());
    let products = by_heads(kernels, matrices, &inputs);
    let rows = 0..inputs.len() / matrices.len();
    Vec::from_iter(rows.flat_map(|row| products.iter().map(move |it| &it[row * outputs..][..outputs])))
        .concat()
}

/// Multiplies each of `inputs[rows][heads]` by its head's matrix, giving `[heads][rows][outputs]`.
fn by_heads(kernels: Kernels, matrices: &[Linear], inputs: &[&[f32]]) -> Vec<Vec<f32>> {
    let mut products = vec![Vec::new(); matrices.len()];
    share_out(&mut products, LARGE_TASK, |first, products| {
        for (head, product) in (first..).zip(products) {
            let rows: Vec<&[f32]> = inputs[head..].iter().step_by(matrices.len()).copied().collect();
            product.resize(rows.len() * matrices[head].outputs(), 0.0);
            kernels.linear(&matrices[head], &rows.concat(), product);
        }
    });
    products
}

/// As floats, since a quantised matrix shares its scales along rows.
fn transposed(rows: Rows<'_>, inputs: usize) -> Table {
    let matrix = Linear::new(&[rows], inputs);
    let outputs = matrix.outputs();
    let (mut row, mut columns) = (vec![0.0; inputs], vec![0.0; inputs * outputs]);
    for output in 0..outputs {
        matrix.row(output, &mut row);
        columns[output..].iter_mut().step_by(outputs).zip(&row).for_each(|(to, from)| *to = *from);
    }
    Table::of_floats(&columns, outputs)
}
