//! From an error to a message, an `error` event and an exit code.

use std::error::Error;
use std::io::{self, Write};

use relay_model::{InputError, ModelError};
use relay_net::NetError;
use relay_protocol::GenerateError;

use crate::output::{Code, Event, Output, harmless};
use crate::stderr;
use crate::swarm::Invitation;

/// A mistake of the user's that no library's error describes.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

/// A gateway's word that some blocks have no holder.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NoHolder(pub String);

/// The user has deleted or replaced the key that a command has.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ReplacedKey(pub String);

/// A search has found no swarm.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Silence(pub String);

impl Code {
    fn of(cause: &(dyn Error + 'static)) -> Option<Code> {
        if let Some(error) = cause.downcast_ref() {
            return Some(match error {
                GenerateError::Input(_) | GenerateError::TooLarge { .. } => Code::BadInput,
                GenerateError::Busy { .. } | GenerateError::Overwhelmed { .. } => Code::Busy,
                GenerateError::NoHolder { .. }
                | GenerateError::NoWitness { .. }
                | GenerateError::Faulty { .. } => Code::NoHolder,
                GenerateError::Unreachable => Code::Unreachable,
                _ => Code::Failed,
            });
        }
        if let Some(error) = cause.downcast_ref() {
            return Some(match error {
                NetError::Removed(_)
                | NetError::BadName
                | NetError::OtherModel { .. }
                | NetError::OtherArithmetic { .. }
                | NetError::BadKey { .. }
                | NetError::NewKey { .. } => Code::BadInput,
                NetError::Unreachable(_) | NetError::UnknownHost(_) => Code::Unreachable,
                NetError::NoWeights(_) => Code::NoHolder,
                _ => Code::Failed,
            });
        }
        if let Some(ModelError::Unreachable { .. }) = cause.downcast_ref() {
            return Some(Code::Unreachable);
        }
        if let Some(error) = cause.downcast_ref() {
            return (!matches!(
                error,
                &ModelError::Write { .. } | &ModelError::WrongArithmetic { .. } | &ModelError::Device(_)
            ))
            .then_some(Code::BadInput);
        }
        if cause.is::<NoHolder>() {
            return Some(Code::NoHolder);
        }
        if cause.is::<Silence>() {
            return Some(Code::Unreachable);
        }
        (cause.is::<BadInput>() || cause.is::<ReplacedKey>() || cause.is::<InputError>())
            .then_some(Code::BadInput)
    }

    fn exit_code(self) -> u8 {
        match self {
            Code::Failed | Code::Unreachable => 1,
            Code::BadInput => 2,
            Code::Busy => 3,
            Code::NoHolder => 4,
        }
    }
}

/// Whether it is only that nobody has answered.
pub fn is_unreachable(error: &anyhow::Error) -> bool {
    matches!(error.chain().find_map(Code::of), Some(Code::Unreachable))
}

/// Whether it says that the process is not wanted: it is shut out, or the reader of its output has gone.
pub fn is_final(error: &anyhow::Error) -> bool {
    error
        .chain()
        .any(|cause| cause.is::<ReplacedKey>() || matches!(cause.downcast_ref(), Some(NetError::Removed(_))))
        || error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
}

/// Tells the user what went wrong, and gives the exit code.
pub fn report(error: &anyhow::Error, output: Output) -> u8 {
    let code = error.chain().find_map(Code::of).unwrap_or(Code::Failed);
    let message = harmless(format_args!("{error:#}"));
    stderr::line(format_args!("error: {message}"));
    // A closed pipe may be the very error.
    let _ = output.event(&Event::Error { code, message });
    code.exit_code()
}

/// Ends as clap does on bad usage or `--help`. But clap repeats arguments and variables, which may be invitations.
pub fn exit_with_usage(error: clap::Error) -> ! {
    let text = error.render().to_string();
    let blanked = Invitation::blank_out(&text);
    if blanked == text {
        error.exit()
    }
    let _ = if error.use_stderr() {
        write!(io::stderr(), "{blanked}")
    } else {
        write!(io::stdout(), "{blanked}")
    };
    std::process::exit(error.exit_code())
}
