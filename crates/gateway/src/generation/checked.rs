//! Puts each call and each JSON answer through its validator, before the piece that makes it whole is given out.
//!
//! Some agents run a call as soon as its arguments parse, so the check cannot wait for the next call or for the choice's end.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use relay_chat::{CallPiece, ToolCall};
use relay_model::Model;
use serde::de::IgnoredAny;

use super::order::Order;
use super::writer::{Finish, Piece};
use crate::api::custom_tool;
use crate::error::ApiError;
use crate::schema::{Job, Schemas};
use crate::session::batch::Task;
use crate::session::{Caller, Step};

/// Passes the pieces of a choice on, but gives an error in place of one that finishes a call or an answer which breaks its schema.
pub fn checked(caller: Caller, order: Arc<Order>, pieces: Task<Piece>) -> Task<Piece> {
    if !order.is_checked() {
        return pieces;
    }
    let mut unchecked = Unchecked::default();
    let inspect = move |step: Step<Piece>| {
        let job = match &step {
            Step::Output(piece) => unchecked.take(&order, piece),
            Step::Notice(_) => None,
        };
        let (caller, field) = (caller.clone(), if unchecked.has_calls { "tools" } else { "response_format" });
        async move { check(caller, job, field).await.map(|()| step) }
    };
    pieces.and_then(inspect).boxed()
}

/// What a choice has given out, and is not whole yet.
#[derive(Default)]
struct Unchecked {
    text: String,
    call: Option<ToolCall>,
    has_calls: bool,
}

impl Unchecked {
    /// The check of all that `piece` makes whole. `None` if nothing binds that.
    fn take(&mut self, order: &Order, piece: &Piece) -> Option<Job> {
        self.text += if self.text.is_empty() && order.echo { after_echo(piece) } else { &piece.parts.text };
        let mut whole = Vec::new();
        for part in &piece.parts.calls {
            match part {
                CallPiece::Begin(name) => {
                    let call = ToolCall { id: String::new(), name: name.clone(), arguments: String::new() };
                    whole.extend(self.call.replace(call));
                    self.has_calls = true;
                }
                CallPiece::Arguments(more) => {
                    self.call.iter_mut().for_each(|call| call.arguments += more);
                    let parses = |json: &str| serde_json::from_str::<IgnoredAny>(json).is_ok();
                    whole.extend(self.call.take_if(|call| more.contains('}') && parses(&call.arguments)));
                }
            }
        }
        if piece.end.as_ref().is_some_and(|end| matches!(end.finish, Finish::Complete | Finish::Called)) {
            if !self.has_calls {
                let (schema, json) =
                    (order.schemas.answer.clone()?, order.schemas.begun_json.clone() + &self.text);
                return Some(Job::Validate { schemas: vec![(schema, json)], inputs: Vec::new() });
            }
            whole.extend(self.call.take());
        }
        bind(&order.schemas, whole)
    }
}

/// The check of those `calls` that a schema or a grammar binds. `None` if none is.
fn bind(schemas: &Schemas, calls: Vec<ToolCall>) -> Option<Job> {
    let schema_of = |name: &str| {
        // Where several tools share a name, a call need only fit one.
        let mut named = schemas.strict_tools.iter().filter(|tool| tool.name == name);
        named.next().filter(|_| named.next().is_none()).map(|tool| tool.parameters.clone())
    };
    let inputs = Vec::from_iter(
        calls
            .iter()
            .filter_map(|call| Some((schemas.inputs.get(&call.name)?.clone(), custom_tool::input(call)))),
    );
    let schemas =
        Vec::from_iter(calls.into_iter().filter_map(|call| Some((schema_of(&call.name)?, call.arguments))));
    (schemas.len() + inputs.len() > 0).then_some(Job::Validate { schemas, inputs })
}

/// The text of a piece's last token. An echoed prompt comes in one piece with the first generated token.
fn after_echo(piece: &Piece) -> &str {
    let (Some(first), Some(last)) = (piece.tokens.first(), piece.tokens.last()) else {
        return &piece.parts.text;
    };
    piece
        .parts
        .text
        .char_indices()
        .nth(last.offset - first.offset)
        .map_or("", |(start, _)| &piece.parts.text[start..])
}

async fn check(caller: Caller, job: Option<Job>, field: &'static str) -> Result<(), ApiError> {
    let Some(job) = job else { return Ok(()) };
    let app = caller.app.clone();
    let turn = app.served.schemas.checks.clone().acquire_owned().await;
    let validate = move |_: &Model| {
        let _turn = turn;
        app.served.schemas.run(job, field)
    };
    let Some(breach) = caller.compute(validate).await??.breach else { return Ok(()) };
    let message = format!("the answer breaks its schema, which could not be enforced in full: {breach}");
    Err(ApiError::schema_not_followed(field, message))
}
