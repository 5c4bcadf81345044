//! The shapes in which a matrix product is shared out among the threads of a GPU.

/// How a kernel of cuda/quantised.h divides a product among its blocks. It changes only the speed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tiling {
    /// Eight warps share each output's inputs, so that few outputs still fill the GPU.
    Deep,
    Wide,
    Rows16,
    Rows32,
    Bulk,
}

/// A matrix is padded to a multiple of so many outputs, which every tiling divides.
pub const PADDING: usize = Tiling::Bulk.kernel().2;

impl Tiling {
    /// Its name, and a block's rows and outputs.
    pub const fn kernel(self) -> (&'static str, usize, usize) {
        match self {
            Tiling::Deep => ("deep", 8, 16),
            Tiling::Wide => ("wide", 8, 32),
            Tiling::Rows16 => ("rows_16", 16, 32),
            Tiling::Rows32 => ("rows_32", 32, 32),
            Tiling::Bulk => ("bulk", 32, 128),
        }
    }

    /// The largest tiles that leave enough blocks to keep a GPU busy, as timed on an H200.
    pub fn fastest(rows: usize, outputs: usize) -> Tiling {
        let blocks = |tiling: Tiling| rows.div_ceil(tiling.kernel().1) * outputs / tiling.kernel().2;
        match rows {
            _ if blocks(Tiling::Deep) <= 768 => Tiling::Deep,
            ..=8 => Tiling::Wide,
            9..=16 => Tiling::Rows16,
            33.. if blocks(Tiling::Bulk) >= 384 => Tiling::Bulk,
            _ => Tiling::Rows32,
        }
    }
}
