//! A part's bytes, as the tensors that the decoder asks for.

use super::encoding::Encoding;
use super::{Manifest, Part};
use crate::decoder::{Source, Table, Tensor};

pub struct PartWeights<'a> {
    tensors: Vec<(Tensor, Encoding, &'a [u8])>,
    /// What follows the tensors.
    pub rest: &'a [u8],
}

impl<'a> PartWeights<'a> {
    pub fn new(manifest: &Manifest, part: Part, mut bytes: &'a [u8]) -> Self {
        let cut = |(tensor, encoding): (Tensor, Encoding)| {
            let stored = encoding.stored_bytes(&tensor).and_then(|length| bytes.split_off(..length));
            (tensor, encoding, stored.expect("the manifest was checked"))
        };
        Self { tensors: manifest.tensors(part).map(cut).collect(), rest: bytes }
    }

    fn find(&self, stem: &str, ending: &str) -> Option<&(Tensor, Encoding, &'a [u8])> {
        self.tensors.iter().find(|(tensor, ..)| tensor.name.strip_suffix(ending) == Some(stem))
    }
}

impl Source for PartWeights<'_> {
    fn table(&self, stem: &str) -> Table<'_> {
        let (tensor, encoding, bytes) = self.find(stem, ".weight").expect("the config lists the matrix");
        encoding.table(tensor, bytes)
    }

    fn vector(&self, stem: &str) -> Vec<f32> {
        let (_, encoding, bytes) = self.find(stem, ".weight").expect("the config lists the vector");
        encoding.floats(bytes)
    }

    fn bias(&self, stem: &str) -> Vec<f32> {
        self.find(stem, ".bias").map(|(_, encoding, bytes)| encoding.floats(bytes)).unwrap_or_default()
    }
}
