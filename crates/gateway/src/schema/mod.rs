//! What the gateway does about a caller's JSON schemas, besides sampling under their grammar.
//!
//! The grammar compiler has no budget and cannot be stopped, so each request is first compiled on trial in a sandbox of
//! its own, where it holds up no other. And its grammars have had holes, so each finished answer is also put through a
//! validator. A schema can make that costly too, so it runs in such a sandbox as well.

mod input_grammar;
mod job;
mod numbers;
mod validate;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use relay_chat::{AnswerFormat, Chat, ResponseFormat, Tool};
use relay_model::sandbox::{self, Cost, Failure, Sandbox, Service};
use serde_json::{Value, json};
use tokio::sync::Semaphore;

pub use self::input_grammar::InputGrammar;
pub use self::job::Job;
use self::job::{Jobs, Outcome};
use crate::error::ApiError;

const MOST_FOR_A_JOB: Cost = Cost { cpu: Duration::from_secs(2), bytes: 200_000_000 };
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
    /// What the caller has written of that answer.
    pub begun_json: String,
    pub strict_tools: Vec<Tool>,
    /// The grammars of custom tools, by their names.
    pub inputs: BTreeMap<String, InputGrammar>,
    /// An estimate of the memory that each copy of their grammar takes.
    pub grammar_bytes: usize,
}

/// Runs the jobs of one gateway.
pub struct SchemaChecker {
    pub checks: Arc<Semaphore>,
}

impl Default for SchemaChecker {
    fn default() -> SchemaChecker {
        SchemaChecker { checks: Arc::new(Semaphore::new(MOST_CHECKS_AT_ONCE)) }
    }
}

impl SchemaChecker {
    /// Refuses a chat whose grammar is too costly to compile, or whose answers could not be validated. It blocks while it finds out.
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
        if sandbox::is_in_use() && (answer.is_some() || !tools.is_empty()) {
            let field = if answer.is_some() { "response_format" } else { "tools" };
            let (must_call, format) = (chat.must_call(), Box::new(format.clone()));
            let Outcome { grown_bytes, breach } =
                self.run(Job::Compile { answer: answer.clone(), tools, must_call, format }, field)?;
            if let Some(flaw) = breach {
                return Err(ApiError::bad_field(
                    field,
                    format_args!("the schema cannot be enforced: {flaw}"),
                ));
            }
            grammar_bytes = grown_bytes.saturating_sub(ANY_COMPILATION_BYTES) / GROWTH_PER_KEPT_BYTE;
        }
        Ok(Schemas {
            answer,
            begun_json: format.begun_json.clone(),
            grammar_bytes,
            inputs: BTreeMap::new(),
            strict_tools: callable.filter(|tool| tool.strict).cloned().collect(),
        })
    }

    /// Refuses the grammars of custom tools, unless an input can be checked against each. It blocks while it finds out.
    pub fn admit_inputs(&self, grammars: &BTreeMap<String, InputGrammar>) -> Result<(), ApiError> {
        if grammars.is_empty() {
            return Ok(());
        }
        let flaw = self.run(Job::Read(grammars.clone()), "tools")?.breach;
        flaw.map_or(Ok(()), |flaw| Err(ApiError::bad_field("tools", flaw)))
    }

    pub fn run(&self, job: Job, field: &'static str) -> Result<Outcome, ApiError> {
        let job = serde_json::to_string(&job).expect("a job is JSON");
        Sandbox::<Jobs>::default().call_sparingly(job, MOST_FOR_A_JOB).map_err(|failure| match failure {
            Failure::CannotStart(_) => {
                ApiError::unavailable("busy", format_args!("the schema must wait: {failure}"))
            }
            Failure::TooCostly(_) => ApiError::bad_field(
                field,
                format_args!("the schema cannot be enforced: {failure}; simplify it"),
            ),
        })
    }
}

/// The child's side of any [`sandbox`] that a gateway starts.
pub fn sandbox_main(service: &str) -> io::Result<()> {
    if service == Jobs::NAME { sandbox::serve::<Jobs>() } else { relay_chat::sandbox_main(service) }
}
