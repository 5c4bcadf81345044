//! `/v1/hidden_states`: some blocks' outputs for every position of a prompt, as a NumPy `.npy` file.
//!
//! A long prompt gives hundreds of megabytes, so the body is binary, and is sent from the memory in which the rows were gathered.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use relay_model::{Model, NotFinite};
use relay_protocol::{Floats, Request};

use super::order::{self, Prompt};
use super::{Charge, Fields};
use crate::error::ApiError;
use crate::session::{Caller, Step};

/// The final norm is applied to so many at a time, which spares a copy of them all.
const POSITIONS_AT_ONCE: usize = 64;
/// The only fields that may go unread. An array does not say what it holds, so a misnamed choice of block would never be noticed.
const HARMLESS: [&str; 6] = ["user", "metadata", "seed", "temperature", "top_k", "top_p"];

pub async fn fetch(caller: Caller, mut fields: Fields) -> Result<Response, ApiError> {
    let model = caller.model().clone();
    let (last_block, width) = (model.info().blocks - 1, model.info().width);
    let (blocks, mut shape) = read_blocks(&mut fields, last_block)?;
    let final_norm = fields.take("final_norm")?;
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

    caller.charge_taps(prompt.len() * blocks.len(), 1, verify)?;
    shape.extend([prompt.len(), width]);
    let mut gathered = Vec::new();
    // Peers with little memory give fewer blocks in each pass.
    let mut at_once = blocks.len();
    while let Some([earlier @ .., last]) = blocks[gathered.len()..].chunks(at_once).next() {
        let request = Request {
            earlier_taps: earlier.iter().map(|block| block + 1).collect(),
            interventions: interventions.clone(),
            ..Request::tap(prompt.clone(), last + 1)
        };
        let mut steps = caller.tap(0, request, verify);
        while let Some(step) = steps.next().await {
            match step {
                Ok(Step::Output(activations)) => {
                    // transformers applies the final norm to the last of its hidden states, and to no other.
                    let final_norm = final_norm.unwrap_or(blocks[gathered.len()] == last_block);
                    let values =
                        caller.compute(move |model| finish(model, activations, final_norm)).await??;
                    gathered.push(States { values, _charge: caller.charge.clone() });
                }
                Ok(Step::Notice(_)) => {}
                Err(error) if error.most_positions.is_some() && at_once > 1 => at_once = at_once.div_ceil(2),
                Err(error) => return Err(error),
            }
        }
    }
    let mut pieces = vec![Bytes::from(npy_header(&shape))];
    pieces.extend(gathered.into_iter().map(Bytes::from_owner));
    let length: usize = pieces.iter().map(Bytes::len).sum();
    caller.charge.settle(length);
    let body = Body::from_stream(stream::iter(pieces).map(Ok::<_, Infallible>));
    Ok(ignored.tell(
        ([(CONTENT_TYPE, "application/octet-stream")], [(CONTENT_LENGTH, length)], body).into_response(),
    ))
}

/// One block's part of an answer, which stays charged until the caller has read all parts.
struct States {
    values: Floats,
    _charge: Arc<Charge>,
}

impl AsRef<[u8]> for States {
    fn as_ref(&self) -> &[u8] {
        const { assert!(cfg!(target_endian = "little"), "the header says so") };
        bytemuck::cast_slice(&self.values)
    }
}

/// The blocks that a request names, and the array's dimension for them, if they were a list.
fn read_blocks(fields: &mut Fields, last: u16) -> Result<(Vec<u16>, Vec<usize>), ApiError> {
    match (fields.within("block", 0..=last)?, fields.take::<Vec<u16>>("blocks")?) {
        (block, None) => Ok((vec![block.unwrap_or(last)], Vec::new())),
        (Some(_), Some(_)) => Err(ApiError::bad_field("blocks", "give this or `block`, not both")),
        (None, Some(blocks))
            if blocks.is_sorted_by(|a, b| a < b) && blocks.last().is_some_and(|&it| it <= last) =>
        {
            Ok((blocks.clone(), vec![blocks.len()]))
        }
        _ => Err(ApiError::bad_field("blocks", format_args!("give some of 0 to {last}, in rising order"))),
    }
}

fn finish(model: &Model, mut activations: Floats, final_norm: bool) -> Result<Floats, NotFinite> {
    if final_norm {
        for states in activations.chunks_mut(POSITIONS_AT_ONCE * model.info().width) {
            states.copy_from_slice(&model.final_norm(states));
        }
    }
    NotFinite::check(&activations).map(|()| activations)
}

/// Version 1.0 of the format: a magic string, the length of the description, and the description padded with spaces.
fn npy_header(shape: &[usize]) -> Vec<u8> {
    // With the 10 bytes before it, the data starts at a multiple of 64, as the format asks.
    const DESCRIPTION_BYTES: usize = 118;
    let shape = Vec::from_iter(shape.iter().map(usize::to_string)).join(", ");
    let description = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': ({shape}), }}");
    let padded = format!("{description:<0$}\n", DESCRIPTION_BYTES - 1);
    [&b"\x93NUMPY\x01\x00"[..], &(DESCRIPTION_BYTES as u16).to_le_bytes(), padded.as_bytes()].concat()
}
