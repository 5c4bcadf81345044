//! `/tokenize`, `/detokenize` and `/tokenizer_info`.
//!
//! vLLM calls the text `prompt`, and llama.cpp calls it `content`. Both are understood, each with its own defaults.

use axum::response::Response;
use relay_chat::ChatModel;
use relay_model::{InputError, Model};
use serde_json::json;

use super::{Answer, Fields, chat, order};
use crate::budget::VALUE_BYTES;
use crate::error::ApiError;
use crate::served::Served;
use crate::session::Caller;

pub async fn tokenize(caller: Caller, fields: Fields) -> Result<Response, ApiError> {
    let charge = caller.charge.clone();
    let (answer, ignored) = super::read(&caller, fields, move |fields, served| {
        let (tokens, model) = (encode(fields, served)?, &served.model);
        let (as_strings, as_objects) = (fields.flag("return_token_strs")?, fields.flag("with_pieces")?);
        charge
            .add(tokens.len() * VALUE_BYTES * (1 + usize::from(as_strings) + 4 * usize::from(as_objects)))?;
        let pieces =
            || tokens.iter().map(|&token| String::from_utf8_lossy(&model.token_spelling(token)).into_owned());
        let mut answer =
            json!({"tokens": tokens, "count": tokens.len(), "max_model_len": model.info().context});
        if as_strings {
            answer["token_strs"] = pieces().collect();
        }
        if as_objects {
            answer["tokens"] =
                tokens.iter().zip(pieces()).map(|(id, piece)| json!({"id": id, "piece": piece})).collect();
        }
        Ok(Answer::new(&answer, charge))
    })
    .await?;
    Ok(ignored.tell(answer))
}

fn encode(fields: &mut Fields, Served { model, .. }: &Served) -> Result<Vec<u32>, ApiError> {
    let add_start = fields.take("add_special_tokens")?.or(fields.take("add_special")?);
    if fields.peek("messages").is_some() {
        if add_start == Some(true) {
            return Err(ApiError::bad_field(
                "add_special_tokens",
                "the chat template decides that for `messages`",
            ));
        }
        let chat = chat::read_chat(fields)?;
        return order::chat_prompt(fields, model, (&chat, "messages")).map(|(prompt, _)| prompt);
    }
    let (text, add_start) = match fields.take::<String>("content")? {
        Some(text) => (text, add_start.unwrap_or(false)),
        None => (fields.require("prompt")?, add_start.unwrap_or(true)),
    };
    model.try_encode(&text, add_start).map_err(|error| ApiError::of_text("prompt", error))
}

pub async fn detokenize(caller: Caller, fields: Fields) -> Result<Response, ApiError> {
    let charge = caller.charge.clone();
    let (bytes, ignored) = super::read(&caller, fields, move |fields, Served { model, .. }| {
        let (tokens, vocabulary) = (fields.require::<Vec<u32>>("tokens")?, model.info().vocabulary);
        let with_controls = !fields.flag("skip_special_tokens")?;
        let spell = if with_controls { Model::token_spelling } else { Model::token_bytes };
        match tokens.iter().find(|&&token| token >= vocabulary) {
            Some(&token) => {
                Err(ApiError::bad_field("tokens", InputError::UnknownToken { token, vocabulary }))
            }
            None => {
                charge.add(tokens.iter().map(|&token| spell(model, token).len()).sum())?;
                Ok(model.spell_text(&tokens, with_controls))
            }
        }
    })
    .await?;
    let text = String::from_utf8_lossy(&bytes);
    // The text is in the answer twice, and the answer is first built and then written.
    caller.charge.add(4 * text.len())?;
    Ok(ignored.tell(Answer::new(&json!({"prompt": text, "content": text}), caller.charge)))
}

/// What lm-evaluation-harness needs in order to do without a tokenizer of its own.
pub async fn info(caller: Caller) -> Result<Answer, ApiError> {
    let template = caller.model().chat_template();
    let [bos_token, eos_token] =
        [template.bos_token, template.eos_token].map(|token| Some(token).filter(|token| !token.is_empty()));
    let answer = json!({"bos_token": bos_token, "eos_token": eos_token, "chat_template": template.source});
    caller.charge.add(answer.to_string().len())?;
    Ok(Answer::new(&answer, caller.charge))
}
