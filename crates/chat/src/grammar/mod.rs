//! Constrained sampling: which tokens keep an answer within a JSON schema, or a tool call well formed.
//!
//! The `llguidance` crate compiles a grammar and computes the mask of allowed tokens. The mask is a function of the
//! request and the tokens so far, so a constrained session is as repeatable as any other.

mod any_order;
mod begun;
mod custom;
mod drafts;
mod early_keys;
mod inner_tags;
mod lark;
mod listed;
mod matchers;
mod nested;
mod numbers;
mod objects;
mod open_number;
mod overrule;
mod pool;
mod redraw;
mod schema_limits;
mod strings;
mod tagged;
mod terminal;
#[cfg(test)]
mod tests;
mod trial;
mod turn;
mod unclosed;

pub use self::custom::LarkGrammar;
pub(crate) use self::drafts::DraftGrammar;
pub use self::lark::GrammarError;
use self::lark::{Markup, error};
pub(crate) use self::matchers::Matchers;
use self::matchers::{Next, Reply, Request, word};
use self::objects::{PUNCTUATION, Writer};
use self::open_number::is_in_number;
use self::overrule::Pardon;
use self::pool::{Handle, Pool, Recipe, TOKENS_PER_PIECE, Tenant};
pub use self::redraw::ForbiddenNumber;
use self::redraw::Redraw;
use self::turn::Ending;
use self::unclosed::OpenThoughts;
use crate::chat::parameter::Parameters;
use crate::chat::{ArgumentTags, Nesting};
use crate::controls::FLAG;
use crate::schema::in_common_terms;
use crate::{AnswerFormat, Chat, Decimal, Model, ResponseFormat, Tool, ToolChoice};
use indexmap::IndexSet;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::thread;

/// Enough for the deepest schema within `schema_limits`. It is only address space until a schema goes that deep.
const COMPILER_STACK_BYTES: usize = 256 << 20;
/// How many levels of values a schema binds. The first bounds the stack, and each other is tried if the rules are still too large.
const LEVELS: [usize; 4] = [200, 4, 2, 1];

/// How many tokens of one number may be held back from the caller. Digits in a text are held as well.
const MOST_UNSETTLED: usize = 64;

/// Compiles grammars for one model. It indexes the vocabulary when it is first needed.
pub struct GrammarCompiler {
    model: Arc<Model>,
    pool: Pool,
    /// Tokens such as `<|im_start|>`, each with its spelling. The end tokens are not among them.
    control_tokens: OnceLock<Vec<(u32, String)>>,
}

/// What the rest of one answer may be.
pub struct Grammar {
    compiled: Arc<Compiled>,
    matcher: Handle,
    /// The answer so far, as the matcher has taken it.
    tokens: Vec<u32>,
    /// How many of them spell what the caller has written.
    begun: usize,
    /// How many of them are not taken back in any case.
    settled: usize,
    /// The answer's tokens after those, while its number is on [`trial`].
    on_trial: Vec<u32>,
    redraw: Option<Redraw>,
    /// For the token that was last wanted.
    pardon: Option<(u32, Pardon)>,
    was_overruled: bool,
    thoughts: Option<OpenThoughts>,
}

/// What all answers to one request share.
struct Compiled {
    model: Arc<Model>,
    tenant: Tenant,
    lark: String,
    /// The matcher of which each answer gets a copy.
    original: Handle,
    /// What to blame if a matcher fails.
    field: &'static str,
    /// Control tokens that are no part of the answer's markup.
    banned: Vec<u32>,
    end_tokens: Vec<u32>,
    /// Whether the answer may have calls that others can follow.
    may_call: bool,
    /// What closes a value, if that has a line of its own.
    lone_tag: Option<String>,
    /// What its schemas ask numbers to be multiples of.
    steps: Vec<Decimal>,
}

/// The making of one request's grammar.
struct Compilation<'a> {
    compiler: &'a GrammarCompiler,
    tenant: Tenant,
    /// The whole did not compile, so each schema's rules are first compiled alone.
    tries_each_schema: bool,
}

impl GrammarCompiler {
    /// Costs nothing until it is used.
    pub fn new(model: Arc<Model>) -> GrammarCompiler {
        GrammarCompiler { pool: Pool::new(&model), model, control_tokens: OnceLock::new() }
    }

    /// The grammar of the answer to `chat`, which is written in `format`. `None` if any answer will do.
    pub fn compile(&self, chat: &Chat, format: &AnswerFormat) -> Result<Option<Grammar>, GrammarError> {
        let tools: Vec<_> = chat.callable_tools().collect();
        if tools.is_empty() && chat.must_call() {
            return Err(error("tool_choice", "it asks for a tool that is not among `tools`"));
        }
        if tools.is_empty() && chat.response_format == ResponseFormat::Text && !chat.must_not_call() {
            return Ok(None);
        }
        let compilation = Compilation { compiler: self, tenant: self.pool.admit(), tries_each_schema: false };
        thread::scope(|scope| {
            let builder = thread::Builder::new().stack_size(COMPILER_STACK_BYTES);
            match builder
                .spawn_scoped(scope, || compilation.build(chat, format, &tools))
                .map(|thread| thread.join())
            {
                Ok(Ok(grammar)) => grammar.map(Some),
                _ => Err(error(
                    if tools.is_empty() { "response_format" } else { "tools" },
                    "it cannot be compiled",
                )),
            }
        })
    }

    fn control_tokens(&self) -> &[(u32, String)] {
        self.control_tokens.get_or_init(|| {
            let (model, ends) = (&self.model, BTreeSet::from_iter(&self.model.info().end_tokens));
            let is_control = |token: &u32| !ends.contains(token) && model.token_bytes(*token).is_empty();
            let spelt = |token| (token, String::from_utf8_lossy(&model.token_spelling(token)).into());
            (0..model.info().vocabulary).filter(is_control).map(spelt).collect()
        })
    }
}

impl Compilation<'_> {
    fn build(mut self, chat: &Chat, format: &AnswerFormat, tools: &[&Tool]) -> Result<Grammar, GrammarError> {
        let end_tokens = self.compiler.model.info().end_tokens.clone();
        let mut lark = self.lark(chat, format, tools)?;
        let field = if tools.is_empty() { "response_format" } else { "tools" };
        let banned = self.compiler.control_tokens().iter().filter(|(_, spelling)| !format.mentions(spelling));
        let (banned, original) = (banned.map(|&(token, _)| token).collect(), self.tenant.new_handle());
        if self.tenant.compile(Some(&original), &lark).is_err() {
            self.tries_each_schema = true;
            lark = self.lark(chat, format, tools)?;
            self.tenant.compile(Some(&original), &lark).map_err(|problem| error(field, problem))?;
        }
        let tags = format.calls.as_ref().and_then(|calls| calls.tags.as_ref());
        let mut schemas = Vec::from_iter(tools.iter().map(|tool| &tool.parameters));
        if let ResponseFormat::Json(schema) = &chat.response_format {
            schemas.push(schema);
        }
        let compiled = Compiled {
            steps: redraw::steps_in(schemas),
            model: self.compiler.model.clone(),
            tenant: self.tenant,
            lark,
            original,
            field,
            banned,
            end_tokens,
            may_call: format.calls.is_some(),
            lone_tag: tags
                .and_then(ArgumentTags::lone_close)
                .map(|tag| self.compiler.model.markers().flagged(tag)),
        };
        Grammar { thoughts: OpenThoughts::of(format), ..Grammar::new(Arc::new(compiled), Vec::new()) }
            .after(&format.begun_json)
    }

    fn lark(&self, chat: &Chat, format: &AnswerFormat, tools: &[&Tool]) -> Result<String, GrammarError> {
        let json = match &chat.response_format {
            ResponseFormat::Text => None,
            ResponseFormat::Json(schema) => Some(
                self.rules("json", schema.clone(), true, None, None)
                    .map_err(|problem| error("response_format", problem))?,
            ),
        };
        // A model with no end token could never say that it has made its last call.
        let may_repeat = chat.parallel_tool_calls
            && !matches!(chat.tool_choice, ToolChoice::Named(_))
            && !self.compiler.model.info().end_tokens.is_empty();
        let names = tools.iter().map(|tool| tool.name.clone()).collect();
        let ending = Ending { is_json: json.is_some(), tools: names, may_repeat };
        let markers = self.compiler.model.markers();
        let mut lark =
            turn::rules(chat, format, &ending, Markup(markers))? + PUNCTUATION + &json.unwrap_or_default();
        let tags = format
            .calls
            .as_ref()
            .and_then(|calls| calls.tags.as_ref())
            .map(|tags| Markup(markers).tags(tags));
        let nesting =
            format.calls.as_ref().and_then(|calls| Some(Markup(markers).nesting(calls.nesting.as_ref()?)));
        for (index, tool) in tools.iter().enumerate() {
            let (name, schema) = (format!("arguments_{index}"), Parameters(&tool.parameters).closed());
            lark += &self
                .rules(&name, schema, tool.strict, tags.as_ref(), nesting.as_ref())
                .map_err(|problem| error("tools", format_args!("`{}`: {problem}", tool.name)))?;
        }
        // Several schemas may define the same terminal.
        Ok(lark.split_inclusive('\n').collect::<IndexSet<_>>().into_iter().collect())
    }

    /// Defines `name` as JSON that follows `schema`, or as such arguments in `tags` or `nesting`. Unless `is_strict`, keywords that cannot be
    /// enforced are skipped. Where the rules would be too large they allow more, and never less.
    fn rules(
        &self,
        name: &str,
        mut schema: Value,
        is_strict: bool,
        tags: Option<&ArgumentTags>,
        nesting: Option<&Nesting>,
    ) -> Result<String, String> {
        let refusal = |problem: String| format!("the schema cannot be enforced: {problem}");
        let is_exact = schema_limits::check_written(&mut schema);
        if is_strict {
            // The library knows each keyword that no grammar enforces, and shows that no value follows two choices of a `oneOf`.
            is_exact
                .and_then(|()| schema_limits::check(&schema))
                .and_then(|()| {
                    self.tenant
                        .compile(None, &format!("start: {}", lark::library_json(in_common_terms(&schema))))
                })
                .map_err(refusal)?;
        }
        listed::describe(&mut schema);
        // `None` if no value follows the schema.
        let define = |schema: &Value, levels| {
            let mut writer = Writer::new(schema, name, is_strict, levels);
            writer.nesting = nesting;
            let body = match (tags, nesting) {
                (Some(tags), _) => tagged::arguments(&mut writer, tags),
                (_, Some(nesting)) => nested::arguments(&mut writer, nesting),
                _ => writer.value(vec![schema]),
            };
            let Some(body) = body.map_err(|_| "it is too large")? else { return Ok(None) };
            let rules = format!("{name}: {body}\n{}", writer.rules);
            if self.tries_each_schema {
                self.tenant.compile(None, &format!("start: {name}\n{rules}{PUNCTUATION}"))?;
            }
            Ok(Some(rules))
        };
        let rules = match LEVELS.into_iter().find_map(|levels| define(&schema, levels).ok()) {
            Some(rules) if is_strict || rules.is_some() => Ok(rules),
            _ if tags.is_some() => define(&Parameters(&schema).outline(), 1),
            _ => define(&json!({"type": schema["type"]}), 1),
        };
        rules.and_then(|rules| rules.ok_or("no value that follows it can be written".into())).map_err(refusal)
    }
}

impl Grammar {
    /// For an answer that is `begun` with these tokens. Its matcher is made at its first step.
    fn new(compiled: Arc<Compiled>, begun: Vec<u32>) -> Grammar {
        let (matcher, (on_trial, redraw, pardon, thoughts)) =
            (compiled.tenant.new_handle(), Default::default());
        let (tokens, begun, settled) = (begun.clone(), begun.len(), begun.len());
        Grammar {
            compiled,
            matcher,
            tokens,
            begun,
            settled,
            on_trial,
            redraw,
            pardon,
            was_overruled: false,
            thoughts,
        }
    }

    /// Whether each token of a vocabulary of this size may come next.
    pub(crate) fn allowed(&mut self, vocabulary: u32) -> Result<Vec<bool>, GrammarError> {
        let has = self.mask()?;
        let mut allowed: Vec<bool> = (0..vocabulary).map(&has).collect();
        self.compiled.banned.iter().for_each(|&token| allowed[token as usize] = false);
        for &token in self.compiled.end_tokens.iter().filter(|&&token| token < vocabulary) {
            allowed[token as usize] = has(vocabulary);
        }
        Ok(allowed)
    }

    /// Takes the next token, and says whether the answer is complete with it.
    pub(crate) fn advance(&mut self, token: u32) -> Result<bool, GrammarError> {
        if self.is_end(token) {
            return Ok(true);
        }
        self.thoughts = self.thoughts.take().and_then(|it| it.after(&self.compiled.model, token));
        let is_complete = match self.pardon.take().filter(|(wanted, _)| *wanted == token) {
            None => self.consume(&[token])?,
            Some((_, Pardon::Respelt { first, text })) => {
                match text.strip_suffix(&self.bytes_of(&[token])[..]) {
                    // A token that stays as it is may begin another number, and so be taken back.
                    Some(before) if !self.bytes_of(&[token]).first().is_some_and(is_in_number) => {
                        self.replace(first, before).and_then(|_| self.consume(&[token]))?
                    }
                    _ => self.replace(first, &text)?,
                }
            }
            Some((_, Pardon::Last)) => return Ok(true),
            Some((_, Pardon::OnTrial)) => {
                self.on_trial.push(token);
                return Ok(false);
            }
        };
        self.redraw = self.redraw.take().filter(|redraw| !self.has_ended_redraw(redraw));
        if self.unsettled() > MOST_UNSETTLED {
            self.settled = self.tokens.len();
        }
        Ok(is_complete)
    }

    /// How many of the answer's latest tokens it may yet take back.
    pub(crate) fn unsettled(&self) -> usize {
        let number = self.open_number().filter(|_| self.redraw.is_none());
        number.map_or(0, |it| self.tokens.len() + self.on_trial.len() - it.first.max(self.settled))
    }

    pub(crate) fn stuck(&self, problem: impl ToString) -> GrammarError {
        error(self.compiled.field, format_args!("the answer cannot go on within it: {}", first_line(problem)))
    }

    fn is_end(&self, token: u32) -> bool {
        self.compiled.end_tokens.contains(&token)
    }

    /// Says of each of the matcher's tokens whether it may come next.
    fn mask(&self) -> Result<impl Fn(u32) -> bool + use<>, GrammarError> {
        let Reply::Mask(mask) = self.step(Request::Mask)? else { return Err(self.stuck("it has no mask")) };
        Ok(move |token: u32| mask.get(token as usize / 32).is_some_and(|bits| bits >> (token % 32) & 1 == 1))
    }

    /// Any tokens that spell `text`.
    fn spell(&self, text: &[u8]) -> Result<Vec<u32>, GrammarError> {
        match self.step(|_| Request::Spell(text.into()))? {
            Reply::Tokens(tokens) => Ok(tokens),
            _ => Err(self.stuck("it has no tokens")),
        }
    }

    /// What could follow `text`. `None` if that may not come next.
    fn probe(&self, text: &[u8]) -> Result<Option<Next>, GrammarError> {
        match self.step(|id| Request::Probe(id, text.into()))? {
            Reply::Probed(next) => Ok(next),
            _ => Err(self.stuck("it has no verdict")),
        }
    }

    /// What the matcher takes `tokens` for.
    fn bytes_of(&self, tokens: &[u32]) -> Vec<u8> {
        let model = &self.compiled.model;
        let bytes = |&token: &u32| match token.checked_sub(model.info().vocabulary) {
            _ if self.is_end(token) => Vec::new(),
            None => word(model, token),
            // The matcher has its own tokens for the end, a flag and a leave.
            Some(1) => FLAG.to_string().into(),
            Some(_) => early_keys::leave(),
        };
        tokens.iter().flat_map(bytes).collect()
    }

    /// Does some `work` with the matcher as it was before the token at the index `first`.
    fn from<T>(
        &mut self,
        first: usize,
        work: impl FnOnce(&mut Self) -> Result<T, GrammarError>,
    ) -> Result<T, GrammarError> {
        let later = self.tokens[first..].to_vec();
        self.rewind(first)?;
        let outcome = work(self)?;
        self.rewind(first)?;
        self.consume(&later).map(|_| outcome)
    }

    /// Has the matcher take `text` for all of the answer from the index `first` on, and says whether that completes it.
    fn replace(&mut self, first: usize, text: &[u8]) -> Result<bool, GrammarError> {
        self.rewind(first)?;
        let is_complete = self.consume(&self.spell(text)?)?;
        self.on_trial.clear();
        (self.begun, self.settled) = (self.begun.min(first), self.tokens.len());
        Ok(is_complete)
    }

    /// Takes back all but the first `kept` tokens.
    fn rewind(&mut self, kept: usize) -> Result<(), GrammarError> {
        if kept < self.tokens.len() {
            self.step(|id| Request::Rollback(id, self.tokens.len() - kept))?;
            self.tokens.truncate(kept);
        }
        Ok(())
    }

    /// Says whether the answer is complete with `tokens`.
    fn consume(&mut self, tokens: &[u32]) -> Result<bool, GrammarError> {
        let mut reply = Reply::Done;
        for piece in tokens.chunks(TOKENS_PER_PIECE) {
            reply = self.step(|id| Request::Consume(id, piece.into()))?;
            self.tokens.extend(piece);
        }
        Ok(matches!(reply, Reply::Consumed { is_complete: true }))
    }

    fn step(&self, request: impl Fn(u64) -> Request) -> Result<Reply, GrammarError> {
        let Compiled { tenant, lark, original, .. } = &*self.compiled;
        let recipe = Recipe { lark, grammar: original, answer: &self.matcher, tokens: &self.tokens };
        tenant.step(&recipe, request).map_err(|problem| self.stuck(problem))
    }
}

/// For another answer to the same request. Its matcher is made at its first step.
impl Clone for Grammar {
    fn clone(&self) -> Grammar {
        Grammar {
            compiled: self.compiled.clone(),
            matcher: self.compiled.tenant.new_handle(),
            tokens: self.tokens.clone(),
            on_trial: self.on_trial.clone(),
            redraw: self.redraw.clone(),
            pardon: self.pardon.clone(),
            thoughts: self.thoughts.clone(),
            ..*self
        }
    }
}

/// The library goes on to quote the whole grammar.
fn first_line(problem: impl ToString) -> String {
    problem.to_string().lines().next().unwrap_or_default().chars().take(300).collect()
}
