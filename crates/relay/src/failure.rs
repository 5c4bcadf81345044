//! From an error to a message, an `error` event and an exit code.

use std::error::Error;
use std::process::ExitCode;

use relay_model::{InputError, ModelError};
use serde::Serialize;

use crate::output::{Event, Output};

/// A mistake of the user's that no library's error describes.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

/// The kinds of failure that scripts tell apart, with their exit codes.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    Failed = 1,
    BadInput = 2,
}

impl Code {
    fn of(cause: &(dyn Error + 'static)) -> Option<Code> {
        if let Some(error) = cause.downcast_ref::<ModelError>() {
            return (!matches!(error, ModelError::Write { .. })).then_some(Code::BadInput);
        }
        (cause.is::<BadInput>() || cause.is::<InputError>()).then_some(Code::BadInput)
    }
}

/// Tells the user what went wrong.
pub fn report(error: &anyhow::Error, output: Output) -> ExitCode {
    let code = error.chain().find_map(Code::of).unwrap_or(Code::Failed);
    let message = format!("{error:#}");
    output.note(format_args!("error: {message}"));
    // A closed stdout may be the very error.
    let _ = output.event(&Event::Error { code, message });
    ExitCode::from(code as u8)
}
