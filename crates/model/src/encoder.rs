//! Runs a checkpoint's tokenizer in a sandbox. Its steps are a stranger's program: they can panic, search without end,
//! or double a text again and again.

use crate::sandbox::{Cost, Failure, Sandbox, Service, lock};
use crate::text::{self, Vocabulary};
use crate::{InputError, controls};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Mutex;
use std::time::Duration;
use tokenizers::Tokenizer;

/// The largest real files, of over 30 MB, take a few seconds and a third of this memory.
const MOST_TO_LOAD: Cost = Cost { cpu: Duration::from_secs(30), bytes: 1_500_000_000 };
/// What any text may take, and what each of its bytes adds. Real tokenizers need a fifth of the time.
const MOST_TO_ENCODE: Cost = Cost { cpu: Duration::from_secs(2), bytes: 100_000_000 };
const CPU_PER_BYTE: Duration = Duration::from_micros(10);
/// A tokenizer takes about 500 bytes for each token, and a token has at least one byte.
const BYTES_PER_TOKEN: usize = 1000;
/// A longer text goes to a second process, so that it holds up no short ones.
const SHORT_TEXT_BYTES: usize = 256 << 10;
/// Long texts are first counted in pieces of this size.
const PIECE_BYTES: usize = 32 << 10;

pub struct Encoder {
    json: String,
    /// For short texts, and for long ones.
    processes: [Mutex<Process>; 2],
}

#[derive(Default)]
struct Process {
    sandbox: Sandbox<Tokenizing>,
    /// Its size once it has the tokenizer.
    loaded_bytes: Option<usize>,
}

#[derive(Default)]
pub struct Tokenizing(Option<Tokenizer>);

#[derive(Serialize, Deserialize)]
pub enum Request {
    Load { json: String, vocabulary: u32 },
    Encode { text: String, reading: Reading, most_tokens: usize },
}

/// How a text is to be read.
#[derive(Serialize, Deserialize)]
pub enum Reading {
    /// With the first and the end token that the tokenizer asks for.
    Whole,
    Bare,
    /// Bare, and with this [wedge](crate::controls) in what is to stay text.
    Parted(String),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Loaded(Vocabulary),
    Tokens(Vec<u32>),
    TooMany,
    Refused(String),
}

impl Encoder {
    /// `vocabulary` is the number of the model's tokens.
    pub fn load(json: String, vocabulary: u32) -> Result<(Encoder, Vocabulary), String> {
        let mut process = Process::default();
        match process.load(&json, vocabulary).map_err(|failure| failure.to_string())? {
            Reply::Loaded(vocabulary) => {
                Ok((Encoder { json, processes: [process.into(), Mutex::default()] }, vocabulary))
            }
            Reply::Refused(problem) => Err(problem),
            _ => unreachable!("those answer a text"),
        }
    }

    pub fn encode(&self, text: &str, reading: Reading, most_tokens: usize) -> Result<Vec<u32>, InputError> {
        let mut process = lock(&self.processes[usize::from(text.len() > SHORT_TEXT_BYTES)]);
        match process.encode(&self.json, text, reading, most_tokens) {
            Ok(Reply::Tokens(tokens)) => Ok(tokens),
            Ok(Reply::TooMany) => Err(InputError::too_many_tokens(most_tokens)),
            Ok(Reply::Refused(reason)) => Err(InputError::Tokenizer { reason }),
            Ok(Reply::Loaded(_)) => unreachable!("that answers a file"),
            Err(Failure::CannotStart(reason)) => Err(InputError::NoProcess { reason }),
            Err(failure) if text.len() > SHORT_TEXT_BYTES => {
                Err(InputError::TooMuchText { reason: format!("the tokenizer cannot take it, as {failure}") })
            }
            Err(failure) => Err(InputError::Tokenizer { reason: failure.to_string() }),
        }
    }
}

impl fmt::Debug for Encoder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Encoder").finish_non_exhaustive()
    }
}

impl Process {
    fn load(&mut self, json: &str, vocabulary: u32) -> Result<Reply, Failure> {
        let reply = self.sandbox.call(Request::Load { json: json.into(), vocabulary }, MOST_TO_LOAD)?;
        self.loaded_bytes = matches!(reply, Reply::Loaded(_)).then(|| self.sandbox.last_cost().bytes);
        Ok(reply)
    }

    fn encode(
        &mut self,
        json: &str,
        text: &str,
        reading: Reading,
        most_tokens: usize,
    ) -> Result<Reply, Failure> {
        if self.sandbox.has_ended() || self.loaded_bytes.is_none() {
            self.loaded_bytes = None;
            self.load(json, 0)?;
        }
        let Some(loaded_bytes) = self.loaded_bytes.take() else {
            return Ok(Reply::Refused("it no longer loads".into()));
        };
        // What an earlier, longer text took may still be resident, so the same is allowed for each of its kind.
        let tokens = if text.len() > SHORT_TEXT_BYTES { most_tokens } else { SHORT_TEXT_BYTES };
        let most = Cost {
            cpu: MOST_TO_ENCODE.cpu + CPU_PER_BYTE * text.len().try_into().unwrap_or(u32::MAX),
            bytes: loaded_bytes + MOST_TO_ENCODE.bytes + BYTES_PER_TOKEN * tokens,
        };
        let reply = self.sandbox.call(Request::Encode { text: text.into(), reading, most_tokens }, most)?;
        self.loaded_bytes = Some(loaded_bytes);
        Ok(reply)
    }
}

impl Service for Tokenizing {
    const NAME: &str = "tokenizer";
    type Request = Request;
    type Reply = Reply;

    fn handle(&mut self, request: Request) -> Reply {
        let reply = match request {
            Request::Load { json, vocabulary } => {
                text::load(&json, vocabulary).map(|(tokenizer, vocabulary)| {
                    self.0 = Some(tokenizer);
                    Reply::Loaded(vocabulary)
                })
            }
            Request::Encode { text, reading, most_tokens } => {
                encode(self.0.as_ref().expect("it is loaded first"), &text, reading, most_tokens)
            }
        };
        reply.unwrap_or_else(|error| Reply::Refused(error.to_string().chars().take(500).collect()))
    }
}

fn encode(
    tokenizer: &Tokenizer,
    text: &str,
    reading: Reading,
    most_tokens: usize,
) -> tokenizers::Result<Reply> {
    if text.len() > most_tokens {
        let (mut count, wedge) = (0, if let Reading::Parted(wedge) = &reading { Some(wedge) } else { None });
        let joined = wedge.map(|wedge| text.replace(wedge, ""));
        for piece in joined.as_deref().unwrap_or(text).as_bytes().chunks(PIECE_BYTES) {
            count += tokenizer.encode_fast(String::from_utf8_lossy(piece), false)?.len();
            if count > most_tokens {
                return Ok(Reply::TooMany);
            }
        }
    }
    let tokens = match reading {
        Reading::Parted(wedge) => controls::encode(tokenizer, text, &wedge)?,
        _ => tokenizer.encode_fast(text, matches!(reading, Reading::Whole))?.get_ids().into(),
    };
    Ok(if tokens.len() > most_tokens { Reply::TooMany } else { Reply::Tokens(tokens) })
}
