//! A part's bytes, as the tensors that a Llama asks for.

use super::{Manifest, Part};
use crate::llama::{Role, Source, Tensor};
use relay_kernels::{Format, Linear, Rows};

pub struct PartWeights<'a> {
    manifest: &'a Manifest,
    tensors: Vec<(String, Format, &'a [u8])>,
    /// What follows the tensors.
    pub rest: &'a [u8],
}

impl<'a> PartWeights<'a> {
    pub fn new(manifest: &'a Manifest, part: Part, mut bytes: &'a [u8]) -> Self {
        let cut = |(tensor, format): (Tensor, Format)| {
            let stored = tensor.stored_bytes(format).and_then(|length| bytes.split_off(..length));
            (tensor.name, format, stored.expect("the manifest was checked"))
        };
        Self { manifest, tensors: manifest.tensors(part).map(cut).collect(), rest: bytes }
    }

    fn rows(&self, tensor: &Tensor) -> Rows<'a> {
        let &(_, format, bytes) = self.find(tensor).expect("only the head may be absent");
        let mut rows: Vec<_> = bytes.chunks_exact(bytes.len() / tensor.outputs()).collect();
        if tensor.role == Role::QueryOrKey && self.manifest.rope_turns_neighbours {
            for head in rows.chunks_exact_mut(self.manifest.config.head_width) {
                let halves: Vec<_> =
                    head.iter().step_by(2).chain(head[1..].iter().step_by(2)).copied().collect();
                head.copy_from_slice(&halves);
            }
        }
        Rows { format, rows }
    }

    fn find(&self, tensor: &Tensor) -> Option<&(String, Format, &'a [u8])> {
        self.tensors.iter().find(|(name, ..)| *name == tensor.name)
    }
}

impl Source for PartWeights<'_> {
    fn has(&self, tensor: &Tensor) -> bool {
        self.find(tensor).is_some()
    }

    fn vector(&self, tensor: Tensor) -> Vec<f32> {
        let mut weights = vec![0.0; tensor.inputs()];
        self.linear(&[tensor]).row(0, &mut weights);
        weights
    }

    fn linear(&self, tensors: &[Tensor]) -> Linear {
        Linear::new(&tensors.iter().map(|tensor| self.rows(tensor)).collect::<Vec<_>>(), tensors[0].inputs())
    }

    fn rope_divisor(&self, pair: usize) -> f32 {
        self.manifest.rope_divisors[pair]
    }
}
