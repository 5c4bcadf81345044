//! A request's body, read one field at a time so that an error can name it.

use std::fmt::Display;
use std::ops::RangeInclusive;

use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use crate::error::ApiError;

/// Fields that shape an answer with OpenAI, Anthropic, vLLM, llama.cpp or transformers, each with the values that
/// change nothing. Some endpoints here obey some of them; none may ignore one.
const UNSUPPORTED: [(&str, &str); 7] = [
    (
        "n best_of num_beams num_return_sequences typical_p typ_p tfs tfs_z repeat_penalty length_penalty \
         encoder_repetition_penalty guidance_scale",
        "[1]",
    ),
    (
        "min_tokens min_length min_new_tokens min_keep top_a top_n_sigma mirostat mirostat_mode dry_multiplier \
         xtc_probability dynatemp_range smoothing_factor epsilon_cutoff eta_cutoff penalty_alpha no_repeat_ngram_size \
         n_probs logprobs top_logprobs echo use_beam_search include_stop_str_in_output background",
        "[0, false]",
    ),
    ("do_sample skip_special_tokens add_generation_prompt", "[true]"),
    (
        "suffix tools functions stop stop_sequences stop_token_ids bad_words allowed_token_ids samplers grammar \
         json_schema guided_json guided_regex guided_choice guided_grammar structured_outputs logits_processors lora \
         chat_template documents mcp_servers",
        r#"["", [], {}]"#,
    ),
    (
        "tool_choice function_call response_format modalities",
        r#"["none", "auto", {"type": "text"}, ["text"]]"#,
    ),
    ("n_predict max_new_tokens truncate_prompt_tokens", "[-1]"),
    ("prompt_logprobs previous_response_id conversation audio web_search_options", "[]"),
];

pub struct Fields(Map<String, Value>);

/// Whatever the content type: `curl -d` calls JSON a form.
impl<S: Send + Sync> FromRequest<S> for Fields {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Fields, ApiError> {
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(|error| ApiError::new(error.status(), "bad_input", error.body_text()))?;
        serde_json::from_slice(&body).map(Fields).map_err(|error| {
            ApiError::new(
                StatusCode::BAD_REQUEST,
                "bad_input",
                format_args!("the body is no JSON object: {error}"),
            )
        })
    }
}

impl Fields {
    /// A field that is null counts as left out.
    pub fn take<T: DeserializeOwned>(&mut self, name: &'static str) -> Result<Option<T>, ApiError> {
        let value = self.0.shift_remove(name).unwrap_or_default();
        serde_json::from_value(value).map_err(|error| ApiError::bad_field(name, error))
    }

    /// Looks at a field without taking it.
    pub fn peek(&self, name: &str) -> Option<&Value> {
        self.0.get(name).filter(|value| !value.is_null())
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
        let mut ignored = Vec::new();
        for (name, value) in self.0.into_iter().filter(|(_, value)| !value.is_null()) {
            match UNSUPPORTED.iter().find(|(names, _)| names.split(' ').any(|known| known == name)) {
                None => ignored.push(name),
                Some((_, neutral)) if is_among(&value, neutral) => {}
                Some(_) => return Err(ApiError::bad_field(name, "this is not supported here; leave it out")),
            }
        }
        Ok(ignored)
    }
}

/// Whether `value` is in the JSON list `neutral`. 1 and 1.0 are the same.
fn is_among(value: &Value, neutral: &str) -> bool {
    let neutral: Vec<Value> = serde_json::from_str(neutral).expect("the table holds lists");
    neutral.iter().any(|other| value == other || value.is_number() && value.as_f64() == other.as_f64())
}
