//! A linear layer on the GPU, and which kernel multiplies by it.

use crate::Result;
use crate::arguments::{Finish, LinearArgs};
use crate::driver::{Buffer, Gpu, address};
use crate::kernels::Module;
use crate::pack::Layout;
use crate::pass::Pass;
use crate::tiling::{PADDING, Tiling};
use relay_kernels::Format;
use relay_model::device::{Source, Table};

/// Matrices that take the same inputs, and whose outputs follow each other. For experts, each is a stack.
#[derive(Debug)]
pub struct Linear {
    /// Neighbours in one format are joined.
    matrices: Vec<Matrix>,
    inputs: usize,
}

#[derive(Debug)]
struct Matrix {
    layout: Layout,
    outputs: usize,
    weights: Buffer,
    expert_bytes: usize,
    bias: Option<Buffer>,
}

/// The rows that a layer multiplies: the latest that the [`Pass`] has prepared.
#[derive(Clone, Copy)]
pub enum Inputs {
    Rows,
    /// So many places, and the address of the expert for each eight.
    Places(usize, u64),
}

impl Linear {
    pub fn load(gpu: &Gpu, source: &dyn Source, stems: &[&str]) -> Result<Linear> {
        Linear::new(gpu, &Vec::from_iter(stems.iter().map(|stem| source.bias(stem))), 1, |_| {
            stems.iter().map(|stem| source.table(stem)).collect()
        })
    }

    pub fn load_experts(gpu: &Gpu, source: &dyn Source, stems: &[&str], experts: usize) -> Result<Linear> {
        Linear::new(gpu, &Vec::from_iter(stems.iter().map(|stem| source.bias(stem))), experts, |expert| {
            stems.iter().map(|stem| source.matrix_of(stem, expert)).collect()
        })
    }

    /// `biases` has each matrix's, for all experts or for none.
    fn new(
        gpu: &Gpu,
        biases: &[Vec<f32>],
        experts: usize,
        tables: impl Fn(usize) -> Vec<Table>,
    ) -> Result<Linear> {
        let (mut matrices, mut inputs) = (Vec::new(), 0);
        for expert in 0..experts {
            let parts = Vec::from_iter(tables(expert).into_iter().zip(biases));
            inputs = parts[0].0.inputs;
            for (index, joined) in parts.chunk_by(|a, b| a.0.format == b.0.format).enumerate() {
                let rows = Vec::from_iter(joined.iter().flat_map(|(table, _)| table.all_rows().rows));
                let own_biases =
                    joined.iter().map(|(_, all)| &all[all.len() / experts * expert..][..all.len() / experts]);
                let bias = Vec::from_iter(own_biases).concat();
                let layout =
                    Layout::of(joined[0].0.format).expect("the plan takes only formats with a layout");
                let packed = layout.pack(&rows, inputs, rows.len().next_multiple_of(PADDING));
                if expert == 0 {
                    let (weights, expert_bytes) = (gpu.zeros(experts * packed.len())?, packed.len());
                    let bias = gpu.upload_any(&bias.repeat(experts))?;
                    matrices.push(Matrix { layout, outputs: rows.len(), weights, expert_bytes, bias });
                }
                let matrix = &matrices[index];
                gpu.write(matrix.weights.address + (expert * packed.len()) as u64, &packed)?;
                if let Some(all) = &matrix.bias {
                    gpu.write(all.address + (expert * size_of_val(&bias[..])) as u64, &bias)?;
                }
            }
        }
        Ok(Linear { matrices, inputs })
    }

    pub fn outputs(&self) -> usize {
        self.matrices.iter().map(|matrix| matrix.outputs).sum()
    }

    /// Into `[rows][outputs]` at the address `to`.
    pub fn apply(&self, pass: &Pass<'_>, inputs: Inputs, mut to: u64, finish: Finish) -> Result<()> {
        let (rows, experts) = match inputs {
            Inputs::Rows => (pass.rows, 0),
            Inputs::Places(places, experts) => (places, experts),
        };
        for matrix in &self.matrices {
            let Layout { format, module, .. } = matrix.layout;
            let tiling = pass.tiling.unwrap_or_else(|| Tiling::fastest(rows, matrix.outputs));
            let (name, block_rows, block_outputs) = match (module, inputs) {
                (Module::Floats, _) => float_kernel(format, rows),
                // Each eight places have an expert of their own.
                (_, Inputs::Places(..)) if tiling != Tiling::Deep => Tiling::Wide.kernel(),
                _ => tiling.kernel(),
            };
            let argument = LinearArgs {
                weights: matrix.weights.address,
                bias: address(&matrix.bias),
                floats: pass.buffers.floats,
                rounded: pass.buffers.rounded,
                experts,
                outputs: to,
                expert_bytes: matrix.expert_bytes as u64,
                rows: rows as u32,
                inputs: self.inputs as u32,
                count: matrix.outputs as u32,
                stride: self.outputs() as u32,
                finish,
                scales_are_bfloats: (format == Format::MXFP4).into(),
                levels: matrix.layout.levels(),
            };
            let grid = [rows.div_ceil(block_rows), matrix.outputs.div_ceil(block_outputs), 1];
            pass.kernels.launch(module, name, grid, &argument)?;
            to += (matrix.outputs * size_of::<f32>()) as u64;
        }
        Ok(())
    }
}

fn float_kernel(format: Format, rows: usize) -> (&'static str, usize, usize) {
    let [one, eight] = match format {
        Format::F32 => ["f32_1", "f32_8"],
        Format::F16 => ["f16_1", "f16_8"],
        _ => ["bf16_1", "bf16_8"],
    };
    if rows == 1 { (one, 1, 32) } else { (eight, 8, 32) }
}
