//! A model's two ends, and the way to its blocks.

use crate::block::Weights;
use crate::checkpoint::PartWeights;
use crate::decoder::{Config, Embedding, Head, Layer, Source};
use crate::device::{Device, DeviceWeights, Offload};
use crate::seeded::Seeded;
use crate::text::{TemplateSource, Text, TextSettings};
use crate::{
    Block, CacheCost, Checkpoint, History, InputError, Kernels, ModelError, ModelInfo, ModelSpec, Recurrence,
};
use crate::{
    KvFormat, NotFinite, Outline, Part, Precision, RowShape, Sampling, hashed, known_answer, seeded,
};
use rayon::prelude::*;
use std::sync::{Arc, LazyLock, OnceLock};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Part of every quantised checkpoint's id. Raise it whenever the golden digests change, so that peers whose bits
/// differ never share a swarm.
const ARITHMETIC_REVISION: u64 = 4;
/// The same for checkpoints in floats, whose bits revision 4 left as they were.
const FLOATS_REVISION: u64 = 3;
/// The same for `seeded` and `hashed`, whose bits revisions 2 to 4 left as they were.
const BUILT_IN_REVISION: u64 = 1;

/// A tokenizer takes about 500 bytes for each token. The lower end is about as many as 2 MiB of English have, and the
/// upper holds whatever context a checkpoint claims.
const MOST_TOKENS: std::ops::RangeInclusive<usize> = 1 << 19..=1 << 21;

/// An open model: its embedding, head and tokenizer. Blocks are loaded one by one, by who needs them.
#[derive(Debug)]
pub struct Model {
    info: ModelInfo,
    kernels: Kernels,
    pub(crate) origin: Origin,
    /// Each is loaded when it is first needed, so a peer in the middle of the chain has none, and no peer has the tokenizer.
    embedding: OnceLock<Embedding>,
    head: OnceLock<Box<Head>>,
    text: OnceLock<Box<(Text, ModelInfo)>>,
    pub(crate) offload: OnceLock<Offload>,
}

/// Where its weights come from.
#[derive(Debug)]
pub(crate) enum Origin {
    Seeded(Config),
    Hashed,
    Checkpoint(Arc<Checkpoint>),
}

impl Model {
    /// Opens a model without loading any block. A checkpoint is read through once, to [hash](Outline::hash) it.
    pub fn open(spec: &ModelSpec) -> Result<Model, ModelError> {
        Self::open_with(spec, Kernels::best())
    }

    /// Opens a model that computes with one instruction set, to show that it makes no difference.
    pub fn open_with(spec: &ModelSpec, kernels: Kernels) -> Result<Model, ModelError> {
        let (origin, blocks) = match *spec {
            ModelSpec::Seeded(blocks) => (Origin::Seeded(seeded::config(blocks)), blocks),
            ModelSpec::Hashed(blocks) | ModelSpec::Ragged(blocks) => (Origin::Hashed, blocks),
            _ => return Ok(Model { kernels, ..Outline::read(spec)?.hash(None, |_, _| {})?.into() }),
        };
        let (width, vocabulary, context) = match &origin {
            Origin::Seeded(config) => (config.width, config.vocabulary as u32, config.context),
            _ => (hashed::WIDTH, hashed::VOCABULARY, hashed::CONTEXT),
        };
        let name = spec.to_string();
        let id = xxh3_64_with_seed(name.as_bytes(), BUILT_IN_REVISION);
        let info = ModelInfo {
            name,
            id,
            manifest: None,
            precision: Precision::Full,
            blocks,
            width,
            vocabulary,
            context,
            end_tokens: Vec::new(),
            recurrence: None,
            upkeep: 0,
            inputs: matches!(spec, ModelSpec::Ragged(_))
                .then(|| (0..blocks).map(hashed::ragged_input).collect()),
        };
        Ok(Model { kernels, ..Model::new(info, origin) })
    }

    fn new(info: ModelInfo, origin: Origin) -> Model {
        let (embedding, head, text, offload) = Default::default();
        Model { info, kernels: Kernels::best(), origin, embedding, head, text, offload }
    }

    /// Lets a model whose manifest came from a swarm take its weights from these files on the web too. That they
    /// have its shape is checked now, and that they have its bytes as each chunk is read.
    pub fn with_origin(self, files: Outline) -> Result<Model, ModelError> {
        let Origin::Checkpoint(checkpoint) = &self.origin else {
            return Err(files.mismatch(&self.info.name));
        };
        checkpoint.set_origin(files)?;
        Ok(self)
    }

    /// The model's identity and outer shape. The end tokens that only its tokenizer names are among them once the
    /// [ends are loaded](Self::load_ends), as they are before any session.
    pub fn info(&self) -> &ModelInfo {
        self.text.get().map_or(&self.info, |text| &text.1)
    }

    /// Its files, unless its weights come from a seed.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        match &self.origin {
            Origin::Checkpoint(checkpoint) => Some(checkpoint),
            _ => None,
        }
    }

    /// Loads the head and the tokenizer. Otherwise the first method to
    /// need them loads them, and panics if it cannot.
    pub fn load_ends(&self) -> Result<(), ModelError> {
        let (Some(config), None) = (self.config(), self.text.get()) else { return Ok(()) };
        self.load_head(config)?;
        let text = match self.checkpoint() {
            None => Text::default(),
            Some(checkpoint) => {
                let text = PartWeights::load(checkpoint, Part::Ends, PartWeights::rest)?;
                let text = TextSettings::from_bytes(&text).map_err(Into::into);
                let text = text.and_then(|text| Text::new(text, self.info.vocabulary));
                text.map_err(|error| ModelError::Tokenizer { problem: error.to_string() })?
            }
        };
        let info = ModelInfo { end_tokens: text.end_tokens(&self.info.end_tokens), ..self.info.clone() };
        let _ = self.text.set(Box::new((text, info)));
        Ok(())
    }

    fn load_head(&self, config: &Config) -> Result<&Head, ModelError> {
        if let Some(head) = self.head.get() {
            return Ok(head);
        }
        let tied = config.tied_head.then(|| self.load_embedding(config)).transpose()?;
        let head = match self.checkpoint() {
            None => Head::load(config, self.kernels, &Seeded::ends(config), tied),
            Some(checkpoint) => {
                let build = |weights: &PartWeights<'_>| Head::load(config, self.kernels, weights, tied);
                let head = PartWeights::load(checkpoint, Part::Ends, build)?;
                if let Some(offload) = self.offload.get() {
                    offload.load_head(checkpoint, head.norm_weights())?;
                }
                head
            }
        };
        Ok(self.head.get_or_init(|| Box::new(head)))
    }

    fn load_embedding(&self, config: &Config) -> Result<&Embedding, ModelError> {
        if let Some(embedding) = self.embedding.get() {
            return Ok(embedding);
        }
        let embedding = match self.checkpoint() {
            None => Embedding::load(config, self.kernels, &Seeded::ends(config)),
            Some(checkpoint) => PartWeights::load(checkpoint, Part::Embedding, |weights| {
                Embedding::load(config, self.kernels, weights)
            })?,
        };
        Ok(self.embedding.get_or_init(|| embedding))
    }

    /// Whether this machine gets the known answers to a few sums, in a millisecond or so.
    pub fn check_arithmetic(&self) -> Result<(), ModelError> {
        known_answer::check(self.kernels, self.checkpoint().is_some())
    }

    /// Loads one block's weights, for the CPU.
    pub fn load_block(&self, index: u16) -> Result<Block, ModelError> {
        self.load_ends_beside(index)?;
        let Origin::Checkpoint(checkpoint) = &self.origin else { return Ok(self.block_without_files(index)) };
        let build = |weights: &PartWeights<'_>| self.block_of(&checkpoint.manifest.config, index, weights);
        PartWeights::load_to_keep(checkpoint, Part::Block(index), build)
    }

    pub(crate) fn load_block_on(&self, device: &dyn Device, index: u16) -> Result<DeviceWeights, ModelError> {
        self.load_ends_beside(index)?;
        let checkpoint = self.checkpoint().expect("only a checkpoint has a device");
        Ok(PartWeights::load(checkpoint, Part::Block(index), |weights| device.load_block(index, weights))??)
    }

    /// The first block comes with the embedding, and the last with the head.
    fn load_ends_beside(&self, index: u16) -> Result<(), ModelError> {
        if index >= self.info.blocks {
            return Err(ModelError::NoSuchBlock { index, blocks: self.info.blocks });
        }
        if let (0, Some(config)) = (index, self.config()) {
            self.load_embedding(config)?;
        }
        if let Some(config) = self.config().filter(|_| index + 1 == self.info.blocks) {
            self.load_head(config)?;
        }
        Ok(())
    }

    /// Runs `work` among the threads that a checkpoint computes on. That changes no result, but spares
    /// each of its matrices the trip there and back.
    pub fn on_threads<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        if self.checkpoint().is_some() { relay_kernels::on_threads(work) } else { work() }
    }

    /// The first block's inputs for `tokens`, each as [`embed`](Self::embed) writes it.
    pub fn embed_all(&self, tokens: impl IntoIterator<Item = u32, IntoIter: ExactSizeIterator>) -> Vec<f32> {
        let (tokens, length) = (tokens.into_iter(), self.info.input(0).len());
        let mut rows = vec![0.0; tokens.len() * length];
        tokens.zip(rows.chunks_exact_mut(length)).for_each(|(token, row)| self.embed(token, row));
        rows
    }

    /// Writes the first block's [input](ModelInfo::input) for `token`, which must be in the vocabulary. Only a holder of the
    /// first block can count on having the embedding: it panics if that cannot be loaded.
    pub fn embed(&self, token: u32, out: &mut [f32]) {
        assert!(token < self.info.vocabulary, "token {token} is outside the vocabulary");
        assert_eq!(out.len(), self.info.input(0).len(), "the row has the first block's shape");
        let (out, integers) = out.split_at_mut(self.info.width);
        integers.fill(token as f32);
        match self.config() {
            Some(config) => self.load_embedding(config).expect("block 0 is loaded first").embed(token, out),
            None => out.copy_from_slice(&hashed::embed(token)),
        }
    }

    /// Applies the final norm to outputs of the last block, `[positions][width]`.
    pub fn final_norm(&self, activations: &[f32]) -> Vec<f32> {
        self.head().map_or_else(|| activations.to_vec(), |head| head.final_norm(activations))
    }

    /// Applies the final norm and the head to outputs of the last block, giving `[positions][vocabulary]`.
    pub fn logits(&self, activations: &[f32]) -> Vec<f32> {
        match self.head() {
            Some(head) => {
                let on_device = self.offload.get().and_then(|offload| offload.logits(activations));
                let mut logits = on_device.unwrap_or_else(|| head.products(activations));
                head.cap(&mut logits);
                logits
            }
            None => activations.chunks(hashed::WIDTH).flat_map(hashed::logits).collect(),
        }
    }

    /// The token that follows the last block's output at `position`.
    pub fn sample(
        &self,
        activation: &[f32],
        sampling: &Sampling,
        position: u32,
        history: &History,
    ) -> Result<u32, NotFinite> {
        self.sample_from(activation, || self.logits(activation), sampling, position, history)
    }

    /// The same, for a caller that may have the activation's logits already.
    pub fn sample_from<L: AsRef<[f32]>>(
        &self,
        activation: &[f32],
        logits: impl FnOnce() -> L,
        sampling: &Sampling,
        position: u32,
        history: &History,
    ) -> Result<u32, NotFinite> {
        // The hashed model's shortcut knows nothing of biases and penalties.
        if self.head().is_none() && sampling.logit_bias.is_empty() && !sampling.needs_history() {
            return NotFinite::check(activation).map(|()| hashed::sample(activation, sampling, position));
        }
        let logits = logits();
        NotFinite::check(logits.as_ref()).map(|()| sampling.pick(logits.as_ref(), position, history))
    }

    /// What [`sample`](Self::sample) gives for each set of arguments. A real model's head is as large as several
    /// blocks, and this reads it only once.
    pub fn sample_each(&self, draws: &[(&[f32], &Sampling, u32, &History)]) -> Vec<Result<u32, NotFinite>> {
        if self.checkpoint().is_none() || draws.is_empty() {
            return draws.iter().map(|&(row, how, at, history)| self.sample(row, how, at, history)).collect();
        }
        let logits = self.logits(&Vec::from_iter(draws.iter().map(|draw| draw.0)).concat());
        let rows = logits.par_chunks_exact(self.info.vocabulary as usize).zip(draws);
        rows.map(|(logits, &(row, how, at, history))| self.sample_from(row, || logits, how, at, history))
            .collect()
    }

    /// Turns text into tokens. `with_start` adds the token that the model starts texts with, if it has one.
    /// Without a checkpoint's tokenizer, each byte is a token.
    pub fn try_encode(&self, text: &str, with_start: bool) -> Result<Vec<u32>, InputError> {
        self.text().tokens(text, with_start, self.most_tokens())
    }

    /// The same with the start, for a program's own texts. They may be longer, and one that is refused gives no tokens.
    pub fn encode(&self, text: &str) -> Vec<u32> {
        self.text().tokens(text, true, *MOST_TOKENS.end()).unwrap_or_default()
    }

    /// The same, and it adds no token of its own.
    pub fn encode_bare(&self, text: &str) -> Vec<u32> {
        self.text().tokens(text, false, *MOST_TOKENS.end()).unwrap_or_default()
    }

    /// How many tokens a text may have. Twice the context, so that a text that is too long can be measured.
    pub fn most_tokens(&self) -> usize {
        (2 * self.info.context as usize).clamp(*MOST_TOKENS.start(), *MOST_TOKENS.end())
    }

    /// The spellings that are markup only as one token.
    pub fn markers(&self) -> &crate::controls::Controls {
        self.text().markers(&self.info.end_tokens)
    }

    /// What its chat template is made of.
    pub fn template_source(&self) -> TemplateSource<'_> {
        self.text().template_source(&self.info().end_tokens)
    }

    /// How its files say to sample from it, with the seed 0. Like a request's settings, these are a stranger's word.
    pub fn recommended_sampling(&self) -> Option<Sampling> {
        self.text().recommended_sampling().filter(|it| it.check(self.info.vocabulary).is_ok()).cloned()
    }

    /// A token's text, which may be only part of a UTF-8 character. It does not depend on the tokens
    /// around it, so a stream never takes text back. Empty for control tokens and outside the vocabulary.
    pub fn token_bytes(&self, token: u32) -> Vec<u8> {
        self.text().token_bytes(token)
    }

    /// A token as it is written in a prompt. Unlike [`token_bytes`](Self::token_bytes) it spells out control
    /// tokens, such as `<|im_end|>`.
    pub fn token_spelling(&self, token: u32) -> Vec<u8> {
        self.text().token_spelling(token)
    }

    /// The text that begins with these `tokens`, without the space that SentencePiece puts before one.
    pub fn spell_text(&self, tokens: &[u32], with_controls: bool) -> Vec<u8> {
        self.text().decode(tokens, with_controls)
    }

    /// The tokens that the model starts texts with.
    pub fn start_tokens(&self) -> &[u32] {
        self.text().opening()
    }

    /// A block, with zeros in place of any weights that would come from files.
    pub(crate) fn block_without_files(&self, index: u16) -> Block {
        match &self.origin {
            Origin::Seeded(config) => self.block_of(config, index, &Seeded::block(config, index)),
            Origin::Hashed if self.info.inputs.is_some() => {
                Block(Weights::Ragged { index, shapes: [index, index + 1].map(|it| self.info.input(it)) })
            }
            Origin::Hashed => Block(Weights::Hashed { index }),
            Origin::Checkpoint(checkpoint) => {
                let zeros = PartWeights::blank(checkpoint, Part::Block(index));
                self.block_of(&checkpoint.manifest.config, index, &zeros)
            }
        }
    }

    pub(crate) fn kv_format(&self) -> KvFormat {
        self.checkpoint().map_or(self.info.precision.into(), |checkpoint| checkpoint.manifest.kv_format())
    }

    fn block_of(&self, config: &Config, index: u16, source: &dyn Source) -> Block {
        Block(Weights::Decoder(Box::new(Layer::load(config, self.kernels, self.kv_format(), index, source))))
    }

    /// `None` for `hashed`.
    fn config(&self) -> Option<&Config> {
        match &self.origin {
            Origin::Seeded(config) => Some(config),
            Origin::Hashed => None,
            Origin::Checkpoint(checkpoint) => Some(&checkpoint.manifest.config),
        }
    }

    /// `None` for `hashed`.
    fn head(&self) -> Option<&Head> {
        self.config()
            .map(|config| self.load_head(config).expect("`load_ends` comes first, where it may fail"))
    }

    /// Its tokenizer, and what goes with that.
    pub fn text(&self) -> &Text {
        static BYTES: LazyLock<Text> = LazyLock::new(Text::default);
        self.load_ends().expect("`load_ends` comes first, where it may fail");
        self.text.get().map_or(&BYTES, |text| &text.0)
    }
}

impl From<Checkpoint> for Model {
    fn from(checkpoint: Checkpoint) -> Model {
        let (config, format) = (&checkpoint.manifest.config, checkpoint.manifest.kv_format());
        let revision = if format == KvFormat::Integers { ARITHMETIC_REVISION } else { FLOATS_REVISION };
        let Config { width, vocabulary, context, .. } = *config;
        let inputs: Arc<[RowShape]> = config.boundaries().map(|boundary| boundary.shape()).collect();
        let info = ModelInfo {
            name: checkpoint.name.clone(),
            id: xxh3_64_with_seed(&checkpoint.hash(), revision),
            manifest: Some(checkpoint.hash()),
            precision: format.precision(),
            blocks: config.blocks(),
            width,
            vocabulary: vocabulary as u32,
            context,
            end_tokens: checkpoint.manifest.end_tokens.clone(),
            recurrence: CacheCost::of_blocks(config, format)
                .filter_map(CacheCost::recurrence)
                .reduce(Recurrence::max),
            upkeep: config
                .layers
                .iter()
                .map(|layer| layer.attention.upkeep(config.width, format))
                .max()
                .unwrap_or(0),
            inputs: Some(inputs).filter(|inputs| inputs.iter().any(|&row| row != RowShape::plain(width))),
        };
        Model::new(info, Origin::Checkpoint(Arc::new(checkpoint)))
    }
}
