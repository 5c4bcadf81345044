//! A dense network beside a mixture of experts, as in Gemma 4. Each has a norm before and after it, and so has the router before it.

use super::affine::Norm;
use super::experts::Experts;
use super::feed_forward::FeedForward;
use super::{Config, ExpertsConfig, Source, Tensor, add};
use relay_kernels::Kernels;

/// After the dense network, and before and after the experts. The one before the dense network is the block's.
const NORMS: [&str; 3] = ["post_ffw_norm_1", "pre_ffw_norm_2", "post_ffw_norm_2"];
const ROUTER_NORM: &str = "ffn_gate_inp_scale";
/// For each expert, what its weight is multiplied by.
const GAINS: &str = "ffn_down_exps_scale";

#[derive(Debug)]
pub struct SideBySide {
    dense: FeedForward,
    experts: Experts,
    norms: [Norm; 3],
    router_norm: Norm,
}

impl SideBySide {
    pub fn tensors(width: usize, inner_width: usize, experts: &ExpertsConfig) -> Vec<Tensor> {
        let mut tensors = [FeedForward::tensors("", width, inner_width), experts.tensors(width)].concat();
        tensors.extend(NORMS.into_iter().chain([ROUTER_NORM]).map(|stem| Tensor::vector(stem, width)));
        tensors.push(Tensor::vector(GAINS, experts.router.experts));
        tensors
    }

    pub fn load(
        model: &Config,
        inner_width: usize,
        experts: &ExpertsConfig,
        source: &dyn Source,
    ) -> SideBySide {
        let (width, epsilon) = (model.width, model.norm_epsilon);
        let router_weights =
            source.vector(ROUTER_NORM).into_iter().map(|weight| weight / (width as f32).sqrt());
        SideBySide {
            dense: FeedForward::load(source, "", width, inner_width, model.style.activation),
            experts: Experts::load(experts, width, source).with_gains(source.vector(GAINS)),
            norms: NORMS.map(|stem| Norm::load(source, stem, epsilon)),
            router_norm: Norm::new(router_weights.collect(), epsilon),
        }
    }

    /// From `[rows][width]` to the same shape, at the start of `product`. `normed` is the `residual` stream after the block's norm.
    pub fn apply<'a>(
        &self,
        kernels: Kernels,
        residual: &[f32],
        normed: &[f32],
        inner: &mut Vec<f32>,
        product: &'a mut Vec<f32>,
    ) -> &'a [f32] {
        let [after_dense, before_experts, after_experts] = &self.norms;
        let [of_dense, inputs, routed, of_experts] = &mut <[Vec<f32>; 4]>::default();
        let of_dense =
            after_dense.apply(kernels, self.dense.apply(kernels, normed, inner, product), of_dense);
        let inputs = before_experts.apply(kernels, residual, inputs);
        let routed = self.router_norm.apply(kernels, residual, routed);
        after_experts.apply(kernels, self.experts.apply(kernels, inputs, routed, &[], of_experts), product);
        add(product, of_dense);
        &product[..residual.len()]
    }
}
