//! Results go to stdout, as text or as JSON events. Progress goes to stderr.

use std::fmt::Display;
use std::io::{self, Write};

use clap::builder::BoolishValueParser;
use serde::Serialize;

use crate::failure::Code;

/// Where a command reports.
#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Write one JSON object a line to stdout
    #[arg(long, global = true, env = "RELAY_JSON", value_parser = BoolishValueParser::new())]
    json: bool,
}

/// A line of `--json` output. Scripts rely on these: see docs/INTERFACE.md.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Error { code: Code, message: String },
}

impl Output {
    /// Writes `event` if the user asked for JSON.
    pub fn event(self, event: &Event) -> io::Result<()> {
        if self.json { json_line(event) } else { Ok(()) }
    }

    /// Tells of progress. That nobody listens is no reason to stop.
    pub fn note(self, text: impl Display) {
        let _ = writeln!(io::stderr(), "{text}");
    }
}

/// Writes `value` to stdout at once.
pub fn json_line(value: &impl Serialize) -> io::Result<()> {
    let mut stdout = io::stdout().lock();
    writeln!(stdout, "{}", serde_json::to_string(value)?)?;
    stdout.flush()
}
