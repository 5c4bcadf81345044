//! The memory that a batch's rows pass through, and the kernels that prepare them for a linear layer.

use crate::Result;
use crate::arguments::{Finish, RowArgs};
use crate::driver::{Buffer, Gpu};
use crate::kernels::{Kernels, Module};
use crate::tiling::Tiling;
use relay_model::device::Activation;

/// `sizeof(Rounded)`: eight rows of 256 inputs.
const ROUNDED_BYTES: usize = 4384;
/// The linear kernels read rows up to the next multiple of this.
const ROW_PADDING: usize = 32;
/// Each head's prepared rows begin at a multiple of this.
const HEAD_PADDING: usize = 8;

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
    aside: usize,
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

    /// With room for the inputs of a layer that has a matrix for each head.
    pub fn with_heads(self, rows: usize, heads: usize, inputs: usize) -> Sizes {
        self.with_layer(heads * rows.next_multiple_of(HEAD_PADDING) + ROW_PADDING, inputs, 0)
    }

    pub fn with_aside(self, floats: usize) -> Sizes {
        Sizes { aside: self.aside.max(floats * size_of::<f32>()), ..self }
    }

    pub fn with_routing(self, bytes: usize) -> Sizes {
        Sizes { routing: self.routing.max(bytes), ..self }
    }

    pub fn each(self) -> [usize; 7] {
        [self.residual, self.residual, self.floats, self.rounded, self.product, self.aside, self.routing]
    }
}

/// Addresses.
#[derive(Clone, Copy)]
pub struct Buffers {
    /// `[rows][width]`
    pub residual: u64,
    /// The same shape: what passes a norm before it is added to that.
    pub update: u64,
    /// The next linear layer's inputs, in both forms.
    pub floats: u64,
    pub rounded: u64,
    /// The latest linear layer's outputs.
    pub product: u64,
    /// What must outlast the next product.
    pub aside: u64,
    pub routing: u64,
}

/// Rows of floats that lie so many apart, as do the heads within each.
#[derive(Clone, Copy)]
pub struct Strided {
    pub address: u64,
    pub stride: usize,
    pub head_stride: usize,
}

impl Strided {
    /// `[rows][width]`
    pub fn of_rows(address: u64, width: usize) -> Strided {
        Strided::of_heads(address, 1, width)
    }

    /// `[rows][heads][width]`
    pub fn of_heads(address: u64, heads: usize, width: usize) -> Strided {
        Strided { address, stride: heads * width, head_stride: width }
    }

    /// The same rows, but for their first `floats`.
    pub fn skip(self, floats: usize) -> Strided {
        Strided { address: self.address + (floats * size_of::<f32>()) as u64, ..self }
    }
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
        let residual = Strided::of_rows(self.buffers.residual, self.width);
        self.norm("normalise", weights, self.epsilon, rows, self.row_arguments(residual, self.width))
    }

    /// Prepares the normed latest product.
    pub fn normalise_product(&self, weights: &Buffer, epsilon: f32, width: usize) -> Result<()> {
        let product = Strided::of_rows(self.buffers.product, width);
        self.norm("normalise", weights, epsilon, self.all_rows(), self.row_arguments(product, width))
    }

    /// Norms the first `width` floats of each row, and prepares nothing.
    pub fn normalise_in_place(
        &self,
        weights: &Buffer,
        epsilon: f32,
        rows: Strided,
        width: usize,
    ) -> Result<()> {
        self.normalise_heads(weights, epsilon, rows, 1, width)
    }

    /// The same for each of a row's first `heads`.
    pub fn normalise_heads(
        &self,
        weights: &Buffer,
        epsilon: f32,
        rows: Strided,
        heads: usize,
        width: usize,
    ) -> Result<()> {
        let argument = RowArgs { weights: weights.address, epsilon, ..self.row_arguments(rows, width) };
        self.kernels.launch(Module::Rows, "normalise_in_place", [self.rows, 1, heads], &argument)
    }

    /// Norms `[rows][width]` at `from`, adds them to those at `to`, and multiplies the sums by `gain`.
    pub fn add_normed(
        &self,
        weights: &Buffer,
        epsilon: f32,
        from: u64,
        (to, finish): (u64, Finish),
        gain: f32,
    ) -> Result<()> {
        let plain = self.row_arguments(Strided::of_rows(from, self.width), self.width);
        self.norm(
            "add_normed",
            weights,
            epsilon,
            self.all_rows(),
            RowArgs { floats: to, finish, gain, ..plain },
        )
    }

    /// Prepares `[rows][width]` at `from`, each times the sigmoid of its like at `gates`.
    pub fn take_gated(&self, from: u64, gates: u64, width: usize) -> Result<()> {
        let plain = self.row_arguments(Strided::of_rows(from, width), width);
        self.elementwise("gated", self.all_rows(), 1, RowArgs { weights: gates, ..plain })
    }

    /// Prepares `[rows][width]` at `from` as they are.
    pub fn take(&self, from: u64, width: usize) -> Result<()> {
        self.take_heads(Strided::of_rows(from, width), 1, width)
    }

    /// Prepares the first `width` floats of each head as they are, head after head.
    pub fn take_heads(&self, from: Strided, heads: usize, width: usize) -> Result<()> {
        self.elementwise("identity", self.all_rows(), heads, self.row_arguments(from, width))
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
        let product = Strided::of_rows(self.buffers.product, 2 * width);
        let plain = RowArgs { gate_step, up_start, ..self.row_arguments(product, width) };
        match activation {
            Activation::SwiGlu => self.elementwise("swiglu", rows, 1, plain),
            Activation::ClampedSwiGlu { sharpness, limit } => {
                self.elementwise("clamped_swiglu", rows, 1, RowArgs { sharpness, limit, ..plain })
            }
            Activation::GatedGelu => self.elementwise("gelu", rows, 1, plain),
            Activation::CappedSwiGlu { .. } | Activation::SoftCappedSwiGlu { .. } => {
                unreachable!("the plan leaves it to the CPU")
            }
        }
    }

    fn norm(
        &self,
        kernel: &'static str,
        weights: &Buffer,
        epsilon: f32,
        rows: Selection,
        plain: RowArgs,
    ) -> Result<()> {
        let argument = RowArgs { weights: weights.address, epsilon, sources: rows.sources, ..plain };
        self.kernels.launch(Module::Rows, kernel, [rows.count, 1, 1], &argument)
    }

    fn elementwise(&self, kernel: &'static str, rows: Selection, heads: usize, plain: RowArgs) -> Result<()> {
        let grid = [rows.count, (plain.width as usize).div_ceil(4 * 256), heads];
        self.kernels.launch(Module::Rows, kernel, grid, &RowArgs { sources: rows.sources, ..plain })
    }

    fn row_arguments(&self, inputs: Strided, width: usize) -> RowArgs {
        RowArgs {
            inputs: inputs.address,
            floats: self.buffers.floats,
            rounded: self.buffers.rounded,
            width: width as u32,
            stride: inputs.stride as u32,
            head_stride: inputs.head_stride as u32,
            head_rows: self.rows.next_multiple_of(HEAD_PADDING) as u32,
            ..RowArgs::default()
        }
    }
}
