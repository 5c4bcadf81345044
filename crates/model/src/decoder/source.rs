//! How the parts of a model name their weights, and get them.

use crate::ModelError;
use relay_kernels::{Format, Linear, Rows};
use std::fmt::Debug;

/// One array of weights.
#[derive(Clone, Debug)]
pub struct Tensor {
    /// As in a GGUF file, without the block's number: `attn_q.weight`.
    pub name: String,
    /// A matrix is `[outputs, inputs]`, and a stack of them `[count, outputs, inputs]`.
    pub shape: Vec<usize>,
    /// Whether it multiplies activations, and so may be quantised. Norms and biases are always floats.
    pub is_matrix: bool,
}

impl Tensor {
    /// The stem of the one tensor that stays on disk, and is read through a [`Lookup`].
    pub const LOOKED_UP: &str = "per_layer_token_embd";

    pub fn matrix(stem: &str, shape: &[usize]) -> Tensor {
        Tensor { name: format!("{stem}.weight"), shape: shape.into(), is_matrix: true }
    }

    pub fn vector(stem: &str, length: usize) -> Tensor {
        Tensor::array(stem, &[length])
    }

    /// Floats of any shape, which are read as one vector.
    pub fn array(stem: &str, shape: &[usize]) -> Tensor {
        Tensor { is_matrix: false, ..Tensor::matrix(stem, shape) }
    }

    pub fn is_looked_up(&self) -> bool {
        self.name.strip_suffix(".weight") == Some(Tensor::LOOKED_UP)
    }

    pub fn bias(stem: &str, shape: &[usize]) -> Tensor {
        Tensor { name: format!("{stem}.bias"), shape: shape.into(), is_matrix: false }
    }

    /// A matrix, followed by a bias for each of its outputs if it is `biased`.
    pub fn affine(stem: &str, shape: &[usize], biased: bool) -> Vec<Tensor> {
        let bias = biased.then(|| Tensor::bias(stem, &shape[..shape.len() - 1]));
        [Tensor::matrix(stem, shape)].into_iter().chain(bias).collect()
    }

    pub fn weights(&self) -> usize {
        self.shape.iter().product()
    }

    /// The length of a row.
    pub fn inputs(&self) -> usize {
        self.shape[self.shape.len() - 1]
    }
}

/// The stored rows of a matrix, or of a stack of matrices one after another.
pub struct Table {
    pub format: Format,
    pub inputs: usize,
    pub bytes: Vec<u8>,
}

impl Table {
    pub fn of_floats(weights: &[f32], inputs: usize) -> Table {
        Table { format: Format::F32, inputs, bytes: bytemuck::cast_slice(weights).to_vec() }
    }

    pub fn rows(&self, indices: impl Iterator<Item = usize>) -> Rows<'_> {
        let length = self.row_bytes();
        Rows { format: self.format, rows: indices.map(|row| &self.bytes[row * length..][..length]).collect() }
    }

    pub fn all_rows(&self) -> Rows<'_> {
        self.rows(0..self.bytes.len() / self.row_bytes())
    }

    fn row_bytes(&self) -> usize {
        self.format.row_bytes(self.inputs).expect("the format was checked against the shape")
    }
}

/// A table that is too large for memory, of which a position needs a few rows.
pub trait Lookup: Debug + Send + Sync {
    /// These rows, one after another. One that cannot be read is NaN.
    fn rows(&self, indices: &[usize]) -> Vec<f32>;

    /// Fails once a row could not be read.
    fn check(&self) -> Result<(), ModelError>;
}

/// The weights of one block, or of an end of the model. Only tensors that the [`Config`](super::Config) lists
/// may be asked for, each by its stem: the name without `.weight` or `.bias`.
pub trait Source: Sync {
    fn table(&self, stem: &str) -> Table;

    /// One matrix of a stack, so that a block's experts need not all be in memory twice.
    fn matrix_of(&self, stem: &str, index: usize) -> Table;

    fn vector(&self, stem: &str) -> Vec<f32>;

    /// Empty if the config lists none.
    fn bias(&self, stem: &str) -> Vec<f32>;

    /// One linear layer, whose outputs are those of each set of rows in turn.
    fn pack(&self, rows: &[Rows<'_>], inputs: usize) -> Linear;

    /// Of the tensor that [is looked up](Tensor::is_looked_up).
    fn lookup(&self) -> Box<dyn Lookup> {
        unreachable!("only a checkpoint has such a table")
    }

    /// The embedding or the head, which may be far larger than a block.
    fn large_linear(&self, stem: &str) -> Linear {
        self.linear(&[stem])
    }

    /// One linear layer, whose outputs are those of each matrix in turn.
    fn linear(&self, stems: &[&str]) -> Linear {
        let tables: Vec<Table> = stems.iter().map(|stem| self.table(stem)).collect();
        self.pack(&Vec::from_iter(tables.iter().map(Table::all_rows)), tables[0].inputs)
    }
}
