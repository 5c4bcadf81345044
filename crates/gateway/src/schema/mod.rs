//! What the gateway does about a caller's JSON schemas, besides sampling under their grammar.
//!
//! The grammar compiler has no budget and cannot be stopped, so each request is first compiled on trial in a
//! [`sandbox`]. And its grammars have had holes, so each finished answer is also put through a validator. A schema can
//! make that costly too, so it runs in the sandbox as well.

pub mod sandbox;
mod validate;

use std::path::PathBuf;
use std::sync::Arc;

use axum::http::StatusCode;
use futures::TryStreamExt;
use futures::stream::StreamExt;
use relay_model::{AnswerFormat, Chat, GrammarCompiler, Model, ModelSpec, ResponseFormat, Tool, ToolChoice};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use self::sandbox::Failure;
use crate::error::ApiError;
use crate::generation::{Finish, Order, Piece};
use crate::session::batch::Task;
use crate::session::{Caller, Step};

/// An honest check takes milliseconds. A hostile one takes all that the sandbox allows.
const MOST_CHECKS_AT_ONCE: usize = 4;
/// Even the smallest schema makes a new process grow by up to this much.
const ANY_COMPILATION_BYTES: usize = 16 << 20;
/// Most of what compiling takes is scratch.
const GROWTH_PER_KEPT_BYTE: usize = 4;

/// Work whose cost a caller's schema decides.
#[derive(Serialize, Deserialize)]
enum Job {
    Compile {
        answer: Option<Value>,
        tools: Vec<Value>,
        must_call: bool,
        format: Box<AnswerFormat>,
    },
    /// Schemas, each with a text that should follow it.
    Validate(Vec<(Value, String)>),
}

/// What came of a job.
#[derive(Default, Serialize, Deserialize)]
struct Outcome {
    /// What is wrong with a text. What is wrong with a schema is left for the real compilation to say.
    breach: Option<String>,
    /// By how much compiling made the process grow.
    grown_bytes: usize,
}

impl Job {
    fn run(self) -> Outcome {
        match self {
            Job::Compile { answer, tools, must_call, format } => {
                let chat = Chat {
                    tools: tools.into_iter().filter_map(|tool| Tool::try_from(tool).ok()).collect(),
                    response_format: answer.map_or(ResponseFormat::Text, ResponseFormat::Json),
                    tool_choice: if must_call { ToolChoice::Required } else { ToolChoice::Auto },
                    ..Chat::default()
                };
                // The compiler does have a budget for all that depends on the vocabulary, so any model will do.
                let model = Model::open(&ModelSpec::Seeded(1)).expect("the seeded model needs no files");
                let (compiler, before) = (GrammarCompiler::new(Arc::new(model)), sandbox::resident_bytes());
                let _grammar = compiler.compile(&chat, &format);
                Outcome { breach: None, grown_bytes: sandbox::resident_bytes().saturating_sub(before) }
            }
            Job::Validate(pairs) => {
                let breach = pairs.iter().find_map(|(schema, text)| validate::breach(schema, text));
                Outcome { breach, ..Outcome::default() }
            }
        }
    }
}

/// The schemas that a request's finished answers are promised to follow.
#[derive(Default)]
pub struct Schemas {
    answer: Option<Value>,
    strict_tools: Vec<Tool>,
    /// An estimate of the memory that each copy of their grammar takes.
    pub grammar_bytes: usize,
}

impl Schemas {
    /// Each text of a whole choice that is bound by a schema, with that schema.
    fn bind(&self, choice: Piece) -> Vec<(Value, String)> {
        let calls = choice.parts.whole_calls(|_| String::new());
        if calls.is_empty() {
            return self.answer.clone().map(|schema| (schema, choice.parts.text)).into_iter().collect();
        }
        let schema_of = |name: &str| {
            // Where several tools share a name, a call need only fit one.
            let mut named = self.strict_tools.iter().filter(|tool| tool.name == name);
            named.next().filter(|_| named.next().is_none()).map(|tool| tool.parameters.clone())
        };
        calls.into_iter().filter_map(|call| Some((schema_of(&call.name)?, call.arguments))).collect()
    }
}

/// Runs the jobs of one gateway.
pub struct SchemaChecker {
    /// Without it, jobs run in this process, with no limits.
    sandbox: Option<PathBuf>,
    checks: Arc<Semaphore>,
}

impl SchemaChecker {
    pub fn new(sandbox: Option<PathBuf>) -> SchemaChecker {
        SchemaChecker { sandbox, checks: Arc::new(Semaphore::new(MOST_CHECKS_AT_ONCE)) }
    }

    /// Refuses a chat whose grammar is too costly to compile. It blocks while it finds out.
    pub fn admit(&self, chat: &Chat, format: &AnswerFormat) -> Result<Schemas, ApiError> {
        let answer = match &chat.response_format {
            ResponseFormat::Text => None,
            ResponseFormat::Json(schema) => Some(schema.clone()),
        };
        let callable = chat.callable_tools();
        let to_json =
            |tool: &Tool| json!({"name": tool.name, "parameters": tool.parameters, "strict": tool.strict});
        let tools: Vec<Value> = callable.clone().map(to_json).collect();
        let mut grammar_bytes = 0;
        if self.sandbox.is_some() && (answer.is_some() || !tools.is_empty()) {
            let field = if answer.is_some() { "response_format" } else { "tools" };
            let (must_call, format) = (chat.must_call(), Box::new(format.clone()));
            let Outcome { grown_bytes, .. } =
                self.run(Job::Compile { answer: answer.clone(), tools, must_call, format }, field)?;
            grammar_bytes = grown_bytes.saturating_sub(ANY_COMPILATION_BYTES) / GROWTH_PER_KEPT_BYTE;
        }
        Ok(Schemas {
            answer,
            grammar_bytes,
            strict_tools: callable.filter(|tool| tool.strict).cloned().collect(),
        })
    }

    fn run(&self, job: Job, field: &'static str) -> Result<Outcome, ApiError> {
        let Some(program) = &self.sandbox else { return Ok(job.run()) };
        sandbox::run(program, &job).map_err(|failure| match failure {
            Failure::CannotStart(_) => ApiError::unavailable("busy", failure),
            Failure::TooCostly => {
                ApiError::bad_field(field, format_args!("the schema cannot be enforced: {failure}"))
            }
        })
    }
}

/// Passes the pieces of a choice on, but gives an error in place of the last if the choice breaks its schema.
pub fn checked(caller: Caller, order: Arc<Order>, pieces: Task<Piece>) -> Task<Piece> {
    if order.schemas.answer.is_none() && order.schemas.strict_tools.is_empty() {
        return pieces;
    }
    let mut so_far = Piece::default();
    let inspect = move |step: Step<Piece>| {
        let mut pairs = Vec::new();
        if let Step::Output(piece) = &step {
            so_far.parts.text += if so_far.parts.text.is_empty() && order.echo {
                after_echo(piece)
            } else {
                &piece.parts.text
            };
            so_far.parts.calls.extend(piece.parts.calls.iter().cloned());
            if piece.end.as_ref().is_some_and(|end| matches!(end.finish, Finish::Complete | Finish::Called)) {
                pairs = order.schemas.bind(std::mem::take(&mut so_far));
            }
        }
        let (caller, field) =
            (caller.clone(), if order.schemas.answer.is_some() { "response_format" } else { "tools" });
        async move { check(caller, pairs, field).await.map(|()| step) }
    };
    pieces.and_then(inspect).boxed()
}

/// The text of a piece's last token. An echoed prompt comes in one piece with the first generated token.
fn after_echo(piece: &Piece) -> &str {
    let (Some(first), Some(last)) = (piece.tokens.first(), piece.tokens.last()) else {
        return &piece.parts.text;
    };
    piece
        .parts
        .text
        .char_indices()
        .nth(last.offset - first.offset)
        .map_or("", |(start, _)| &piece.parts.text[start..])
}

async fn check(caller: Caller, pairs: Vec<(Value, String)>, field: &'static str) -> Result<(), ApiError> {
    if pairs.is_empty() {
        return Ok(());
    }
    let app = caller.app.clone();
    let turn = app.served.schemas.checks.clone().acquire_owned().await;
    let validate = move |_: &Model| {
        let _turn = turn;
        app.served.schemas.run(Job::Validate(pairs), field)
    };
    let Some(breach) = caller.compute(validate).await??.breach else { return Ok(()) };
    let message = format!("the answer breaks its schema, which could not be enforced in full: {breach}");
    Err(ApiError::new(StatusCode::BAD_REQUEST, "schema_not_followed", message).of(field))
}
