//! A request's body, read one field at a time so that an error can name it.

use std::fmt::Display;
use std::ops::RangeInclusive;

use axum::http::StatusCode;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use tokio::sync::OwnedSemaphorePermit;

use super::{attachments, surrogates};
use crate::error::ApiError;

/// Fields that shape an answer with OpenAI, Anthropic, vLLM, llama.cpp or transformers, each with the values that
/// change nothing, beside empty ones. Some endpoints here obey some of them; none may ignore one.
const UNSUPPORTED: [(&str, &str); 7] = [
    (
        "n best_of num_beams num_return_sequences typical_p typ_p tfs tfs_z repeat_penalty length_penalty \
         encoder_repetition_penalty guidance_scale",
        "[1]",
    ),
    (
        "min_tokens min_length min_new_tokens min_keep top_a top_n_sigma mirostat mirostat_mode dry_multiplier \
         xtc_probability dynatemp_range smoothing_factor epsilon_cutoff eta_cutoff penalty_alpha no_repeat_ngram_size \
         n_probs logprobs top_logprobs echo use_beam_search include_stop_str_in_output background \
         split_special_tokens output_hidden_states return_hidden_states output_attentions output_scores output_logits",
        "[0, false]",
    ),
    (
        "do_sample skip_special_tokens add_generation_prompt parse_special normalize normalize_embeddings",
        "[true]",
    ),
    (
        "suffix tools functions stop stop_sequences stop_token_ids bad_words allowed_token_ids samplers grammar \
         json_schema guided_json guided_regex guided_choice guided_grammar structured_outputs logits_processors lora \
         chat_template documents mcp_servers structural_tag prompt_embeds images image_data multimodal_data \
         adapter adapters adapter_id adapter_name adapter_names adapter_path active_adapter lora_id lora_name lora_path \
         lora_request inputs_embeds input_embeds input_ids prompt_token_ids attention_mask position_ids past_key_values \
         prompt_name instruction prompt_logprobs previous_response_id conversation audio web_search_options layer layers \
         block blocks final_norm pooling pooling_type output_dimension output_dimensionality",
        "[]",
    ),
    (
        "tool_choice function_call response_format modalities",
        r#"["none", "auto", {"type": "text"}, ["text"]]"#,
    ),
    ("n_predict max_new_tokens max_length truncate_prompt_tokens", "[-1]"),
    ("embd_normalize", "[2]"),
];

/// Likewise, but these change nothing where no text is generated, and clients send them to `/tokenize` too. They are what
/// one endpoint here takes and another does not, and other APIs' names and wrappers for the same settings.
const SETTINGS: [(&str, &str); 7] = [
    (
        "system instructions text output_format output_config chat_template_kwargs logit_bias \
         reasoning reasoning_effort thinking options parameters generation_config sampling_params inference_config \
         extra_body format response_schema regex ebnf stop_strings stop_words sequence_bias suppress_tokens \
         bad_words_ids eos_token_id system_prompt input_prefix input_suffix stop_sequence stop_regex banned_strings \
         banned_tokens task_budget",
        r#"["none", {"type": "disabled"}, {"type": "text"}]"#,
    ),
    (
        "max_tokens max_completion_tokens max_output_tokens max_tokens_to_sample num_predict max_gen_len \
         max_token_count max_time max_tool_calls t_max_predict_ms temperature temp seed random_seed repeat_last_n \
         thinking_budget thinking_token_budget reasoning_budget",
        "[-1]",
    ),
    ("top_p repetition_penalty rep_pen candidate_count n_cmpl", "[1]"),
    (
        "top_k min_p presence_penalty frequency_penalty ignore_eos add_special_tokens continue_final_message \
         return_full_text raw no_stop_trim ban_eos_token exclude",
        "[0, false]",
    ),
    ("enable_thinking think", "[]"),
    ("penalize_nl penalize_newline enabled", "[true]"),
    ("verbosity", r#"["medium"]"#),
];

/// Objects of further settings. One asks for nothing if none of those does.
const WRAPPERS: &str =
    "options parameters generation_config sampling_params inference_config extra_body text output_config";
/// Elsewhere `false` asks for nothing, unless the tables allow `true`.
const ON_UNLESS_FALSE: &str = "enable_thinking think thinking reasoning temperature temp final_norm pooling";

pub struct Fields {
    values: Map<String, Value>,
    /// The request's turn to be read. It lasts as long as the reading, even if the caller hangs up.
    _turn: Option<OwnedSemaphorePermit>,
    /// Whether that turn is in a lane that must not be held for long.
    pub is_hurried: bool,
}

impl Fields {
    pub fn parse(body: &[u8]) -> Result<Fields, ApiError> {
        let mut fields = Fields::reread(&relay_chat::keep_numbers(&surrogates::mend(body)))?;
        attachments::replace(&mut fields.values).map(|()| fields)
    }

    /// For a body whose numbers have been kept already.
    pub fn reread(body: &[u8]) -> Result<Fields, ApiError> {
        let values = serde_json::from_slice(body).map_err(|error| {
            ApiError::new(
                StatusCode::BAD_REQUEST,
                "bad_input",
                format_args!("the body is no JSON object: {error}"),
            )
        })?;
        Ok(Fields { values, _turn: None, is_hurried: false })
    }

    /// A body from which [`reread`](Self::reread) gives the same fields. It is far smaller than they are.
    pub fn to_body(&self) -> Vec<u8> {
        serde_json::to_vec(&self.values).expect("they were JSON")
    }

    pub fn holding(self, turn: OwnedSemaphorePermit) -> Fields {
        Fields { _turn: Some(turn), ..self }
    }

    /// Those that have not been taken.
    pub fn iter(&self) -> impl Iterator<Item = (&String, &Value)> {
        self.values.iter()
    }

    /// A field that is null counts as left out. So does an [empty](is_empty) one, unless that is a `T`.
    pub fn take<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<Option<T>, ApiError> {
        self.take_as(name, name)
    }

    fn take_as<T: DeserializeOwned>(&mut self, name: &str, blamed: &str) -> Result<Option<T>, ApiError> {
        let mut value = self.values.shift_remove(name).unwrap_or_default();
        let is_empty = is_empty(&value);
        // Where a number may have a fraction it stays as it was written, as in a schema.
        Deserialize::deserialize(&value)
            .or_else(|_| {
                drop_points(&mut value);
                serde_json::from_value(value)
            })
            .or_else(|error| if is_empty { Ok(None) } else { Err(ApiError::bad_field(blamed, error)) })
    }

    /// Takes `key` from the object in the field `name`. Its other keys stay behind as fields, such as `text.verbosity`.
    pub fn take_nested<T: DeserializeOwned>(
        &mut self,
        name: &'static str,
        key: &str,
    ) -> Result<Option<T>, ApiError> {
        for (key, value) in self.take::<Map<String, Value>>(name)?.unwrap_or_default() {
            self.put(&format!("{name}.{key}"), value);
        }
        self.take_as(&format!("{name}.{key}"), name)
    }

    /// Sets a field, for an endpoint that first rewrites its request.
    pub fn put(&mut self, name: &str, value: Value) {
        self.values.insert(name.into(), value);
    }

    /// Looks at a field without taking it.
    pub fn peek(&self, name: &str) -> Option<&Value> {
        self.values.get(name).filter(|value| !value.is_null())
    }

    pub fn require<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<T, ApiError> {
        self.take(name)?.ok_or_else(|| ApiError::bad_field(name, "this field is required"))
    }

    pub fn within<T>(&mut self, name: &'static str, range: RangeInclusive<T>) -> Result<Option<T>, ApiError>
    where
        T: DeserializeOwned + PartialOrd + Display,
    {
        match self.take(name)? {
            Some(value) if !range.contains(&value) => Err(ApiError::bad_field(
                name,
                format_args!("give {} to {}, not {value}", range.start(), range.end()),
            )),
            value => Ok(value),
        }
    }

    /// A field that is true or false, and false if it is left out.
    pub fn flag(&mut self, name: &'static str) -> Result<bool, ApiError> {
        Ok(self.take(name)? == Some(true))
    }

    /// Ends the reading, and returns the names of the fields that nobody took. It refuses those that would have
    /// changed the answer, unless they are set to change nothing.
    pub fn finish(self) -> Result<Vec<String>, ApiError> {
        self.refuse(&UNSUPPORTED)?;
        let is_ignored = |(name, value): &(String, Value)| {
            !value.is_null() && neutral_values(&UNSUPPORTED, name).is_none()
        };
        Ok(self.values.into_iter().filter(is_ignored).map(|(name, _)| name).collect())
    }

    /// For an endpoint that generates text, once it has taken all that it obeys.
    pub fn refuse_unread_settings(&self) -> Result<(), ApiError> {
        self.refuse(&SETTINGS)
    }

    /// Refuses the field `name` if nobody has taken it and the tables do not know it either.
    pub fn refuse_unknown(&self, name: &str) -> Result<(), ApiError> {
        let is_known = neutral_values(&UNSUPPORTED, name).or(neutral_values(&SETTINGS, name)).is_some();
        if self.peek(name).is_none() || is_known { Ok(()) } else { Err(ApiError::unsupported(name)) }
    }

    fn refuse(&self, table: &Table) -> Result<(), ApiError> {
        let matters = |(name, value): &(&String, &Value)| {
            neutral_values(table, name).is_some_and(|neutral| !asks_for_nothing(name, value, neutral))
        };
        match self.values.iter().find(matters) {
            Some((name, _)) => Err(ApiError::unsupported(name)),
            None => Ok(()),
        }
    }
}

/// Makes an integer of each whole number that was written with a point, as pandas and sliders write them.
fn drop_points(json: &mut Value) {
    /// A larger float may have been rounded.
    const EXACT: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;
    match json {
        Value::Array(items) => items.iter_mut().for_each(drop_points),
        Value::Object(fields) => fields.values_mut().for_each(drop_points),
        _ => {
            if let Some(whole) = json.as_f64().filter(|it| it.fract() == 0.0 && it.abs() < EXACT) {
                *json = (whole as i64).into();
            }
        }
    }
}

/// Names, and a JSON list of the values at which they change nothing.
type Table = [(&'static str, &'static str)];

/// `maxTokens` and `reasoning.max_tokens` are found under `max_tokens`.
fn neutral_values(table: &Table, name: &str) -> Option<&'static str> {
    table.iter().find(|(names, _)| is_spelling_of_any(name, names)).map(|&(_, neutral)| neutral)
}

fn is_spelling_of_any(name: &str, names: &str) -> bool {
    let name = name.rsplit_once('.').map_or(name, |(_, key)| key);
    names.split(' ').any(|known| is_spelling_of(name, known))
}

pub fn is_spelling_of(name: &str, known: &str) -> bool {
    fn letters(name: &str) -> impl Iterator<Item = u8> {
        name.bytes().filter(|byte| !b"_-".contains(byte)).map(|byte| byte.to_ascii_lowercase())
    }
    letters(name).eq(letters(known))
}

pub fn says_nothing(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.is_empty(),
        Value::Object(fields) => fields.is_empty(),
        other => other.is_null() || other == false || other == "",
    }
}

/// Whether it is null, an empty text or list, or an object of only such values.
pub fn is_empty(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.is_empty(),
        Value::Object(fields) => fields.values().all(is_empty),
        other => other.is_null() || other == "",
    }
}

/// `neutral` is what the tables have for the field `name`.
fn asks_for_nothing(name: &str, value: &Value, neutral: &str) -> bool {
    let is_idle = |(key, value): (&String, &Value)| {
        let neutral = neutral_values(&UNSUPPORTED, key).or(neutral_values(&SETTINGS, key));
        is_empty(value) || neutral.is_some_and(|neutral| asks_for_nothing(key, value, neutral))
    };
    match value {
        _ if is_among(value, neutral) => true,
        // With no options, it asks for a search all the same.
        Value::Object(_) if is_spelling_of(name, "web_search_options") => false,
        Value::Object(members) if is_spelling_of_any(name, WRAPPERS) => members.iter().all(is_idle),
        Value::Bool(false) => !is_among(&true.into(), neutral) && !is_spelling_of_any(name, ON_UNLESS_FALSE),
        _ => is_empty(value),
    }
}

/// Whether `value` is in the JSON list `neutral`. 1 and 1.0 are the same.
fn is_among(value: &Value, neutral: &str) -> bool {
    let neutral: Vec<Value> = serde_json::from_str(neutral).expect("the table holds lists");
    neutral.iter().any(|other| value == other || value.is_number() && value.as_f64() == other.as_f64())
}
