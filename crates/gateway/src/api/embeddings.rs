//! OpenAI's `/v1/embeddings`: the model's last hidden states, pooled and scaled to length 1.

use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use relay_model::{Model, Pooler, Pooling};
use relay_protocol::Request;
use serde::Deserialize;
use serde_json::{Value, json};

use super::hidden_states::little_endian;
use super::{Answer, Fields, order, slow_answer};
use crate::budget::VALUE_BYTES;
use crate::error::ApiError;
use crate::session::{Caller, batch};

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Encoding {
    #[default]
    Float,
    Base64,
}

type ReadPrompts = fn(&mut Fields, &Model) -> Result<Vec<Vec<u32>>, ApiError>;

pub async fn create(caller: Caller, mut fields: Fields) -> Result<Response, ApiError> {
    let encoding: Encoding = fields.take("encoding_format")?.unwrap_or_default();
    let prompts = |fields: &mut Fields, model: &Model| order::prompts(fields, "input", model);
    answer(caller, fields, encoding, ApiError::envelope, prompts, |embeddings, tokens| {
        let entry =
            |(index, embedding)| json!({"object": "embedding", "index": index, "embedding": embedding});
        let mut answer =
            json!({"object": "list", "usage": {"prompt_tokens": tokens, "total_tokens": tokens}});
        answer["data"] = embeddings.into_iter().enumerate().map(entry).collect();
        answer
    })
    .await
}

/// Embeds the `prompts` of a request. `write` makes the answer from their embeddings, and the number of their tokens.
pub async fn answer(
    caller: Caller,
    mut fields: Fields,
    encoding: Encoding,
    envelope: fn(&ApiError) -> Value,
    prompts: ReadPrompts,
    write: impl FnOnce(Vec<Value>, usize) -> Value + Send + 'static,
) -> Result<Response, ApiError> {
    let model = caller.model().clone();
    let (blocks, width) = (model.info().blocks, model.info().width);
    let (pooling, verify) = (fields.take::<Pooling>("pooling")?.unwrap_or_default(), fields.take("verify")?);
    if fields.take::<usize>("dimensions")?.is_some_and(|dimensions| dimensions != width) {
        return Err(ApiError::bad_field("dimensions", format_args!("this model's embeddings have {width}")));
    }
    let ((interventions, prompts), ignored) = super::read(&caller, fields, move |fields, served| {
        let prompts = prompts(fields, &served.model)?;
        Ok((order::interventions(fields, &served.model, &prompts, 0)?, prompts))
    })
    .await?;
    let tokens: usize = prompts.iter().map(Vec::len).sum();
    // Each number is summed, and then is either a JSON value or a few bytes of text.
    let number_bytes = 20 + if matches!(encoding, Encoding::Float) { VALUE_BYTES } else { 0 };
    let (charge, unverified, asked) = (caller.charge.clone(), caller.unverified.clone(), caller.asked);
    charge.add(prompts.len() * width * number_bytes)?;
    let at_once = caller.charge_taps(order::longest(&prompts), prompts.len(), verify)?;

    let mut poolers: Vec<Pooler> = prompts.iter().map(|_| Pooler::new(&model, pooling)).collect();
    let stall_timeout = caller.app.options.stall_timeout;
    let start = move |index: usize| {
        let request = Request::tap(prompts[index].clone(), blocks);
        caller.tap(index, Request { interventions: interventions.clone(), ..request }, verify)
    };
    let answer = async move {
        batch::collect(poolers.len(), at_once, stall_timeout, start, |index, activations| {
            poolers[index].push(&model, &activations);
            Ok(())
        })
        .await?;

        let embeddings = poolers.iter().map(Pooler::finish).collect::<Result<Vec<_>, _>>()?;
        let encode = |embedding: Vec<f32>| match encoding {
            Encoding::Float => embedding.into(),
            Encoding::Base64 => BASE64_STANDARD.encode(little_endian(&embedding)).into(),
        };
        let mut answer = write(embeddings.into_iter().map(encode).collect(), tokens);
        answer["model"] = model.info().name.as_str().into();
        unverified.add_to(&mut answer);
        Ok(Answer::new(&answer, charge).into_response())
    };
    Ok(ignored.tell(slow_answer::keep_alive(answer, asked, envelope).await?))
}
