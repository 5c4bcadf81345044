//! Models from strangers: opened, and if they pass, loaded and run.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use relay_chat::{ChatMessage, ChatModel};
use relay_model::{Checkpoint, Model, ModelSpec, Part, Reference, Sampling, export};
use serde_json::json;
use tempfile::{TempDir, tempdir};

/// Zeros after a header, so that the input need not spell out the weights of a small model.
const WEIGHT_BYTES: u64 = 32 << 10;

/// An input to [`folder`] is these files, with a form feed after each. An empty one is left out.
const FILES: [&str; 7] = [
    "config.json",
    "model.safetensors",
    "tokenizer.json",
    "tokenizer_config.json",
    "chat_template.jinja",
    "generation_config.json",
    "model.safetensors.index.json",
];

/// A model with a tokenizer, a template and an end token, as a gateway would have.
pub static CHAT_MODEL: LazyLock<Arc<Model>> = LazyLock::new(|| {
    let scratch = scratch();
    let dir = scratch.path().join("model");
    export(&Model::open(&ModelSpec::Seeded(1)).unwrap(), &dir).unwrap();
    let tokenizer = json!({
        "pre_tokenizer": {"type": "Digits", "individual_digits": true},
        "model": {"type": "BPE", "vocab": {"?": 0, "h": 1, "i": 2, "hi": 3, "$": 4}, "merges": ["h i"], "unk_token": "?"},
    });
    let template = "{% for m in messages %}{% if m.role == 'tool' %}{{ raise_exception(m.content) }}{% endif %}\
        {{ m.role.upper() }} {{ m.content.strip() }}${% endfor %}";
    write(&dir.join("tokenizer.json"), tokenizer.to_string().as_bytes(), 0);
    write(&dir.join("chat_template.jinja"), template.as_bytes(), 0);
    write(&dir.join("generation_config.json"), br#"{"eos_token_id": 4}"#, 0);
    let model = Model::open(&ModelSpec::Path(dir)).unwrap();
    model.load_ends().unwrap();
    Arc::new(model)
});

/// A GGUF file. One of odd length gets no weights, and so ends anywhere.
pub fn gguf(input: &[u8]) {
    let dir = scratch();
    let path = dir.path().join("model.gguf");
    write(&path, input, if input.len().is_multiple_of(2) { WEIGHT_BYTES } else { 0 });
    open_and_run(&path);
}

/// A Hugging Face folder. A safetensors header that starts as JSON is given its length and its weights.
pub fn folder(input: &[u8]) {
    let dir = scratch();
    for (name, bytes) in FILES.into_iter().zip(input.split(|&byte| byte == b'\x0c')) {
        let path = dir.path().join(name);
        match (name, bytes) {
            (_, []) => {}
            ("model.safetensors", [b'{', ..]) => {
                write(&path, &[&(bytes.len() as u64).to_le_bytes(), bytes].concat(), WEIGHT_BYTES)
            }
            _ => write(&path, bytes, 0),
        }
    }
    open_and_run(dir.path());
}

/// The manifest that a swarm's founder wrote, and all that a volunteer does with it before any weights come.
/// The input's last bytes double as a chunk that somebody asks for or gives.
pub fn manifest(input: &[u8]) {
    let (hash, nowhere) = (blake3::hash(input).into(), Path::new("/dev/null"));
    let Ok(checkpoint) = Checkpoint::fetched("model", hash, input.into(), nowhere) else { return };
    if let Ok(chunk) = postcard::from_bytes(&input[input.len() - 4..]) {
        assert_eq!(checkpoint.read_chunk(chunk), None);
        assert!(checkpoint.write_chunk(chunk, input).is_err());
    }
    assert!(!checkpoint.lacking(Part::Ends).is_empty());
    let model = Model::from(checkpoint);
    // A volunteer loads only what fits in the memory that it offers.
    let footprint = model.footprint();
    if footprint.block.max(footprint.ends) <= WEIGHT_BYTES {
        model.measure(1).unwrap();
        assert!(model.load_block(0).is_err());
    }
}

fn open_and_run(path: &Path) {
    let Ok(model) = Model::open(&ModelSpec::Path(path.into())).map(Arc::new) else { return };
    let Ok(reference) = Reference::new(model.clone()) else { return };
    let chat = model.chat_prompt(&[ChatMessage::new("user", " hi")]).map(|(prompt, _)| prompt);
    let prompts = [chat.unwrap_or_default(), model.encode("hi é1</s>"), vec![0]];
    let prompt = prompts.iter().find(|prompt| model.info().check_prompt(prompt, 1).is_ok());
    if let Some(prompt) = prompt {
        for token in reference.run(&prompt[..1], &Sampling::new(7, 0.8), 1).tokens {
            model.token_bytes(token);
        }
    }
}

fn scratch() -> TempDir {
    tempdir().expect("there is a folder for temporary files")
}

fn write(path: &Path, bytes: &[u8], zeros: u64) {
    let mut file = File::create(path).unwrap();
    file.write_all(bytes).unwrap();
    file.set_len(bytes.len() as u64 + zeros).unwrap();
}
