//! Inkling 2's attention over depth. Blocks form groups, and a row carries the embedding, the sum of each whole group's updates, and
//! last the sum of the group that is under way. Each part reads a mean of those, weighted by how well they fit a learnt query.
//!
//! The last block reads them once more, for the head.

use super::affine::{Affine, Norm};
use super::convolution::{Convolution, Convolved};
use super::{Config, Projection, Source, Tensor, add};
use crate::Lane;
use relay_kernels::Kernels;

/// That of the norm before the queries, whatever the model's is.
const EPSILON: f32 = 1e-6;
const EMBEDDING_NORM: &str = "token_embd_norm";
/// Of attention, the network and the head.
const QUERIES: [&str; 3] = ["depth_attn", "depth_ffn", "output_depth"];

/// The shape of one block's share in it.
#[derive(Clone, Copy, Debug)]
pub struct DepthShape {
    /// How many sums its input has, and how many it has itself.
    pub sums: [usize; 2],
    width: usize,
    taps: usize,
    /// Of attention's inputs. Without a window, queries, keys and values have one each.
    norms: &'static [&'static str],
    is_last: bool,
}

impl DepthShape {
    /// `None` if the model has a plain residual stream, or several.
    pub fn of(config: &Config, index: u16) -> Option<DepthShape> {
        let (index, attention) = (usize::from(index), config.layers[usize::from(index)].attention);
        let Projection::Relative(relative) = attention.projection else { return None };
        Some(DepthShape {
            sums: [config.sums_before(index)?, config.sums_before(index + 1)?],
            width: config.width,
            taps: relative.taps,
            norms: match attention.window {
                Some(_) => &["attn_norm"],
                None => &["attn_q_input_norm", "attn_k_input_norm", "attn_v_input_norm"],
            },
            is_last: index + 1 == config.layers.len(),
        })
    }

    pub fn tensors(&self) -> Vec<Tensor> {
        let (width, is_first) = (self.width, self.sums[0] == 1);
        let norms = self.norms.iter().chain(&["ffn_norm"]).chain(is_first.then_some(&EMBEDDING_NORM));
        let mut tensors = Vec::from_iter(norms.map(|stem| Tensor::vector(stem, width)));
        let queries = QUERIES.into_iter().zip(self.queries()).filter(|&(_, count)| count > 0);
        tensors.extend(queries.map(|(stem, count)| Tensor::matrix(stem, &[count, width])));
        tensors
            .extend([Convolved::Attention, Convolved::Network].map(|it| it.tensor(width, self.taps, false)));
        tensors
    }

    /// How many of each of the [`QUERIES`] it has. The first block's attention has only the embedding to read.
    fn queries(&self) -> [usize; 3] {
        [if self.sums[0] == 1 { 0 } else { self.norms.len() }, 1, self.is_last.into()]
    }
}

#[derive(Debug)]
pub struct Depth {
    shape: DepthShape,
    embedding_norm: Option<Norm>,
    before_queries: Norm,
    queries: [Option<Affine>; 3],
    /// Of what attention and the network read, and of what they write.
    norms: [Vec<Norm>; 2],
    convolutions: [Convolution; 2],
}

impl Depth {
    pub fn load(shape: DepthShape, epsilon: f32, source: &dyn Source) -> Depth {
        let (norm, counts) = (|stem: &&str| Norm::load(source, stem, epsilon), shape.queries());
        Depth {
            shape,
            embedding_norm: (shape.sums[0] == 1).then(|| norm(&EMBEDDING_NORM)),
            before_queries: Norm::weightless(shape.width, EPSILON),
            queries: [0, 1, 2]
                .map(|part| (counts[part] > 0).then(|| Affine::load(source, &[QUERIES[part]], shape.width))),
            norms: [shape.norms, &["ffn_norm"]].map(|stems| stems.iter().map(norm).collect()),
            convolutions: [Convolved::Attention, Convolved::Network]
                .map(|what| Convolution::load(source, what, shape.taps, false)),
        }
    }

    /// Adds the sums of an input `row` to `sums`. If a group begins here, its own is zeros.
    pub fn take(&self, kernels: Kernels, row: &[f32], sums: &mut Vec<f32>) {
        let (end, normed) = (sums.len() + self.shape.sums[1] * self.shape.width, &mut Vec::new());
        sums.extend(self.embedding_norm.as_ref().map_or(row, |norm| norm.apply(kernels, row, normed)));
        sums.resize(end, 0.0);
    }

    /// From `sums[rows][sums][width]` to `[inputs][rows][width]` of the block's first or second `part`.
    pub fn read<'a>(
        &self,
        kernels: Kernels,
        part: usize,
        sums: &[f32],
        inputs: &'a mut Vec<f32>,
    ) -> &'a [f32] {
        let (means, normed) = (self.means(kernels, part, sums), &mut Vec::new());
        inputs.clear();
        for (norm, mean) in self.norms[part].iter().zip(means.iter().cycle()) {
            inputs.extend(norm.apply(kernels, mean, normed));
        }
        inputs
    }

    /// Adds that part's `update` to each row's last sum.
    pub fn write(
        &self,
        part: usize,
        update: &[f32],
        sums: &mut [f32],
        lanes: &mut [Lane<'_>],
        row_lanes: &[usize],
    ) {
        let (convolution, width, count) = (&self.convolutions[part], self.shape.width, self.shape.sums[1]);
        let rows = sums.chunks_exact_mut(count * width).zip(update.chunks_exact(width));
        for ((sums, update), &lane) in rows.zip(row_lanes) {
            let mut update = update.to_vec();
            convolution.apply(&mut update, &[], lanes[lane].cache.trail(convolution.trail));
            add(&mut sums[(count - 1) * width..], &update);
        }
    }

    /// What the block passes on.
    pub fn outputs<'a>(&self, kernels: Kernels, sums: &'a [f32], buffer: &'a mut Vec<f32>) -> &'a [f32] {
        if !self.shape.is_last {
            return sums;
        }
        *buffer = self.means(kernels, 2, sums).swap_remove(0);
        buffer
    }

    /// `[rows][width]` for each of that part's queries.
    fn means(&self, kernels: Kernels, part: usize, sums: &[f32]) -> Vec<Vec<f32>> {
        let (width, all, seen) = (self.shape.width, self.shape.sums[1], self.shape.sums[part.min(1)]);
        let sums = Vec::from_iter(sums.chunks_exact(all * width).map(|row| &row[..seen * width])).concat();
        let Some(queries) = &self.queries[part] else { return vec![sums] };
        let [normed, products] = &mut <[Vec<f32>; 2]>::default();
        let normed = self.before_queries.apply(kernels, &sums, normed);
        let (products, count) = (&*queries.apply(kernels, normed, products), queries.outputs());
        let of_query = |query: usize| {
            let rows = normed.chunks_exact(seen * width).zip(products.chunks_exact(seen * count));
            let means = rows.flat_map(|(sums, products)| {
                let logits = products[query..].iter().step_by(count).map(|it| it / (width as f32).sqrt());
                mean(sums, &Vec::from_iter(logits))
            });
            means.collect()
        };
        (0..count).map(of_query).collect()
    }
}

/// The mean of `terms[logits][any width]` by the softmax of their `logits`, summed in their order.
fn mean(terms: &[f32], logits: &[f32]) -> Vec<f32> {
    let peak = logits.iter().copied().fold(f32::MIN, f32::max);
    let powers = Vec::from_iter(logits.iter().map(|&logit| libm::expf(super::finite_or_nan(logit) - peak)));
    let (total, mut mean) = (powers.iter().sum::<f32>(), vec![0.0; terms.len() / logits.len()]);
    for (term, power) in terms.chunks_exact(mean.len()).zip(powers) {
        let weight = power / total;
        mean.iter_mut().zip(term).for_each(|(sum, number)| *sum += weight * number);
    }
    mean
}
