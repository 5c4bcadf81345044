//! The fields that several endpoints share.

use std::collections::BTreeMap;

use relay_chat::{AnswerFormat, Chat};
use relay_model::{InputError, Interventions, Model, Sampling};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::{Fields, TAKES_LONG};
use crate::error::ApiError;
use crate::generation::Order;
use crate::served::Served;

/// OpenAI's limits.
pub const MOST_LOGPROBS: usize = 20;
const MOST_N: usize = 128;
/// Prompts times `n`.
const MOST_CHOICES: usize = 2048;
/// These bound the search that each token costs.
const MOST_STOPS: usize = 64;
const LONGEST_STOP: usize = 256;
/// What OpenAI, Anthropic, transformers, llama.cpp and Ollama call the most tokens that an answer may have.
pub const LIMIT_NAMES: [&str; 7] = [
    "max_tokens",
    "max_completion_tokens",
    "max_output_tokens",
    "max_tokens_to_sample",
    "max_new_tokens",
    "n_predict",
    "num_predict",
];

/// A value, and the name of the field that it came from.
pub type Named<T> = (T, &'static str);

#[derive(Deserialize)]
#[serde(untagged, expecting = "give a text or a list of token ids")]
pub enum Prompt {
    Text(String),
    Ids(Vec<u32>),
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "give a text, a list of token ids, or a list of either")]
enum Prompts {
    One(Prompt),
    Many(Vec<Prompt>),
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "give a string, or a list of strings")]
enum Stop {
    One(String),
    Many(Vec<String>),
}

impl Prompt {
    /// Its token ids, which the model can prefill. `add_start` puts the model's start token before a text.
    pub fn encode(self, model: &Model, field: &'static str, add_start: bool) -> Result<Vec<u32>, ApiError> {
        self.encode_up_to(model, field, add_start, u32::MAX)
    }

    fn encode_up_to(
        self,
        model: &Model,
        field: &'static str,
        add_start: bool,
        most: u32,
    ) -> Result<Vec<u32>, ApiError> {
        let mut ids = match self {
            Prompt::Text(text) => {
                let mut ids =
                    model.try_encode(&text, add_start).map_err(|error| ApiError::of_text(field, error))?;
                if add_start {
                    model.text().cut(&mut ids, most as usize);
                }
                ids
            }
            Prompt::Ids(ids) => ids,
        };
        ids.truncate(most as usize);
        check_room(model, (&ids, field), (0, field))?;
        Ok(ids)
    }
}

/// One prompt or several, as token ids.
pub fn prompts(fields: &mut Fields, field: &'static str, model: &Model) -> Result<Vec<Vec<u32>>, ApiError> {
    prompts_cut_to(fields, field, model, u32::MAX)
}

/// The same, with at `most` so many tokens of each.
pub fn prompts_cut_to(
    fields: &mut Fields,
    field: &'static str,
    model: &Model,
    most: u32,
) -> Result<Vec<Vec<u32>>, ApiError> {
    let prompts = match fields.require(field)? {
        Prompts::One(prompt) => vec![prompt],
        Prompts::Many(prompts) => prompts,
    };
    if prompts.len() > MOST_CHOICES {
        return Err(ApiError::bad_field(field, format_args!("give at most {MOST_CHOICES}")));
    }
    let add_start = fields.take("add_special_tokens")?.unwrap_or(true);
    prompts.into_iter().map(|prompt| prompt.encode_up_to(model, field, add_start, most)).collect()
}

/// How many tokens the longest of `prompts` has.
pub fn longest(prompts: &[Vec<u32>]) -> usize {
    prompts.iter().map(Vec::len).max().unwrap_or(0)
}

/// `interventions`, for each of `prompts` and up to `max_tokens` after it.
pub fn interventions(
    fields: &mut Fields,
    model: &Model,
    prompts: &[Vec<u32>],
    max_tokens: u32,
) -> Result<Interventions, ApiError> {
    let length = prompts.iter().map(Vec::len).min().unwrap_or(0) as u32 + max_tokens.saturating_sub(1);
    Interventions::read(fields.take("interventions")?.unwrap_or_default(), model.info(), length)
        .map_err(|error| ApiError::bad_field("interventions", error))
}

/// `n`, for so many prompts.
pub fn choices(fields: &mut Fields, prompts: usize) -> Result<usize, ApiError> {
    Ok(fields.within("n", 1..=MOST_N.min(MOST_CHOICES / prompts))?.unwrap_or(1))
}

/// The lowest limit on the answer's length, whichever API's name it came under. `own` is the endpoint's own.
pub fn limit(fields: &mut Fields, own: Named<Option<u32>>) -> Result<Named<Option<u32>>, ApiError> {
    let mut lowest = own;
    for name in LIMIT_NAMES {
        // For llama.cpp and Ollama, a negative number means no limit.
        let count = fields.take::<i64>(name)?.filter(|&count| count >= 0);
        let count = count.map(|count| u32::try_from(count).unwrap_or(u32::MAX));
        if count.is_some_and(|count| lowest.0.is_none_or(|lowest| count < lowest)) {
            lowest = (count, name);
        }
    }
    Ok(lowest)
}

/// Whether a request says that it wants no limit, which is not the same as naming none.
pub fn lifts_limit(fields: &Fields) -> bool {
    LIMIT_NAMES.iter().filter_map(|name| fields.peek(name)?.as_f64()).any(|limit| limit < 0.0)
}

/// Checks a prompt, and the number of tokens that may follow it.
pub fn check_length(model: &Model, prompt: Named<&[u32]>, limit: Named<u32>) -> Result<(), ApiError> {
    check_room(model, prompt, (limit.0.max(1), limit.1))?;
    if limit.0 == 0 { Err(ApiError::bad_field(limit.1, InputError::NoTokensAsked)) } else { Ok(()) }
}

/// The same where no token need follow.
pub fn check_room(model: &Model, prompt: Named<&[u32]>, limit: Named<u32>) -> Result<(), ApiError> {
    model.info().check_room(prompt.0, limit.0).map_err(|error| match error {
        InputError::TooLong { prompt: length, context, .. } => {
            let field = if length < context as usize { limit.1 } else { prompt.1 };
            // Agents look for this code, and shorten their conversation when they see it.
            ApiError::bad_field(field, error).with_code("context_length_exceeded").beyond(length, context)
        }
        _ => ApiError::bad_field(prompt.1, error),
    })
}

/// The prompt for the next turn of `chat`, and how that turn is written.
pub fn chat_prompt(
    fields: &mut Fields,
    model: &Model,
    (chat, field): Named<&Chat>,
) -> Result<(Vec<u32>, AnswerFormat), ApiError> {
    let prompt = if fields.is_hurried { chat.prompt_in_a_hurry(model) } else { Some(chat.prompt(model)) };
    let prompt = prompt.ok_or_else(|| ApiError::unavailable(TAKES_LONG, "its prompt takes long to make"))?;
    let (prompt, format) = prompt.map_err(|error| ApiError::of_text(field, error))?;
    if format.prompt_lacks_names {
        // Nobody takes it, so it is named as ignored.
        fields.put(&format!("{field}.name"), true.into());
    }
    Ok((prompt, format))
}

/// The order for the next turn of `chat`, whose messages came from the field that it is named by.
pub fn for_chat(
    fields: &mut Fields,
    served: &Served,
    (chat, field): Named<&Chat>,
    limit: Named<Option<u32>>,
) -> Result<Order, ApiError> {
    let prompt = chat_prompt(fields, &served.model, (chat, field))?;
    for_prompt(fields, served, (chat, field), prompt, limit)
}

/// The same for a prompt that is already made. `chat` only says what form the answer must have.
pub fn for_prompt(
    fields: &mut Fields,
    served: &Served,
    (chat, field): Named<&Chat>,
    (prompt, format): (Vec<u32>, AnswerFormat),
    limit: Named<Option<u32>>,
) -> Result<Order, ApiError> {
    let (model, limit) = (&served.model, self::limit(fields, limit)?);
    let room = model.info().context.saturating_sub(prompt.len() as u32);
    // Agents ask for more than any answer needs, with no thought of the context.
    let max_tokens = limit.0.unwrap_or(u32::MAX).min(room.max(1));
    check_length(model, (&prompt, field), (max_tokens, limit.1))?;
    Ok(Order {
        prompts: vec![prompt],
        max_tokens,
        is_cut_to_fit: true,
        ..common(fields, served, chat, format)?
    })
}

/// A conversation with no messages yet, and the settings that are the same in every API.
pub fn chat_settings(fields: &mut Fields) -> Result<Chat, ApiError> {
    let chat_template_kwargs: Map<String, Value> = fields.take("chat_template_kwargs")?.unwrap_or_default();
    let is_overruled = |(name, value): &(&String, &Value)| {
        ["messages", "tools"].contains(&name.as_str()) || *name == "add_generation_prompt" && **value != true
    };
    if let Some((name, _)) = chat_template_kwargs.iter().find(is_overruled) {
        return Err(ApiError::bad_field("chat_template_kwargs", format_args!("`{name}` cannot be set here")));
    }
    Ok(Chat {
        parallel_tool_calls: fields.take("parallel_tool_calls")?.unwrap_or(true),
        continue_final_message: fields.flag("continue_final_message")?,
        chat_template_kwargs,
        ..Chat::default()
    })
}

pub fn set_thinking(chat: &mut Chat, is_wanted: bool) {
    // The second is DeepSeek's name.
    for name in ["enable_thinking", "thinking"] {
        chat.chat_template_kwargs.insert(name.into(), is_wanted.into());
    }
}

/// Gives the template an effort, unless that is empty.
pub fn set_effort(chat: &mut Chat, effort: Option<String>) {
    if let Some(effort) = effort.filter(|effort| !effort.is_empty()) {
        chat.chat_template_kwargs.insert("reasoning_effort".into(), effort.into());
    }
}

/// How to pick tokens and when to stop, for one choice. `chat` says what form the answer must have.
pub fn common(
    fields: &mut Fields,
    served: &Served,
    chat: &Chat,
    format: AnswerFormat,
) -> Result<Order, ApiError> {
    let schemas = served.schemas.admit(chat, &format)?;
    let (grammar, ignore_eos) = (served.grammars.compile(chat, &format)?, fields.flag("ignore_eos")?);
    if ignore_eos && grammar.is_some() {
        return Err(ApiError::bad_field(
            "ignore_eos",
            "an answer with tools or a format cannot go on past its end",
        ));
    }
    let (sampling, verify) = (sampling(fields, &served.model)?, fields.take("verify")?);
    Ok(Order { n: 1, sampling, ignore_eos, format, grammar, schemas, verify, ..Order::default() })
}

/// For a request that names no temperature: what the model's files recommend, or else OpenAI's default.
pub fn default_sampling(model: &Model) -> Sampling {
    model.recommended_sampling().unwrap_or(Sampling::new(0, 1.0))
}

fn sampling(fields: &mut Fields, model: &Model) -> Result<Sampling, ApiError> {
    // For llama.cpp, Ollama and vLLM, -1 asks for a random one.
    let seed = fields.within("seed", i64::MIN.into()..=i128::from(u64::MAX))?.filter(|&seed| seed != -1);
    // The recommended settings were tuned together, and a caller who names a temperature has tuned their own.
    let temperature = fields.within("temperature", 0.0..=2.0)?;
    let usual =
        temperature.map_or_else(|| default_sampling(model), |temperature| Sampling::new(0, temperature));
    let sampling = Sampling {
        // The answer tells it, so it is kept small enough for JavaScript to read exactly.
        seed: seed.map_or_else(|| rand::random::<u32>().into(), |seed| seed as u64),
        logit_bias: fields.take::<BTreeMap<u32, f32>>("logit_bias")?.into_iter().flatten().collect(),
        repetition_penalty: fields
            .within("repetition_penalty", 0.01..=100.0)?
            .unwrap_or(usual.repetition_penalty),
        repetition_penalty_range: fields
            .take("repetition_penalty_range")?
            .unwrap_or(usual.repetition_penalty_range),
        presence_penalty: fields.within("presence_penalty", -2.0..=2.0)?.unwrap_or(0.0),
        frequency_penalty: fields.within("frequency_penalty", -2.0..=2.0)?.unwrap_or(0.0),
        temperature: usual.temperature,
        // vLLM's clients turn it off with -1.
        top_k: fields
            .within("top_k", -1..=i64::from(u32::MAX))?
            .map_or(usual.top_k, |count| count.max(0) as u32),
        top_p: fields.within("top_p", 0.0..=1.0)?.unwrap_or(usual.top_p),
        min_p: fields.within("min_p", 0.0..=1.0)?.unwrap_or(usual.min_p),
        temperature_last: fields.take("temperature_last")?.unwrap_or(usual.temperature_last),
    };
    if sampling.logit_bias.iter().any(|(_, bias)| bias.abs() > 100.0) {
        return Err(ApiError::bad_field("logit_bias", "give biases from -100 to 100"));
    }
    sampling.check(model.info().vocabulary).map_err(|error| ApiError::bad_field("logit_bias", error))?;
    Ok(sampling)
}

pub fn stops(fields: &mut Fields, field: &'static str) -> Result<Vec<String>, ApiError> {
    let stops = match fields.take(field)? {
        None => Vec::new(),
        Some(Stop::One(stop)) => Vec::from_iter(Some(stop).filter(|stop| !stop.is_empty())),
        Some(Stop::Many(stops)) => stops,
    };
    if stops.len() > MOST_STOPS || stops.iter().any(|stop| !(1..=LONGEST_STOP).contains(&stop.len())) {
        let advice = format!("give up to {MOST_STOPS} strings of 1 to {LONGEST_STOP} bytes");
        return Err(ApiError::bad_field(field, advice));
    }
    Ok(stops)
}
