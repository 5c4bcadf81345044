//! Work on a caller's schemas, in a form that can be sent to the sandbox.

use std::collections::BTreeMap;
use std::sync::Arc;

use relay_chat::{AnswerFormat, Chat, GrammarCompiler, ResponseFormat, Tool, ToolChoice};
use relay_model::sandbox::{Service, resident_bytes};
use relay_model::{Model, ModelSpec};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{InputGrammar, validate};

/// Work whose cost a caller's schema decides.
#[derive(Serialize, Deserialize)]
pub enum Job {
    Compile {
        answer: Option<Value>,
        tools: Vec<Value>,
        must_call: bool,
        format: Box<AnswerFormat>,
    },
    /// The grammars of custom tools, by their names.
    Read(BTreeMap<String, InputGrammar>),
    /// Schemas and such grammars, each with a text that should follow it.
    Validate {
        schemas: Vec<(Value, String)>,
        inputs: Vec<(InputGrammar, String)>,
    },
}

/// What came of a job.
#[derive(Default, Serialize, Deserialize)]
pub struct Outcome {
    /// What is wrong with a text, or with a schema that compiles. Any other's fault is left for the real compilation to say.
    pub breach: Option<String>,
    /// By how much compiling made the process grow.
    pub grown_bytes: usize,
}

impl Job {
    fn run(self) -> Outcome {
        match self {
            Job::Compile { answer, tools, must_call, format } => {
                let chat = Chat {
                    tools: tools.into_iter().filter_map(|tool| Tool::try_from(tool).ok()).collect(),
                    response_format: answer.clone().map_or(ResponseFormat::Text, ResponseFormat::Json),
                    tool_choice: if must_call { ToolChoice::Required } else { ToolChoice::Auto },
                    ..Chat::default()
                };
                // The compiler does have a budget for all that depends on the vocabulary, so any model will do.
                let model = Model::open(&ModelSpec::Seeded(1)).expect("the seeded model needs no files");
                let (compiler, before) = (GrammarCompiler::new(Arc::new(model)), resident_bytes());
                let grammar = compiler.compile(&chat, &format);
                let grown_bytes = resident_bytes().saturating_sub(before);
                let strict = chat.tools.iter().filter(|tool| tool.strict).map(|tool| &tool.parameters);
                let breach = grammar.ok().and_then(|_| answer.iter().chain(strict).find_map(validate::flaw));
                Outcome { breach, grown_bytes }
            }
            Job::Read(grammars) => {
                let breach = grammars.iter().find_map(|(name, grammar)| {
                    Some(format!(
                        "the grammar of `{name}` cannot be read: {:.300}",
                        grammar.accepts("").err()?
                    ))
                });
                Outcome { breach, ..Outcome::default() }
            }
            Job::Validate { schemas, inputs } => {
                let of_input = |(grammar, text): &(InputGrammar, String)| match grammar.accepts(text) {
                    Ok(true) => None,
                    Ok(false) => Some("a custom tool's input does not follow its grammar".into()),
                    Err(problem) => Some(format!("a custom tool's input cannot be checked: {problem:.300}")),
                };
                let breach = schemas.iter().find_map(|(schema, text)| validate::breach(schema, text));
                let breach = breach.or_else(|| inputs.iter().find_map(of_input));
                Outcome { breach, ..Outcome::default() }
            }
        }
    }
}

#[derive(Default)]
pub struct Jobs;

impl Service for Jobs {
    const NAME: &str = "schemas";
    /// A [`Job`], as JSON.
    type Request = String;
    type Reply = Outcome;

    fn handle(&mut self, job: String) -> Outcome {
        validate::read_deep::<Job>(&job).expect("the gateway wrote it").run()
    }
}
