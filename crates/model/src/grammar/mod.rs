//! Constrained sampling: which tokens keep an answer within a JSON schema, or a tool call well formed.
//!
//! The `llguidance` crate compiles a grammar and computes the mask of allowed tokens. The mask is a function of the
//! request and the tokens so far, so a constrained session is as repeatable as any other.

mod schema_limits;

use crate::chat::CallFormat;
use crate::{CallParser, Chat, Model, ResponseFormat, Tool, ToolChoice};
use llguidance::api::TopLevelGrammar;
use llguidance::toktrie::{ApproximateTokEnv, TokEnv, TokRxInfo, TokTrie};
use llguidance::{Matcher, ParserFactory};
use serde_json::{Value, json};
use std::sync::{Arc, OnceLock};
use std::thread;

/// Enough for the deepest schema within `schema_limits`. It is only address space until a schema goes that deep.
const COMPILER_STACK_BYTES: usize = 256 << 20;
/// The trie of tokens cannot hold longer ones.
const LONGEST_TOKEN: usize = 255;

/// A constraint cannot be compiled, or cannot be followed any further.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{problem}")]
pub struct GrammarError {
    /// The field of the [`Chat`] that is at fault.
    pub field: &'static str,
    /// What is wrong with it.
    pub problem: String,
}

/// Compiles grammars for one model. It indexes the vocabulary when it is first needed.
pub struct GrammarCompiler {
    model: Arc<Model>,
    vocabulary: OnceLock<Vocabulary>,
}

struct Vocabulary {
    factory: ParserFactory,
    /// Tokens such as `<|im_start|>`, each with its spelling. The end tokens are not among them.
    control_tokens: Vec<(u32, String)>,
}

/// What the rest of one answer may be.
pub struct Grammar {
    matcher: Matcher,
    /// What to blame if the matcher fails.
    field: &'static str,
    /// Control tokens that are no part of the call format.
    banned: Vec<u32>,
    end_tokens: Vec<u32>,
    parser: Option<CallParser>,
}

impl GrammarCompiler {
    /// Costs nothing until it is used.
    pub fn new(model: Arc<Model>) -> GrammarCompiler {
        GrammarCompiler { model, vocabulary: OnceLock::new() }
    }

    /// The grammar of the answer to `chat`, whose messages do not matter. `None` if any answer will do.
    pub fn compile(&self, chat: &Chat) -> Result<Option<Grammar>, GrammarError> {
        let tools = callable_tools(chat)?;
        if tools.is_empty() && chat.response_format == ResponseFormat::Text {
            return Ok(None);
        }
        thread::scope(|scope| {
            let builder = thread::Builder::new().stack_size(COMPILER_STACK_BYTES);
            match builder.spawn_scoped(scope, || self.build(chat, &tools)).map(|thread| thread.join()) {
                Ok(Ok(grammar)) => grammar.map(Some),
                _ => Err(error(
                    if tools.is_empty() { "response_format" } else { "tools" },
                    "it cannot be compiled",
                )),
            }
        })
    }

    fn build(&self, chat: &Chat, tools: &[&Tool]) -> Result<Grammar, GrammarError> {
        let answer = match &chat.response_format {
            ResponseFormat::Text => None,
            ResponseFormat::Json(schema) => {
                Some(self.json_rule(schema, true).map_err(|problem| error("response_format", problem))?)
            }
        };
        let format = (!tools.is_empty()).then(|| {
            CallFormat::of_template(&self.model.chat_template()).unwrap_or_else(CallFormat::generic)
        });
        let (field, lark, parser) = match &format {
            None => ("response_format", format!("start: {}", answer.unwrap_or_default()), None),
            Some(format) => {
                let (start, allows_preamble) = start_rule(format, &chat.tool_choice, answer)?;
                let parser = CallParser::new(format.clone(), allows_preamble);
                ("tools", start + &self.calls_rule(format, chat, tools)?, Some(parser))
            }
        };
        let is_banned = |spelling: &str| format.as_ref().is_none_or(|format| !format.mentions(spelling));
        let banned = self.vocabulary().control_tokens.iter().filter(|(_, spelling)| is_banned(spelling));
        Ok(Grammar {
            matcher: self.matcher(lark).map_err(|problem| error(field, problem))?,
            field,
            banned: banned.map(|&(token, _)| token).collect(),
            end_tokens: self.model.info().end_tokens.clone(),
            parser,
        })
    }

    /// Defines `calls`: all that follows the format's `open`.
    fn calls_rule(&self, format: &CallFormat, chat: &Chat, tools: &[&Tool]) -> Result<String, GrammarError> {
        // A model with no end token could never say that it has made its last call.
        let may_repeat = chat.parallel_tool_calls
            && !matches!(chat.tool_choice, ToolChoice::Named(_))
            && !self.model.info().end_tokens.is_empty();
        let between = format.between.as_deref().filter(|_| may_repeat);
        let more = between.map(|between| format!("({} call)*", literal(between))).unwrap_or_default();
        let mut rules = format!("calls: call {more} {}\n", literal(&format.close));
        let mut alternatives = Vec::new();
        for (index, tool) in tools.iter().enumerate() {
            alternatives
                .push(format!("{} arguments_{index}", literal(&format!("{}{}", tool.name, format.middle))));
            rules += &format!("arguments_{index}: {}\n", self.arguments_rule(tool)?);
        }
        Ok(format!("{rules}call: {}\n", alternatives.join(" | ")))
    }

    fn arguments_rule(&self, tool: &Tool) -> Result<String, GrammarError> {
        let mut schema = tool.parameters.clone();
        schema["type"] = "object".into();
        // A function takes no arguments but those that it lists, though its schema seldom says so.
        let says_more =
            ["additionalProperties", "allOf", "anyOf", "oneOf", "$ref"].map(|key| schema.get(key).is_some());
        if schema.get("properties").is_some() && !says_more.contains(&true) {
            schema["additionalProperties"] = false.into();
        }
        self.json_rule(&schema, tool.strict)
            .or_else(|problem| {
                if tool.strict { Err(problem) } else { self.json_rule(&json!({"type": "object"}), true) }
            })
            .map_err(|problem| error("tools", format_args!("`{}`: {problem}", tool.name)))
    }

    /// A rule's body for JSON that follows `schema`. Unless `is_strict`, keywords that cannot be enforced are skipped.
    fn json_rule(&self, schema: &Value, is_strict: bool) -> Result<String, String> {
        schema_limits::check(schema, is_strict)
            .map_err(|problem| format!("the schema cannot be enforced: {problem}"))?;
        let mut schema = schema.clone();
        // Free whitespace would let a weak model write nothing else, and each token costs a turn of the ring.
        schema["x-guidance"] = json!({
            "whitespace_flexible": false, "item_separator": ", ?", "key_separator": ": ?", "lenient": !is_strict,
        });
        let rule = format!("%json {schema}");
        match self.matcher(format!("start: {rule}")) {
            Ok(_) => Ok(rule),
            Err(problem) => Err(format!("the schema cannot be enforced: {problem}")),
        }
    }

    fn matcher(&self, lark: String) -> Result<Matcher, String> {
        let parser = self.vocabulary().factory.create_parser(TopLevelGrammar::from_lark(lark));
        let mut matcher = Matcher::new(Ok(parser.map_err(first_line)?));
        // Some faults show only now, as in a schema that nothing satisfies.
        matcher.compute_mask().map_err(first_line)?;
        Ok(matcher)
    }

    fn vocabulary(&self) -> &Vocabulary {
        self.vocabulary.get_or_init(|| Vocabulary::of(&self.model))
    }
}

impl Vocabulary {
    fn of(model: &Model) -> Vocabulary {
        let info = model.info();
        let ordinary = || (0..info.vocabulary).filter(|token| !info.end_tokens.contains(token));
        let controls = ordinary().filter(|&token| model.token_bytes(token).is_empty());
        let control_tokens = controls
            .map(|token| (token, String::from_utf8_lossy(&model.token_spelling(token)).into()))
            .collect();

        // A token with no bytes is never allowed. The matcher gets an end token of its own, after the model's tokens,
        // because a model may have none or several.
        let mut words = vec![Vec::new(); info.vocabulary as usize];
        for token in ordinary() {
            let bytes = model.token_spelling(token);
            if bytes.len() <= LONGEST_TOKEN && !bytes.contains(&TokTrie::SPECIAL_TOKEN_MARKER) {
                words[token as usize] = bytes;
            }
        }
        words.push([&[TokTrie::SPECIAL_TOKEN_MARKER][..], b"end"].concat());
        let trie = TokTrie::from(&TokRxInfo::new(info.vocabulary + 1, info.vocabulary), &words);
        let tokens: TokEnv = Arc::new(ApproximateTokEnv::new(trie));
        let mut factory = ParserFactory::new_simple(&tokens).expect("the library's own patterns compile");
        factory.quiet().limits_mut().verbose_errors = false;
        Vocabulary { factory, control_tokens }
    }
}

impl Grammar {
    /// Finds the tool calls in the answer, if it may have any. It must be given the tokens'
    /// [spellings](Model::token_spelling), since control tokens may be part of a call.
    pub fn call_parser(&self) -> Option<CallParser> {
        self.parser.clone()
    }

    /// Whether each token of a vocabulary of this size may come next.
    pub(crate) fn allowed(&mut self, vocabulary: u32) -> Result<Vec<bool>, GrammarError> {
        let mask = self.matcher.compute_mask_or_eos().map_err(|problem| self.stuck(problem))?;
        let mut allowed: Vec<bool> = (0..vocabulary).map(|token| mask.is_allowed(token)).collect();
        self.banned.iter().for_each(|&token| allowed[token as usize] = false);
        for &token in self.end_tokens.iter().filter(|&&token| token < vocabulary) {
            allowed[token as usize] = mask.is_allowed(vocabulary);
        }
        Ok(allowed)
    }

    /// Takes the next token, and says whether the answer is complete with it.
    pub(crate) fn advance(&mut self, token: u32) -> Result<bool, GrammarError> {
        if self.end_tokens.contains(&token) {
            return Ok(true);
        }
        self.matcher.consume_token(token).map_err(|problem| self.stuck(problem))?;
        Ok(self.matcher.is_stopped())
    }

    pub(crate) fn stuck(&self, problem: impl ToString) -> GrammarError {
        error(self.field, format_args!("the answer cannot go on within it: {}", first_line(problem)))
    }
}

/// For another answer to the same request. The two share no lock, and no budget of states.
impl Clone for Grammar {
    fn clone(&self) -> Grammar {
        let Grammar { matcher, field, banned, end_tokens, parser } = self;
        let (banned, end_tokens, parser) = (banned.clone(), end_tokens.clone(), parser.clone());
        Grammar { matcher: matcher.deep_clone(), field, banned, end_tokens, parser }
    }
}

fn callable_tools(chat: &Chat) -> Result<Vec<&Tool>, GrammarError> {
    let is_callable = |tool: &&Tool| match &chat.tool_choice {
        ToolChoice::None => false,
        ToolChoice::Auto | ToolChoice::Required => true,
        ToolChoice::Named(name) => *name == tool.name,
    };
    let tools: Vec<_> = chat.tools.iter().filter(is_callable).collect();
    if tools.is_empty() && matches!(chat.tool_choice, ToolChoice::Required | ToolChoice::Named(_)) {
        return Err(error("tool_choice", "it asks for a tool that is not among `tools`"));
    }
    Ok(tools)
}

/// Defines `start` in terms of `calls`, and says whether text may come before a call. `answer` is the rule for an
/// answer with no call, if that is not free text.
fn start_rule(
    format: &CallFormat,
    choice: &ToolChoice,
    answer: Option<String>,
) -> Result<(String, bool), GrammarError> {
    const TEXT: &str = "TEXT: /(?s:.*)/";
    let open = literal(&format.open);
    Ok(match (choice, answer, format.marker()) {
        (ToolChoice::Required | ToolChoice::Named(_), ..) => (format!("start: {open} calls\n"), false),
        (_, Some(answer), Some(_)) => (format!("start: answer | {open} calls\nanswer: {answer}\n"), false),
        (_, Some(_), None) => {
            let problem =
                "this model's tool calls are bare JSON, so it cannot choose between them and a JSON answer";
            return Err(error("response_format", problem));
        }
        (_, None, Some(marker)) => {
            let (marker, rest) = (literal(marker), literal(&format.open[marker.len()..]));
            (format!("start: TEXT | preamble {rest} calls\npreamble[lazy]: TEXT {marker}\n{TEXT}\n"), true)
        }
        (_, None, None) => {
            (format!("start: ANSWER | {open} calls\nANSWER: TEXT & ~({open} TEXT)\n{TEXT}\n"), false)
        }
    })
}

/// Lark's strings are JSON's.
fn literal(text: &str) -> String {
    if text.is_empty() { String::new() } else { json!(text).to_string() }
}

/// The library goes on to quote the whole grammar.
fn first_line(problem: impl ToString) -> String {
    problem.to_string().lines().next().unwrap_or_default().chars().take(300).collect()
}

fn error(field: &'static str, problem: impl ToString) -> GrammarError {
    GrammarError { field, problem: problem.to_string() }
}
