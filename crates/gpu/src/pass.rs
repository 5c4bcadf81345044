//! The memory that a batch's rows pass through, and the kernels that prepare them for a linear layer.

use crate::Result;
use crate::arguments::RowArgs;
use crate::driver::{Buffer, Gpu};
use crate::kernels::{Kernels, Module};
use crate::tiling::Tiling;
use relay_model::device::Activation;

/// `sizeof(Rounded)`: eight rows of 256 inputs.
const ROUNDED_BYTES: usize = 4384;
/// The linear kernels read rows up to the next multiple of this.
const ROW_PADDING: usize = 32;

/// Memory that only ever grows, so that a decode step allocates nothing.
#[derive(Debug, Default)]
pub struct Scratch(Option<Buffer>);

impl Scratch {
    /// The addresses of pieces of these sizes. What it held before is of no use afterwards.
    pub fn divide<const N: usize>(&mut self, gpu: &Gpu, sizes: [usize; N]) -> Result<[u64; N]> {
        let sizes = sizes.map(|bytes| bytes.next_multiple_of(256));
        let bytes: usize = sizes.iter().sum();
        if self.0.as_ref().is_none_or(|buffer| buffer.bytes < bytes) {
            self.0 = None;
            self.0 = Some(gpu.zeros(Scratch::allocated(bytes))?);
        }
        let mut end = crate::driver::address(&self.0);
        Ok(sizes.map(|bytes| {
            end += bytes as u64;
            end - bytes as u64
        }))
    }

    /// With room to grow, since an allocation waits for the GPU.
    pub fn allocated(bytes: usize) -> usize {
        bytes + bytes / 4
    }
}

/// The bytes of each of the [`Buffers`].
#[derive(Clone, Copy, Default)]
pub struct Sizes {
    residual: usize,
    floats: usize,
    rounded: usize,
    product: usize,
    routing: usize,
}

impl Sizes {
    pub fn of_residual(rows: usize, width: usize) -> Sizes {
        Sizes { residual: rows * width * size_of::<f32>(), ..Sizes::default() }
    }

    /// With room for one more linear layer.
    pub fn with_layer(self, rows: usize, inputs: usize, outputs: usize) -> Sizes {
        let padded = rows.next_multiple_of(ROW_PADDING);
        Sizes {
            floats: self.floats.max(padded * inputs * size_of::<f32>()),
            rounded: self.rounded.max(padded / 8 * inputs.div_ceil(256) * ROUNDED_BYTES),
            product: self.product.max(rows * outputs * size_of::<f32>()),
            ..self
        }
    }

    pub fn with_routing(self, bytes: usize) -> Sizes {
        Sizes { routing: self.routing.max(bytes), ..self }
    }

    pub fn each(self) -> [usize; 5] {
        [self.residual, self.floats, self.rounded, self.product, self.routing]
    }
}

/// Addresses.
#[derive(Clone, Copy)]
pub struct Buffers {
    /// `[rows][width]`
    pub residual: u64,
    /// The next linear layer's inputs, in both forms.
    pub floats: u64,
    pub rounded: u64,
    /// The latest linear layer's outputs.
    pub product: u64,
    pub routing: u64,
}

/// Rows on their way through some blocks, or through the head.
pub struct Pass<'a> {
    pub kernels: &'a Kernels,
    pub buffers: Buffers,
    pub rows: usize,
    pub width: usize,
    pub epsilon: f32,
    /// If set, it is used whatever its speed. A known-answer test tries each.
    pub tiling: Option<Tiling>,
}

/// Which rows a kernel prepares.
#[derive(Clone, Copy)]
pub struct Selection {
    pub count: usize,
    /// If not null, the address of each one's source row.
    pub sources: u64,
}

impl Pass<'_> {
    pub fn all_rows(&self) -> Selection {
        Selection { count: self.rows, sources: 0 }
    }

    /// Prepares the normed residual.
    pub fn normalise(&self, weights: &Buffer, rows: Selection) -> Result<()> {
        let plain = self.row_arguments(self.buffers.residual, self.width, rows);
        let argument = RowArgs { weights: weights.address, epsilon: self.epsilon, ..plain };
        self.kernels.launch(Module::Rows, "normalise", [rows.count, 1, 1], &argument)
    }

    /// Prepares `[rows][width]` at `from` as they are.
    pub fn take(&self, from: u64, width: usize) -> Result<()> {
        self.elementwise("identity", self.rows, &self.row_arguments(from, width, self.all_rows()))
    }

    /// Prepares the activation of the latest product, whose rows have `width` gates and as many ups.
    pub fn activate(
        &self,
        activation: Activation,
        width: usize,
        is_interleaved: bool,
        rows: Selection,
    ) -> Result<()> {
        let (gate_step, up_start) = if is_interleaved { (2, 1) } else { (1, width as u32) };
        let plain = RowArgs { gate_step, up_start, ..self.row_arguments(self.buffers.product, width, rows) };
        match activation {
            Activation::SwiGlu => self.elementwise("swiglu", rows.count, &plain),
            Activation::ClampedSwiGlu { sharpness, limit } => {
                self.elementwise("clamped_swiglu", rows.count, &RowArgs { sharpness, limit, ..plain })
            }
            Activation::GatedGelu => unreachable!("the plan leaves it to the CPU"),
        }
    }

    fn elementwise(&self, kernel: &'static str, rows: usize, argument: &RowArgs) -> Result<()> {
        self.kernels.launch(
            Module::Rows,
            kernel,
            [rows, (argument.width as usize).div_ceil(4 * 256), 1],
            argument,
        )
    }

    fn row_arguments(&self, inputs: u64, width: usize, Selection { sources, .. }: Selection) -> RowArgs {
        let Buffers { floats, rounded, .. } = self.buffers;
        RowArgs { inputs, sources, floats, rounded, width: width as u32, ..RowArgs::default() }
    }
}
