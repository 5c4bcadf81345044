//! A small random Llama as a GGUF file, with every format, a tokenizer and a chat template.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const TEMPLATE: &str = "{{ bos_token }}{% for m in messages %}\n\
    {% if m.role == 'tool' %}{{ raise_exception('no tools here') }}{% endif %}\n\
    {{ m.role.upper() }} {{ m.content.strip() }}{{ eos_token }}{% endfor %}{% if add_generation_prompt %}>{% endif %}";

pub struct Gguf {
    /// Each value with its type before it.
    pub metadata: BTreeMap<&'static str, Vec<u8>>,
    pub tensors: BTreeMap<String, Tensor>,
}

#[derive(Clone)]
pub struct Tensor {
    /// GGUF's number for its format.
    pub kind: u32,
    /// The length of a row comes first.
    pub shape: Vec<u64>,
    pub bytes: Vec<u8>,
}

impl Gguf {
    /// Its ids are the 256 bytes, `hi`, ` hi`, `<s>` and `</s>`. A block has two chunks.
    pub fn tiny(blocks: u32) -> Gguf {
        let mut unprintable = 0x100..;
        let letter = |byte| {
            if matches!(byte, 0..=0x20 | 0x7f..=0xa0 | 0xad) { unprintable.next().unwrap() } else { byte }
        };
        let letters = (0..256).map(letter).map(|code| char::from_u32(code).unwrap().to_string());
        let tokens: Vec<String> = letters.chain(["hi", "Ġhi", "<s>", "</s>"].map(Into::into)).collect();
        let metadata = [
            ("general.architecture", text("llama")),
            ("llama.block_count", number(blocks)),
            ("llama.context_length", number(2048)),
            ("llama.embedding_length", number(256)),
            ("llama.feed_forward_length", number(768)),
            ("llama.attention.head_count", number(4)),
            ("llama.attention.head_count_kv", number(2)),
            ("llama.attention.layer_norm_rms_epsilon", [6, 1e-5f32.to_bits()].map(u32::to_le_bytes).concat()),
            ("tokenizer.chat_template", text(TEMPLATE)),
            ("tokenizer.ggml.model", text("gpt2")),
            ("tokenizer.ggml.pre", text("llama-bpe")),
            ("tokenizer.ggml.tokens", list(8, tokens.iter().map(|token| string(token)))),
            (
                "tokenizer.ggml.token_type",
                list(5, (0..260).map(|id| vec![if id < 258 { 1 } else { 3 }, 0, 0, 0])),
            ),
            ("tokenizer.ggml.merges", list(8, ["h i", "Ġ hi"].into_iter().map(string))),
            ("tokenizer.ggml.bos_token_id", number(258)),
            ("tokenizer.ggml.eos_token_id", number(259)),
        ];
        let mut gguf = Gguf { metadata: metadata.into(), tensors: BTreeMap::new() };
        gguf.add("token_embd", Q8_0, &[256, 260]);
        gguf.add("output_norm", F32, &[256]);
        gguf.add("output", Q6_K, &[256, 260]);
        for block in 0..blocks {
            let mut add =
                |name, format, shape: &[u64]| gguf.add(&format!("blk.{block}.{name}"), format, shape);
            add("attn_norm", F32, &[256]);
            add("attn_q", Q4_K, &[256, 256]);
            add("attn_k", Q4_0, &[256, 128]);
            add("attn_v", Q6_K, &[256, 128]);
            add("attn_output", Q4_1, &[256, 256]);
            add("ffn_norm", F32, &[256]);
            add("ffn_gate", F32, &[256, 768]);
            add("ffn_up", F16, &[256, 768]);
            add("ffn_down", Q8_0, &[768, 256]);
        }
        // The end token gets no weights, so that sessions run as long as they are asked to.
        let head = &mut gguf.tensors.get_mut("output.weight").unwrap().bytes;
        head[259 * Q6_K.bytes..].fill(0);
        gguf
    }

    /// Writes `name` in `dir`.
    pub fn write(&self, dir: &Path, name: &str) -> PathBuf {
        let counts = [self.tensors.len(), self.metadata.len()].map(|count| (count as u64).to_le_bytes());
        let (mut file, mut data) = ([&b"GGUF\x03\0\0\0"[..], &counts.concat()].concat(), Vec::new());
        for (key, value) in &self.metadata {
            file.extend([&string(key)[..], value].concat());
        }
        for (name, tensor) in &self.tensors {
            file.extend(string(name));
            file.extend((tensor.shape.len() as u32).to_le_bytes());
            file.extend(tensor.shape.iter().flat_map(|length| length.to_le_bytes()));
            file.extend(tensor.kind.to_le_bytes());
            file.extend((data.len() as u64).to_le_bytes());
            data.extend(&tensor.bytes);
            data.resize(data.len().next_multiple_of(32), 0);
        }
        file.resize(file.len().next_multiple_of(32), 0);
        std::fs::write(dir.join(name), [file, data].concat()).unwrap();
        dir.join(name)
    }

    pub fn add(&mut self, name: &str, format: Format, shape: &[u64]) {
        let mut state = name.bytes().fold(1, |state: u64, byte| state.wrapping_mul(257) ^ u64::from(byte));
        let mut random = || {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 56) as u8
        };
        let mut bytes = Vec::new();
        for _ in 0..shape.iter().product::<u64>() / format.weights {
            let mut unit: Vec<u8> = (0..format.bytes).map(|_| random()).collect();
            for &(at, byte) in format.exponents {
                // Only a weight by itself keeps its random sign.
                unit[at] = byte | if format.weights == 1 { unit[at] & 0x80 } else { 0 };
            }
            if shape.len() == 1 {
                // A norm's weights are just above 1.
                unit[2..].copy_from_slice(&[0x80, 0x3f]);
            }
            bytes.extend(unit);
        }
        self.tensors
            .insert(format!("{name}.weight"), Tensor { kind: format.kind, shape: shape.into(), bytes });
    }
}

/// A unit is random bytes, but for the top bytes of its floats, which keep the weights near 1/16.
#[derive(Clone, Copy)]
pub struct Format {
    pub kind: u32,
    pub weights: u64,
    pub bytes: usize,
    pub exponents: &'static [(usize, u8)],
}

pub const F32: Format = Format { kind: 0, weights: 1, bytes: 4, exponents: &[(3, 0x3d)] };
pub const F16: Format = Format { kind: 1, weights: 1, bytes: 2, exponents: &[(1, 0x2c)] };
pub const Q4_0: Format = Format { kind: 2, weights: 32, bytes: 18, exponents: &[(1, 0x24)] };
pub const Q4_1: Format = Format { kind: 3, weights: 32, bytes: 20, exponents: &[(1, 0x20), (3, 0xac)] };
pub const Q8_0: Format = Format { kind: 8, weights: 32, bytes: 34, exponents: &[(1, 0x12)] };
pub const Q4_K: Format = Format { kind: 12, weights: 256, bytes: 144, exponents: &[(1, 0x0c), (3, 0x18)] };
pub const Q6_K: Format = Format { kind: 14, weights: 256, bytes: 210, exponents: &[(209, 0x08)] };

pub fn text(text: &str) -> Vec<u8> {
    [&8u32.to_le_bytes()[..], &string(text)].concat()
}

#[allow(dead_code, reason = "other crates' tests share this file")]
pub fn flag(flag: bool) -> Vec<u8> {
    vec![7, 0, 0, 0, flag.into()]
}

pub fn number(number: u32) -> Vec<u8> {
    [4, number].map(u32::to_le_bytes).concat()
}

pub fn list(kind: u32, items: impl ExactSizeIterator<Item = Vec<u8>>) -> Vec<u8> {
    let head = [9, kind, items.len() as u32, 0].map(u32::to_le_bytes).concat();
    head.into_iter().chain(items.flatten()).collect()
}

pub fn string(text: &str) -> Vec<u8> {
    [&(text.len() as u64).to_le_bytes()[..], text.as_bytes()].concat()
}
