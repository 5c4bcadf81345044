//! `/v1/hidden_states`: some blocks' outputs for every position of a prompt, as a NumPy `.npy` file.
//!
//! A long prompt gives hundreds of megabytes, so the body is binary.

use axum::response::{IntoResponse, Response};
use futures::{FutureExt, StreamExt};
use relay_model::{Model, ModelInfo, NotFinite, RowShape};
use relay_protocol::{Floats, Request};

use super::order::{self, Prompt};
use super::slow_answer::{self, Padding};
use super::{Answer, Fields};
use crate::error::ApiError;
use crate::session::{Caller, Step};

const KIND: &str = "application/octet-stream";
/// The data starts at a multiple of 64, as the format asks.
const HEADER_BYTES: usize = 128;
/// The spaces in a slow answer's header keep its connection alive for eight hours. NumPy reads none of over 10,000 bytes.
const LONG_HEADER_BYTES: usize = 9984;
/// The answer is encoded in pieces of this size, which spares two more copies of it.
const POSITIONS_AT_ONCE: usize = 64;
/// The only fields that may go unread. An array does not say what it holds, so a misnamed choice of block would never be noticed.
const HARMLESS: [&str; 6] = ["user", "metadata", "seed", "temperature", "top_k", "top_p"];

pub async fn fetch(caller: Caller, mut fields: Fields) -> Result<Response, ApiError> {
    let model = caller.model().clone();
    let last_block = model.info().blocks - 1;
    let (blocks, mut shape) = read_blocks(&mut fields, last_block)?;
    let width = common_width(model.info(), &blocks)?;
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
    let (asked, charge, unverified) = (caller.asked, caller.charge.clone(), caller.unverified.clone());
    let long_header = npy_header(&shape, LONG_HEADER_BYTES);
    let mut file = async move {
        let mut file = npy_header(&shape, HEADER_BYTES);
        let (header_bytes, block_bytes) = (file.len(), prompt.len() * width * size_of::<f32>());
        file.reserve_exact(blocks.len() * block_bytes);
        let written = |file: &[u8]| (file.len() - header_bytes) / block_bytes;
        // Peers with little memory give fewer blocks in each pass.
        let mut at_once = blocks.len();
        while let Some([earlier @ .., last]) = blocks[written(&file)..].chunks(at_once).next() {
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
                        let block = blocks[written(&file)];
                        let final_norm = final_norm.unwrap_or(block == last_block);
                        file = append(&caller, file, activations, model.info().row(block + 1), final_norm)
                            .await?;
                    }
                    Ok(Step::Notice(_)) => {}
                    Err(error) if error.most_positions.is_some() && at_once > 1 => {
                        at_once = at_once.div_ceil(2)
                    }
                    Err(error) => return Err(error),
                }
            }
        }

        Ok(file)
    }
    .boxed();
    if let Some(file) = slow_answer::if_soon(&mut file, asked).await {
        return Ok(ignored.tell(Answer::of_kind(KIND, file?, charge)));
    }
    let named = unverified.spans();
    let rest = file.map(move |file| {
        let mut file = file?;
        // An array has no other place for them than the response's header, which has gone out.
        if unverified.spans() != named {
            let problem = "further blocks have lost their second holder since this answer began; ask again";
            return Err(unverified.name_in(ApiError::unavailable("no_holder", problem)));
        }
        // The header's line break is still to come.
        file.drain(..HEADER_BYTES - 1);
        Ok(Answer::of_kind(KIND, file, charge).into_response())
    });
    let (opening, spaces) =
        (long_header[..HEADER_BYTES].to_vec().into(), Some(LONG_HEADER_BYTES - HEADER_BYTES - 1));
    Ok(ignored.tell(slow_answer::padded(
        rest.boxed(),
        Padding { kind: KIND, opening, spaces },
        ApiError::envelope,
    )))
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

/// How many floats the outputs of `blocks` have. One array cannot hold states of two sizes.
fn common_width(model: &ModelInfo, blocks: &[u16]) -> Result<usize, ApiError> {
    let (first, floats) = (blocks[0], |block: u16| model.row(block + 1).floats);
    let Some(&other) = blocks.iter().find(|&&block| floats(block) != floats(first)) else {
        return Ok(floats(first));
    };
    let sizes =
        format!("block {first} gives {} numbers and block {other} gives {}", floats(first), floats(other));
    Err(ApiError::bad_field("blocks", format_args!("{sizes}; ask for them separately")))
}

async fn append(
    caller: &Caller,
    mut file: Vec<u8>,
    activations: Floats,
    shape: RowShape,
    final_norm: bool,
) -> Result<Vec<u8>, ApiError> {
    let encode = move |model: &Model| {
        for states in activations.chunks(POSITIONS_AT_ONCE * shape.len()) {
            let states = shape.floats_of(states);
            let states = if final_norm { model.final_norm(&states) } else { states };
            NotFinite::check(&states)?;
            file.extend(little_endian(&states));
        }
        Ok::<_, NotFinite>(file)
    };
    // For a moment they are held twice.
    let _turn = caller.app.lanes.long_answers.acquire().await;
    Ok(caller.compute(encode).await??)
}

pub fn little_endian(values: &[f32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}

/// Version 1.0 of the format: a magic string, the length of the description, and the description padded with spaces.
fn npy_header(shape: &[usize], bytes: usize) -> Vec<u8> {
    let description_bytes = bytes - 10;
    let shape = Vec::from_iter(shape.iter().map(usize::to_string)).join(", ");
    let description = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': ({shape}), }}");
    let padded = format!("{description:<0$}\n", description_bytes - 1);
    [&b"\x93NUMPY\x01\x00"[..], &(description_bytes as u16).to_le_bytes(), padded.as_bytes()].concat()
}
