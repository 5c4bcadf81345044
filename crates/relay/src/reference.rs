//! `relay reference`: the single-machine run. No swarm code is involved.

use std::io::{self, BufRead};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::Context;
use relay_model::{ChatMessage, Generated, Model, ModelSpec, Reference, Sampling};
use serde::{Deserialize, Serialize};

use crate::failure::BadInput;
use crate::flags::DEFAULT_MODEL;
use crate::output::json_line;

const EXAMPLE: &str = r#"{"prompt":[1,2,3],"seed":7,"temperature":0.8,"max_tokens":16}"#;

/// How far reading may run ahead of writing: far enough that one long session idles no core.
const READ_AHEAD: usize = 4096;

#[derive(clap::Args)]
#[command(after_help = format!(
    "Reads lines like {EXAMPLE} from stdin, with \"top_k\" and \"top_p\" if wanted, \
     and answers each in order with {{\"tokens\":[…],\"digest\":\"…\"}}. The prompt may also be a text, \
     or a list of {{\"role\":…,\"content\":…}}; the answer then adds its ids and the text that follows. \
     \"logits\":true adds those of the first token."
))]
pub struct Args {
    /// A .gguf file, a Hugging Face folder, seeded:N or hashed:N
    #[arg(long, env = "RELAY_MODEL", default_value = DEFAULT_MODEL)]
    model: ModelSpec,
}

#[derive(Deserialize)]
struct Question {
    prompt: Prompt,
    max_tokens: u32,
    #[serde(default)]
    seed: u64,
    #[serde(default)]
    temperature: f32,
    #[serde(default)]
    top_k: u32,
    top_p: Option<f32>,
    #[serde(default)]
    logits: bool,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "a prompt is token ids, a text, or a list of messages")]
enum Prompt {
    Ids(Vec<u32>),
    Text(String),
    Chat(Vec<ChatMessage>),
}

#[derive(Serialize)]
struct Answer {
    tokens: Vec<u32>,
    digest: String,
    #[serde(flatten)]
    words: Option<Words>,
    #[serde(skip_serializing_if = "Option::is_none")]
    logits: Option<Vec<f32>>,
}

/// For a prompt that was not given as ids.
#[derive(Serialize)]
struct Words {
    prompt: Vec<u32>,
    text: String,
}

/// Answers each line as soon as those before it are answered, so a script may ask one at a time.
pub fn run(args: Args) -> anyhow::Result<()> {
    let model = Arc::new(Model::open(&args.model)?);
    let reference = Arc::new(Reference::new(model.clone())?);
    let (queue, answers) = mpsc::sync_channel(READ_AHEAD);
    // A thread that waits for its helpers takes up another session, on the same stack. This bounds that.
    let (vacate, seats) = mpsc::channel();
    (0..2 * rayon::current_num_threads()).try_for_each(|_| vacate.send(()))?;
    let reader = thread::spawn(move || {
        for (number, line) in (1..).zip(io::stdin().lock().split(b'\n')) {
            let line = line?;
            if line.trim_ascii().is_empty() {
                continue;
            }
            let (question, prompt) =
                Question::parse(&line, &model).with_context(|| format!("line {number}"))?;
            let (reply, answer) = mpsc::channel();
            if queue.send(answer).is_err() {
                break;
            }
            seats.recv()?;
            let (model, reference, vacate) = (model.clone(), reference.clone(), vacate.clone());
            rayon::spawn_fifo(move || {
                let _ = reply.send(question.answer(prompt, &model, &reference));
                let _ = vacate.send(());
            });
        }
        anyhow::Ok(())
    });
    for answer in answers {
        json_line(&answer.recv()?)?;
    }
    reader.join().expect("the reader does not panic")
}

impl Question {
    /// With its prompt as ids.
    fn parse(line: &[u8], model: &Model) -> anyhow::Result<(Question, Vec<u32>)> {
        let question: Question = serde_json::from_slice(line)
            .map_err(|error| BadInput(format!("{error}; write lines like {EXAMPLE}")))?;
        let prompt = match &question.prompt {
            Prompt::Ids(ids) => ids.clone(),
            Prompt::Text(text) => model.encode(text),
            Prompt::Chat(messages) => model.chat_prompt(messages)?,
        };
        // A checker may ask for no tokens: that gives the digest of a session that delivered none.
        model.info().check_prompt(&prompt, question.max_tokens.max(1))?;
        Ok((question, prompt))
    }

    fn answer(&self, prompt: Vec<u32>, model: &Model, reference: &Reference) -> Answer {
        let Question { seed, temperature, top_k, top_p, .. } = *self;
        let sampling = Sampling { top_k, top_p: top_p.unwrap_or(1.0), ..Sampling::new(seed, temperature) };
        let Generated { tokens, digest } = reference.run(&prompt, &sampling, self.max_tokens);
        let logits = self.logits.then(|| reference.logits(&prompt));
        let words = (!matches!(self.prompt, Prompt::Ids(_))).then(|| {
            let bytes: Vec<u8> = tokens.iter().flat_map(|&token| model.token_bytes(token)).collect();
            Words { prompt, text: String::from_utf8_lossy(&bytes).into() }
        });
        Answer { tokens, digest: digest.to_string(), words, logits }
    }
}
