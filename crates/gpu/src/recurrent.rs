//! A block's recurrent part. The GPU has its matrices, which are nearly all of its work. The CPU has its rule and the sessions'
//! states, with all that lets those be cut back.

use crate::Result;
use crate::arguments::Finish;
use crate::driver::Gpu;
use crate::linear::{Inputs, Linear};
use crate::pass::{Pass, Sizes};
use relay_model::KvFormat;
use relay_model::device::{AttentionConfig, Config, CpuRule, DeviceCache, RecurrentConfig, Source};
use std::ops::Range;

/// The rows of a pass that are one session's, and that session's cache.
pub type Run<'a> = (Range<usize>, &'a mut DeviceCache);

#[derive(Debug)]
pub struct Recurrent {
    channels: Linear,
    controls: Linear,
    output: Linear,
    rule: CpuRule,
}

impl Recurrent {
    pub fn load(
        gpu: &Gpu,
        model: &Config,
        attention: &AttentionConfig,
        format: KvFormat,
        source: &dyn Source,
    ) -> Result<Recurrent> {
        let [channels, controls, output] =
            RecurrentConfig::MATRICES.map(|stems| Linear::load(gpu, source, stems));
        let rule = CpuRule::load(model, attention, format, source);
        Ok(Recurrent { channels: channels?, controls: controls?, output: output?, rule })
    }

    /// With room for its layers.
    pub fn sizes(config: RecurrentConfig, heads: usize, sizes: Sizes, rows: usize, width: usize) -> Sizes {
        let values = heads * config.value_width;
        sizes
            .with_layer(rows, width, config.channels(heads).max(values + 2 * heads))
            .with_layer(rows, values, 0)
            .with_aside(rows * width.max(values))
    }

    /// Gives its result for the prepared rows.
    pub fn apply(&self, pass: &Pass<'_>, runs: &mut [Run<'_>], (to, finish): (u64, Finish)) -> Result<()> {
        relay_kernels::keep_threads_awake();
        let mut rows = vec![0.0; pass.rows * pass.width];
        pass.kernels.gpu.read(pass.buffers.floats, &mut rows)?;
        let controls = product(pass, &self.controls)?;
        // After a cut, a session also brings the inputs of some earlier positions.
        let channels = |inputs: &[f32]| {
            let each = inputs.chunks(pass.rows * pass.width).map(|inputs| {
                let pass = &Pass { rows: inputs.len() / pass.width, ..*pass };
                prepare(pass, inputs)?;
                product(pass, &self.channels)
            });
            each.reduce(|all, more| Ok([all?, more?].concat())).expect("a pass has rows")
        };
        prepare(pass, &self.rule.advance(&rows, runs, &controls, channels)?)?;
        self.output.apply(pass, Inputs::Rows, to, finish)
    }
}

fn prepare(pass: &Pass<'_>, rows: &[f32]) -> Result<()> {
    pass.kernels.gpu.write(pass.buffers.aside, rows)?;
    pass.take(pass.buffers.aside, rows.len() / pass.rows)
}

/// Of the prepared rows.
fn product(pass: &Pass<'_>, layer: &Linear) -> Result<Vec<f32>> {
    let mut outputs = vec![0.0; pass.rows * layer.outputs()];
    layer.apply(pass, Inputs::Rows, pass.buffers.product, Finish::Store)?;
    pass.kernels.gpu.read(pass.buffers.product, &mut outputs).map(|()| outputs)
}
