//! What the gateway does about a caller's JSON schemas, besides sampling under their grammar.
//!
//! The grammar compiler has no budget and cannot be stopped, so each request is first compiled on trial in a
//! [`sandbox`]. And its grammars have had holes, so each finished answer is also put through a validator. A schema can
//! make that costly too, so it runs in the sandbox as well.

mod job;
pub mod sandbox;
mod validate;

use std::path::PathBuf;
use std::sync::Arc;

use relay_model::{AnswerFormat, Chat, ResponseFormat, Tool};
use serde_json::{Value, json};
use tokio::sync::Semaphore;

pub use self::job::Job;
use self::job::Outcome;
use self::sandbox::Failure;
use crate::error::ApiError;

/// An honest check takes milliseconds. A hostile one takes all that the sandbox allows.
const MOST_CHECKS_AT_ONCE: usize = 4;
/// Even the smallest schema makes a new process grow by up to this much.
const ANY_COMPILATION_BYTES: usize = 16 << 20;
/// Most of what compiling takes is scratch.
const GROWTH_PER_KEPT_BYTE: usize = 4;

/// The schemas that a request's finished answers are promised to follow.
#[derive(Default)]
pub struct Schemas {
    pub answer: Option<Value>,
    pub strict_tools: Vec<Tool>,
    /// An estimate of the memory that each copy of their grammar takes.
    pub grammar_bytes: usize,
}

/// Runs the jobs of one gateway.
pub struct SchemaChecker {
    /// Without it, jobs run in this process, with no limits.
    sandbox: Option<PathBuf>,
    pub checks: Arc<Semaphore>,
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

    pub fn run(&self, job: Job, field: &'static str) -> Result<Outcome, ApiError> {
        let Some(program) = &self.sandbox else { return Ok(job.run()) };
        sandbox::run(program, &job).map_err(|failure| match failure {
            Failure::CannotStart(_) => ApiError::unavailable("busy", failure),
            Failure::TooCostly => {
                ApiError::bad_field(field, format_args!("the schema cannot be enforced: {failure}"))
            }
        })
    }
}
