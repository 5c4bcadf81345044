//! The shapes in which a matrix product is shared out among the threads of a GPU.

/// A matrix times some rows.
#[derive(Clone, Copy)]
pub struct Product {
    pub rows: usize,
    /// Of all heads together.
    pub outputs: usize,
    /// Whether each eight rows have a matrix of their own.
    pub has_experts: bool,
    /// If set, it is used whatever its speed.
    pub tiling: Option<Tiling>,
}

/// A kernel, and the share of a product that each of its blocks computes.
#[derive(Clone, Copy)]
pub struct Tile {
    pub name: &'static str,
    pub rows: usize,
    pub outputs: usize,
}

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
pub const PADDING: usize = Tiling::Bulk.tile().outputs;

impl Tiling {
    pub const fn tile(self) -> Tile {
        let (name, rows, outputs) = match self {
            Tiling::Deep => ("deep", 8, 16),
            Tiling::Wide => ("wide", 8, 32),
            Tiling::Rows16 => ("rows_16", 16, 32),
            Tiling::Rows32 => ("rows_32", 32, 32),
            Tiling::Bulk => ("bulk", 32, 128),
        };
        Tile { name, rows, outputs }
    }

    /// The largest tiles that leave enough blocks to keep a GPU busy, as timed on an H200.
    pub fn fastest(rows: usize, outputs: usize) -> Tiling {
        let blocks = |tiling: Tiling| rows.div_ceil(tiling.tile().rows) * outputs / tiling.tile().outputs;
        match rows {
            _ if blocks(Tiling::Deep) <= 768 => Tiling::Deep,
            ..=8 => Tiling::Wide,
            9..=16 => Tiling::Rows16,
            33.. if blocks(Tiling::Bulk) >= 384 => Tiling::Bulk,
            _ => Tiling::Rows32,
        }
    }
}
