//! `/v1/hidden_states`: one block's output for every position of a prompt, as a NumPy `.npy` file.
//!
//! A long prompt gives gigabytes, so the body is binary, and is sent on as the activations come.

use std::io;

use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::Response;
use futures::{StreamExt, TryStreamExt, stream};
use relay_model::NotFinite;

use super::Fields;
use super::order::Prompt;
use crate::error::ApiError;
use crate::session::{Caller, Step};

pub async fn fetch(caller: Caller, mut fields: Fields) -> Result<Response, ApiError> {
    let model = caller.model().clone();
    let (last_block, width) = (model.info().blocks - 1, model.info().width);
    let block = fields.within("block", 0..=last_block)?.unwrap_or(last_block);
    // transformers applies the final norm to the last of its hidden states, and to no other.
    let final_norm = fields.take("final_norm")?.unwrap_or(block == last_block);
    let verify = fields.flag("verify")?;
    let (prompt, ignored) = super::read(&caller, fields, |fields, served| {
        let add_start = fields.take("add_special_tokens")?.unwrap_or(true);
        fields.require::<Prompt>("prompt")?.encode(&served.model, "prompt", add_start)
    })
    .await?;

    let header = npy_header(prompt.len(), width);
    let length = header.len() + prompt.len() * width * size_of::<f32>();
    let mut chunks = caller.tap(0, prompt, block + 1, verify).try_filter_map(move |step| {
        let encode = |states: &[f32]| Ok(NotFinite::check(states).map(|()| Some(little_endian(states)))?);
        std::future::ready(match step {
            Step::Output(activations) if final_norm => encode(&model.final_norm(&activations)),
            Step::Output(activations) => encode(&activations),
            Step::Notice(_) => Ok(None),
        })
    });
    // A refusal comes before the first activations. A later failure breaks the body off short of its length.
    let first = chunks.try_next().await?.unwrap_or_default();
    let body =
        stream::iter([Ok(header), Ok(first)]).chain(chunks.map_err(|error| io::Error::other(error.message)));
    let headers =
        [(CONTENT_TYPE, "application/octet-stream".to_owned()), (CONTENT_LENGTH, length.to_string())];
    Ok(ignored.tell((headers, Body::from_stream(body))))
}

pub fn little_endian(values: &[f32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}

/// Version 1.0 of the format: a magic string, the length of the description, and the description padded with spaces.
fn npy_header(rows: usize, columns: usize) -> Vec<u8> {
    // With the 10 bytes before it, the data starts at a multiple of 64, as the format asks.
    const DESCRIPTION_BYTES: usize = 118;
    let description = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': ({rows}, {columns}), }}");
    let padded = format!("{description:<0$}\n", DESCRIPTION_BYTES - 1);
    [&b"\x93NUMPY\x01\x00"[..], &(DESCRIPTION_BYTES as u16).to_le_bytes(), padded.as_bytes()].concat()
}
