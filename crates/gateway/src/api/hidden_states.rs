//! `/v1/hidden_states`: one block's output for every position of a prompt, as a NumPy `.npy` file.
//!
//! A long prompt gives hundreds of megabytes, so the body is binary.

use axum::response::Response;
use futures::TryStreamExt;
use relay_model::{Model, NotFinite};
use relay_protocol::Request;

use super::order::{self, Prompt};
use super::{Answer, Fields};
use crate::error::ApiError;
use crate::session::{Caller, Step};

/// The answer is encoded in pieces of this size, which spares two more copies of it.
const POSITIONS_AT_ONCE: usize = 64;
/// The only fields that may go unread. An array does not say what it holds, so a misnamed choice of block would never be noticed.
const HARMLESS: [&str; 6] = ["user", "metadata", "seed", "temperature", "top_k", "top_p"];

pub async fn fetch(caller: Caller, mut fields: Fields) -> Result<Response, ApiError> {
    let model = caller.model().clone();
    let (last_block, width) = (model.info().blocks - 1, model.info().width);
    let block = fields.within("block", 0..=last_block)?.unwrap_or(last_block);
    // transformers applies the final norm to the last of its hidden states, and to no other.
    let final_norm = fields.take("final_norm")?.unwrap_or(block == last_block);
    let verify = fields.take("verify")?;
    // Elsewhere this asks for what is done anyway.
    if fields.peek("normalize").is_some() {
        return Err(ApiError::unsupported("normalize"));
    }
    let ((interventions, prompt), ignored) = super::read(&caller, fields, |fields, served| {
        let add_start = fields.take("add_special_tokens")?.unwrap_or(true);
        let prompt = fields.require::<Prompt>("prompt")?.encode(&served.model, "prompt", add_start)?;
        Ok((order::interventions(fields, &served.model, std::slice::from_ref(&prompt), 0)?, prompt))
    })
    .await?;
    if let Some(name) = ignored.0.iter().find(|name| !HARMLESS.contains(&name.as_str())) {
        return Err(ApiError::unsupported(name));
    }

    caller.charge_taps(std::slice::from_ref(&prompt), 1, verify)?;
    let mut file = npy_header(prompt.len(), width);
    let mut steps = caller.tap(0, Request { interventions, ..Request::tap(prompt, block + 1) }, verify);
    while let Some(step) = steps.try_next().await? {
        let Step::Output(activations) = step else { continue };
        let append = move |model: &Model| {
            file.reserve_exact(size_of_val(&activations[..]));
            for states in activations.chunks(POSITIONS_AT_ONCE * width) {
                let states = if final_norm { model.final_norm(states) } else { states.to_vec() };
                NotFinite::check(&states)?;
                file.extend(little_endian(&states));
            }
            Ok::<_, NotFinite>(file)
        };
        // For a moment the answer is held twice.
        let _turn = caller.app.lanes.long_answers.acquire().await;
        file = caller.compute(append).await??;
    }
    Ok(ignored.tell(Answer::of_kind("application/octet-stream", file, caller.charge)))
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
