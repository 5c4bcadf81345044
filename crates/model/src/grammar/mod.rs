//! Constrained sampling: which tokens keep an answer within a JSON schema, or a tool call well formed.
//!
//! The `llguidance` crate compiles a grammar and computes the mask of allowed tokens. The mask is a function of the
//! request and the tokens so far, so a constrained session is as repeatable as any other.

mod lark;
mod schema_limits;
mod tagged;
#[cfg(test)]
mod tests;
mod turn;

pub use self::lark::GrammarError;
use self::lark::error;
use self::tagged::{Rigour, TaggedRules};
use self::turn::Ending;
use crate::chat::ArgumentTags;
use crate::{AnswerFormat, Chat, Model, ResponseFormat, Tool, ToolChoice};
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
    /// Control tokens that are no part of the answer's markup.
    banned: Vec<u32>,
    end_tokens: Vec<u32>,
}

impl GrammarCompiler {
    /// Costs nothing until it is used.
    pub fn new(model: Arc<Model>) -> GrammarCompiler {
        GrammarCompiler { model, vocabulary: OnceLock::new() }
    }

    /// The grammar of the answer to `chat`, which is written in `format`. `None` if any answer will do.
    pub fn compile(&self, chat: &Chat, format: &AnswerFormat) -> Result<Option<Grammar>, GrammarError> {
        let tools: Vec<_> = chat.callable_tools().collect();
        if tools.is_empty() && chat.must_call() {
            return Err(error("tool_choice", "it asks for a tool that is not among `tools`"));
        }
        if tools.is_empty() && chat.response_format == ResponseFormat::Text {
            return Ok(None);
        }
        thread::scope(|scope| {
            let builder = thread::Builder::new().stack_size(COMPILER_STACK_BYTES);
            match builder.spawn_scoped(scope, || self.build(chat, format, &tools)).map(|thread| thread.join())
            {
                Ok(Ok(grammar)) => grammar.map(Some),
                _ => Err(error(
                    if tools.is_empty() { "response_format" } else { "tools" },
                    "it cannot be compiled",
                )),
            }
        })
    }

    fn build(&self, chat: &Chat, format: &AnswerFormat, tools: &[&Tool]) -> Result<Grammar, GrammarError> {
        let json = match &chat.response_format {
            ResponseFormat::Text => None,
            ResponseFormat::Json(schema) => {
                Some(self.json_rule(schema, true).map_err(|problem| error("response_format", problem))?)
            }
        };
        // A model with no end token could never say that it has made its last call.
        let may_repeat = chat.parallel_tool_calls
            && !matches!(chat.tool_choice, ToolChoice::Named(_))
            && !self.model.info().end_tokens.is_empty();
        let names = tools.iter().map(|tool| tool.name.clone()).collect();
        let mut lark = turn::rules(chat, format, &Ending { json, tools: names, may_repeat })?;
        for (index, tool) in tools.iter().enumerate() {
            let name = format!("arguments_{index}");
            lark += &match format.calls.as_ref().and_then(|calls| calls.tags.as_ref()) {
                Some(tags) => self.tagged_rules(&name, tool, tags)?,
                None => format!("{name}: {}\n", self.arguments_rule(tool)?),
            };
        }
        let field = if tools.is_empty() { "response_format" } else { "tools" };
        let banned =
            self.vocabulary().control_tokens.iter().filter(|(_, spelling)| !format.mentions(spelling));
        Ok(Grammar {
            matcher: self.matcher(lark).map_err(|problem| error(field, problem))?,
            field,
            banned: banned.map(|&(token, _)| token).collect(),
            end_tokens: self.model.info().end_tokens.clone(),
        })
    }

    /// Defines `name` as the arguments of `tool`, each in `tags`.
    fn tagged_rules(&self, name: &str, tool: &Tool, tags: &ArgumentTags) -> Result<String, GrammarError> {
        let define = |rigour| {
            // The limits hold for the schema as a whole, though its parameters are compiled one by one.
            if rigour != Rigour::Names {
                self.json_rule(&tool.parameters, tool.strict)?;
            }
            let json_rule = &|schema: &Value| self.json_rule(schema, tool.strict);
            let rules = TaggedRules { tags, schema: &tool.parameters, rigour, json_rule }.define(name)?;
            self.matcher(format!("start: {name}\n{rules}{}", turn::TEXT)).map(|_| rules)
        };
        let rules = if tool.strict {
            define(Rigour::Strict)
        } else {
            define(Rigour::Lax).or_else(|_| define(Rigour::Names))
        };
        rules.map_err(|problem| error("tools", format_args!("`{}`: {problem}", tool.name)))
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
        let Grammar { matcher, field, banned, end_tokens } = self;
        let (banned, end_tokens) = (banned.clone(), end_tokens.clone());
        Grammar { matcher: matcher.deep_clone(), field, banned, end_tokens }
    }
}

/// The library goes on to quote the whole grammar.
fn first_line(problem: impl ToString) -> String {
    problem.to_string().lines().next().unwrap_or_default().chars().take(300).collect()
}
