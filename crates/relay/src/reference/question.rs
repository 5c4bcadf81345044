//! One line of `relay reference`, and its answer.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use relay_chat::{
    AnswerFormat, AnswerReader, Chat, ChatMessage, Draw, Grammar, GrammarCompiler, Pick, PickError,
};
use relay_chat::{Sampler, ThoughtBudget};
use relay_model::{InterventionJson, Interventions, Reference, Sampling};
use relay_model::{Logprobs, Model, NotFinite, Pooler, Pooling};
use serde::{Deserialize, Serialize, Serializer};

use crate::failure::BadInput;

pub const EXAMPLE: &str = r#"{"prompt":[1,2,3],"seed":7,"temperature":0.8,"max_tokens":16}"#;

#[derive(Deserialize)]
struct Line {
    #[serde(alias = "messages")]
    prompt: Prompt,
    max_tokens: u32,
    reasoning_effort: Option<String>,
    thinking_budget: Option<u32>,
    add_special_tokens: Option<bool>,
    #[serde(default)]
    seed: u64,
    #[serde(default)]
    logit_bias: BTreeMap<u32, f32>,
    repetition_penalty: Option<f32>,
    #[serde(default)]
    repetition_penalty_range: u32,
    #[serde(default)]
    presence_penalty: f32,
    #[serde(default)]
    frequency_penalty: f32,
    #[serde(default)]
    temperature: f32,
    #[serde(default)]
    top_k: u32,
    top_p: Option<f32>,
    #[serde(default)]
    min_p: f32,
    #[serde(default)]
    temperature_last: bool,
    #[serde(default)]
    ignore_eos: bool,
    #[serde(default)]
    logits: bool,
    #[serde(default)]
    logprobs: bool,
    #[serde(default)]
    echo: bool,
    embedding: Option<Pooling>,
    #[serde(default)]
    hidden_states: Vec<u16>,
    final_norm: Option<bool>,
    #[serde(default)]
    claimed: Vec<u32>,
    interventions: Option<Vec<InterventionJson>>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "a prompt is token ids, a text, or a list of messages")]
enum Prompt {
    Ids(Vec<u32>),
    Text(String),
    Chat(Vec<ChatMessage>),
}

/// A line that has been checked against the model.
pub struct Question {
    line: Line,
    prompt: Vec<u32>,
    sampling: Sampling,
    format: AnswerFormat,
    grammar: Option<Grammar>,
    interventions: Interventions,
}

#[derive(Default, Serialize)]
pub struct Answer {
    tokens: Vec<u32>,
    digest: String,
    /// The places among `tokens` at which a grammar forbade the model's own choice.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    overruled_tokens: Vec<usize>,
    #[serde(flatten)]
    words: Option<Words>,
    #[serde(skip_serializing_if = "Option::is_none")]
    logits: Option<Vec<f32>>,
    /// With `echo`, the prompt's come first. Its first token has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    logprobs: Option<Vec<Option<f32>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    embedding: Option<Vec<f32>>,
    /// `[blocks][positions][width]`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    hidden_states: Vec<Vec<Vec<f32>>>,
    /// What ended it early. A swarm delivers the tokens before that, so they can still be checked.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "as_message")]
    pub error: Option<NotFinite>,
}

fn as_message<S: Serializer>(error: &Option<NotFinite>, serializer: S) -> Result<S::Ok, S::Error> {
    error.map(|error| error.to_string()).serialize(serializer)
}

/// For a prompt that was not given as ids.
#[derive(Serialize)]
struct Words {
    prompt: Vec<u32>,
    text: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    reasoning_content: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    tool_calls: Vec<Call>,
}

#[derive(Serialize)]
struct Call {
    name: String,
    arguments: String,
}

impl Question {
    pub fn parse(bytes: &[u8], model: &Model, grammars: &GrammarCompiler) -> anyhow::Result<Question> {
        let bytes = &*relay_chat::keep_numbers(bytes);
        let malformed = |error| BadInput(format!("{error}; write lines like {EXAMPLE}"));
        let mut line: Line = serde_json::from_slice(bytes).map_err(malformed)?;
        let mut chat: Chat = serde_json::from_slice(bytes).map_err(malformed)?;
        let fields: serde_json::Value = serde_json::from_slice(bytes).map_err(malformed)?;
        let limits =
            relay_gateway::LIMIT_NAMES.iter().filter_map(|name| fields[name].as_u64()?.try_into().ok());
        line.max_tokens = limits.fold(line.max_tokens, u32::min);
        if let Some(effort) = line.reasoning_effort.take() {
            chat.chat_template_kwargs.insert("reasoning_effort".into(), effort.into());
        }
        let raw = |prompt| (prompt, AnswerFormat::of_raw_prompt(&chat, model));
        let (prompt, format) = match &line.prompt {
            Prompt::Ids(ids) => raw(ids.clone()),
            Prompt::Text(text) => raw(model.try_encode(text, line.add_special_tokens != Some(false))?),
            Prompt::Chat(messages) => {
                chat.messages.clone_from(messages);
                chat.prompt(model)?
            }
        };
        let info = model.info();
        // A checker may ask for no tokens: that gives the digest of a session that delivered none.
        info.check_prompt(&prompt, line.max_tokens.max(1))?;
        if let Some(block) = line.hidden_states.iter().find(|&&block| block >= info.blocks) {
            return Err(BadInput(format!(
                "there is no block {block}; the model has blocks 0..{}",
                info.blocks
            ))
            .into());
        }
        let sampling = line.sampling();
        sampling.check(info.vocabulary)?;
        let grammar = grammars
            .compile(&chat, &format)
            .map_err(|error| BadInput(format!("`{}`: {error}", error.field)))?;
        let length = prompt.len() as u32 + line.max_tokens.saturating_sub(1);
        let interventions = Interventions::read(line.interventions.take().unwrap_or_default(), info, length)?;
        Ok(Question { line, prompt, sampling, format, grammar, interventions })
    }

    pub fn answer(self, model: &Model, reference: &Reference) -> anyhow::Result<Answer> {
        let Question { line, prompt, sampling, format, grammar, interventions } = self;
        let reference = reference.with(interventions);
        let (info, mut logprobs, mut failure) = (model.info(), Vec::new(), None);
        let last_outputs = || reference.try_activations(&prompt, info.blocks);
        if line.echo && line.logprobs {
            let scores = Logprobs::of_text(model, &last_outputs()?, &prompt[1..], 0)?;
            logprobs.extend([None].into_iter().chain(scores.iter().map(|scores| Some(scores.logprob))));
        }

        let budget =
            line.thinking_budget.map_or(Ok(None), |tokens| ThoughtBudget::new(model, &format, tokens))?;
        let mut sampler = Sampler::new(&prompt, sampling, grammar, line.logprobs.then_some(0)).within(budget);
        let mut picks = Vec::<Pick>::new();
        // Where the sampler goes back, a new run goes on from the tokens that are left.
        loop {
            let (text, done, mut has_gone_back) = (sampler.text().to_vec(), picks.len(), false);
            let choose = |activation: &[f32]| match sampler.pick(model, activation) {
                Ok(Draw::Token(pick)) => {
                    let token = pick.token;
                    let is_last = pick.is_last || info.end_tokens.contains(&token) && !line.ignore_eos;
                    picks.push(pick);
                    if is_last { ControlFlow::Break(Some(token)) } else { ControlFlow::Continue(token) }
                }
                Ok(Draw::Back(count)) => {
                    picks.truncate(picks.len() - count);
                    has_gone_back = true;
                    ControlFlow::Break(None)
                }
                Err(error) => {
                    failure = Some(error);
                    ControlFlow::Break(None)
                }
            };
            let claimed = line.claimed.get(done..).unwrap_or_default();
            reference.steer(&text, claimed, line.max_tokens - done as u32, choose)?;
            if !has_gone_back {
                break;
            }
        }
        logprobs.extend(picks.iter().flat_map(|pick| &pick.logprobs).map(|scores| Some(scores.logprob)));
        let (tokens, digest) = (picks.iter().map(|pick| pick.token).collect(), sampler.digest().to_string());
        let overruled_tokens = (0..picks.len()).filter(|&at| picks[at].is_overruled).collect();
        let answer = Answer { tokens, digest, overruled_tokens, ..Answer::default() };
        match failure {
            Some(PickError::Grammar(error)) => {
                return Err(BadInput(format!("`{}`: {error}", error.field)).into());
            }
            Some(PickError::Number(error)) => {
                return Err(BadInput(format!("`{}`: {error}", error.field)).into());
            }
            Some(PickError::NotFinite(error)) => return Ok(Answer { error: Some(error), ..answer }),
            None => {}
        }

        let embedding = line.embedding.map(|pooling| {
            let mut pooler = Pooler::new(model, pooling);
            pooler.push(model, &last_outputs()?);
            anyhow::Ok(pooler.finish()?)
        });
        let embedding = embedding.transpose()?;
        let states_after = |&block: &u16| {
            let shape = info.row(block + 1);
            let outputs = shape.floats_of(&reference.try_activations(&prompt, block + 1)?);
            let is_normed = line.final_norm.unwrap_or(block + 1 == info.blocks);
            let states = if is_normed { model.final_norm(&outputs) } else { outputs };
            NotFinite::check(&states)?;
            anyhow::Ok(states.chunks(shape.floats).map(<[f32]>::to_vec).collect())
        };
        let hidden_states = line.hidden_states.iter().map(states_after).collect::<Result<_, _>>()?;
        let logits = line.logits.then(last_outputs).transpose()?;
        let logits = logits.map(|rows| model.logits(&rows[rows.len() - info.width..]));
        NotFinite::check(logits.as_deref().unwrap_or_default())?;
        let words = (!matches!(line.prompt, Prompt::Ids(_))).then(|| {
            let parts = AnswerReader::new(format).read_whole(model, &answer.tokens);
            let calls = parts.whole_calls(|_| String::new()).into_iter();
            let tool_calls = calls.map(|call| Call { name: call.name, arguments: call.arguments }).collect();
            Words { prompt, text: parts.text, reasoning_content: parts.thoughts, tool_calls }
        });
        let logprobs = line.logprobs.then_some(logprobs);
        Ok(Answer { words, logits, logprobs, embedding, hidden_states, ..answer })
    }
}

impl Line {
    fn sampling(&self) -> Sampling {
        let Line { seed, presence_penalty, frequency_penalty, temperature, top_k, min_p, .. } = *self;
        Sampling {
            seed,
            logit_bias: self.logit_bias.clone().into_iter().collect(),
            repetition_penalty: self.repetition_penalty.unwrap_or(1.0),
            repetition_penalty_range: self.repetition_penalty_range,
            presence_penalty,
            frequency_penalty,
            temperature,
            top_k,
            top_p: self.top_p.unwrap_or(1.0),
            min_p,
            temperature_last: self.temperature_last,
        }
    }
}
