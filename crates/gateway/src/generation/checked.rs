//! Puts each finished choice through its schema's validator.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use relay_model::Model;

use super::order::Order;
use super::writer::{Finish, Piece};
use crate::api::custom_tool;
use crate::error::ApiError;
use crate::schema::{Job, Schemas};
use crate::session::batch::Task;
use crate::session::{Caller, Step};

/// Passes the pieces of a choice on, but gives an error in place of the last if the choice breaks its schema.
pub fn checked(caller: Caller, order: Arc<Order>, pieces: Task<Piece>) -> Task<Piece> {
    if !order.is_checked() {
        return pieces;
    }
    let mut so_far = Piece::default();
    let inspect = move |step: Step<Piece>| {
        let mut job = None;
        if let Step::Output(piece) = &step {
            so_far.parts.text += if so_far.parts.text.is_empty() && order.echo {
                after_echo(piece)
            } else {
                &piece.parts.text
            };
            so_far.parts.calls.extend(piece.parts.calls.iter().cloned());
            if piece.end.as_ref().is_some_and(|end| matches!(end.finish, Finish::Complete | Finish::Called)) {
                job = bind(&order.schemas, std::mem::take(&mut so_far));
            }
        }
        let (caller, field) =
            (caller.clone(), if order.schemas.answer.is_some() { "response_format" } else { "tools" });
        async move { check(caller, job, field).await.map(|()| step) }
    };
    pieces.and_then(inspect).boxed()
}

/// The check of each text of a whole choice that is bound by a schema or a grammar. `None` if none is.
fn bind(schemas: &Schemas, choice: Piece) -> Option<Job> {
    let calls = choice.parts.whole_calls(|_| String::new());
    if calls.is_empty() {
        let whole = schemas.begun_json.clone() + &choice.parts.text;
        return schemas
            .answer
            .clone()
            .map(|schema| Job::Validate { schemas: vec![(schema, whole)], larks: Vec::new() });
    }
    let schema_of = |name: &str| {
        // Where several tools share a name, a call need only fit one.
        let mut named = schemas.strict_tools.iter().filter(|tool| tool.name == name);
        named.next().filter(|_| named.next().is_none()).map(|tool| tool.parameters.clone())
    };
    let larks = Vec::from_iter(
        calls
            .iter()
            .filter_map(|call| Some((schemas.larks.get(&call.name)?.clone(), custom_tool::input(call)))),
    );
    let schemas =
        Vec::from_iter(calls.into_iter().filter_map(|call| Some((schema_of(&call.name)?, call.arguments))));
    (schemas.len() + larks.len() > 0).then_some(Job::Validate { schemas, larks })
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
