//! `relay reference`: the single-machine run. No swarm code is involved.

use std::io::{self, BufRead};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::Context;
use relay_model::{Model, ModelInfo, ModelSpec, Reference, Sampling};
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
     and answers each in order with {{\"tokens\":[…],\"digest\":\"…\"}}."
))]
pub struct Args {
    /// The model to run
    #[arg(long, env = "RELAY_MODEL", default_value = DEFAULT_MODEL)]
    model: ModelSpec,
}

#[derive(Deserialize)]
struct Question {
    prompt: Vec<u32>,
    max_tokens: u32,
    #[serde(default)]
    seed: u64,
    #[serde(default)]
    temperature: f32,
    #[serde(default)]
    top_k: u32,
    top_p: Option<f32>,
}

#[derive(Serialize)]
struct Answer {
    tokens: Vec<u32>,
    digest: String,
}

/// Answers each line as soon as those before it are answered, so a script may ask one at a time.
pub fn run(args: Args) -> anyhow::Result<()> {
    let model = Arc::new(Model::open(&args.model)?);
    let reference = Arc::new(Reference::new(model.clone())?);
    let (queue, answers) = mpsc::sync_channel(READ_AHEAD);
    let reader = thread::spawn(move || {
        for (number, line) in (1..).zip(io::stdin().lock().split(b'\n')) {
            let line = line?;
            if line.trim_ascii().is_empty() {
                continue;
            }
            let question = Question::parse(&line, model.info()).with_context(|| format!("line {number}"))?;
            let (reply, answer) = mpsc::channel();
            if queue.send(answer).is_err() {
                break;
            }
            let reference = reference.clone();
            rayon::spawn_fifo(move || drop(reply.send(question.answer(&reference))));
        }
        anyhow::Ok(())
    });
    for answer in answers {
        json_line(&answer.recv()?)?;
    }
    reader.join().expect("the reader does not panic")
}

impl Question {
    fn parse(line: &[u8], model: &ModelInfo) -> anyhow::Result<Question> {
        let question: Question = serde_json::from_slice(line)
            .map_err(|error| BadInput(format!("{error}; write lines like {EXAMPLE}")))?;
        // A checker may ask for no tokens: that gives the digest of a session that delivered none.
        model.check_prompt(&question.prompt, question.max_tokens.max(1))?;
        Ok(question)
    }

    fn answer(&self, reference: &Reference) -> Answer {
        let Question { seed, temperature, top_k, top_p, .. } = *self;
        let sampling = Sampling { seed, temperature, top_k, top_p: top_p.unwrap_or(1.0) };
        let generated = reference.run(&self.prompt, &sampling, self.max_tokens);
        Answer { tokens: generated.tokens, digest: generated.digest.to_string() }
    }
}
