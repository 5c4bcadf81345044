//! The second half of a block: one feed-forward network, or a mixture of experts.

use crate::Result;
use crate::arguments::{ExpertsArgs, Finish};
use crate::driver::{Buffer, Gpu};
use crate::kernels::Module;
use crate::linear::{Inputs, Linear};
use crate::pass::{Pass, Selection, Sizes};
use relay_model::device::{Activation, ExpertsConfig, FeedForwardConfig, GateUp, RouterConfig, Source};

/// `sizeof(Choice)` in cuda/experts.cu.
const CHOICE_BYTES: usize = 12;

#[derive(Debug)]
pub struct Network {
    norm: Buffer,
    gate_up: Linear,
    down: Linear,
    router: Option<(Linear, ExpertsConfig)>,
}

impl Network {
    pub fn load(gpu: &Gpu, config: FeedForwardConfig, source: &dyn Source) -> Result<Network> {
        let norm = gpu.upload(&source.vector("ffn_norm"))?;
        let FeedForwardConfig::Experts(config) = config else {
            let gate_up = Linear::load(gpu, source, &["ffn_gate", "ffn_up"])?;
            return Ok(Network {
                norm,
                gate_up,
                down: Linear::load(gpu, source, &["ffn_down"])?,
                router: None,
            });
        };
        let stack = |stems| Linear::load_experts(gpu, source, stems, config.router.experts);
        Ok(Network {
            norm,
            router: Some((Linear::load(gpu, source, &["ffn_gate_inp"])?, config)),
            gate_up: stack(if config.gate_up != GateUp::Apart {
                &["ffn_gate_up_exps"]
            } else {
                &["ffn_gate_exps", "ffn_up_exps"]
            })?,
            down: stack(&["ffn_down_exps"])?,
        })
    }

    /// With room for such a network.
    pub fn sizes(config: FeedForwardConfig, sizes: Sizes, rows: usize, width: usize) -> Sizes {
        match config {
            FeedForwardConfig::Dense(inner) => {
                sizes.with_layer(rows, width, 2 * inner).with_layer(rows, inner, 0)
            }
            FeedForwardConfig::Experts(ExpertsConfig { router, inner_width, .. }) => {
                let places = most_places(router, rows);
                sizes
                    .with_layer(rows, width, router.experts)
                    .with_layer(places, width, 2 * inner_width)
                    .with_layer(places, inner_width, width)
                    .with_routing(places * (CHOICE_BYTES + 2 * size_of::<i32>()))
            }
        }
    }

    /// Adds its result to the residual, and rounds that.
    pub fn apply(&self, pass: &Pass<'_>) -> Result<()> {
        pass.normalise(&self.norm, pass.all_rows())?;
        if let Some((router, config)) = &self.router {
            router.apply(pass, Inputs::Rows, pass.buffers.product, Finish::Store)?;
            return self.apply_experts(pass, config);
        }
        self.gate_up.apply(pass, Inputs::Rows, pass.buffers.product, Finish::Store)?;
        pass.activate(Activation::SwiGlu, self.gate_up.outputs() / 2, false, pass.all_rows())?;
        self.down.apply(pass, Inputs::Rows, pass.buffers.residual, Finish::AddAndRound)
    }

    /// From the router's logits on.
    fn apply_experts(&self, pass: &Pass<'_>, config: &ExpertsConfig) -> Result<()> {
        let (router, product) = (config.router, pass.buffers.product);
        let places = most_places(router, pass.rows);
        let sources = pass.buffers.routing + (places * CHOICE_BYTES) as u64;
        let argument = ExpertsArgs {
            logits: product,
            outputs: product,
            residual: pass.buffers.residual,
            choices: pass.buffers.routing,
            sources,
            owners: sources + (places * size_of::<i32>()) as u64,
            rows: pass.rows as u32,
            places: places as u32,
            width: pass.width as u32,
            experts: router.experts as u32,
            chosen: router.chosen as u32,
            normalised: router.normalised.into(),
            scale: router.scale,
        };
        let launch = |name, x, y| pass.kernels.launch(Module::Experts, name, [x, y, 1], &argument);
        let (selection, inputs) =
            (Selection { count: places, sources }, Inputs::Places(places, argument.owners));
        launch("route", pass.rows, 1)?;
        launch("assign", 1, 1)?;
        pass.normalise(&self.norm, selection)?;
        self.gate_up.apply(pass, inputs, product, Finish::Store)?;
        pass.activate(
            config.activation,
            config.inner_width,
            config.gate_up == GateUp::Interleaved,
            selection,
        )?;
        self.down.apply(pass, inputs, product, Finish::Store)?;
        launch("combine", pass.rows, pass.width.div_ceil(256))
    }
}

/// However the rows choose: each expert that has work is padded by up to seven places.
fn most_places(router: RouterConfig, rows: usize) -> usize {
    let choices = rows * router.chosen;
    (choices + 7 * choices.min(router.experts)) / 8 * 8
}
