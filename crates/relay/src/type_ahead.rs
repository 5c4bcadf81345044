//! Keeps what is typed or pasted during an answer as it came, for the line editor.
//!
//! A terminal that edits lines itself cuts them at 4,095 bytes, may erase half a letter, and takes each line of a paste for a question.

use std::io::{self, IsTerminal, Write};

use rustix::termios::{self, LocalModes, OptionalActions, Termios};

/// The terminal is as it was once this is dropped.
pub struct TypeAhead(Termios);

impl TypeAhead {
    /// `None` if stdin is no terminal.
    pub fn keep() -> Option<TypeAhead> {
        let before = termios::tcgetattr(io::stdin()).ok()?;
        let mut modes = before.clone();
        modes.local_modes -= LocalModes::ICANON | LocalModes::ECHO;
        termios::tcsetattr(io::stdin(), OptionalActions::Now, &modes).ok()?;
        mark_pastes('h');
        Some(TypeAhead(before))
    }
}

impl Drop for TypeAhead {
    fn drop(&mut self) {
        mark_pastes('l');
        let _ = termios::tcsetattr(io::stdin(), OptionalActions::Now, &self.0);
    }
}

/// `h` turns the terminal's brackets around a paste on, and `l` off.
fn mark_pastes(switch: char) {
    let mut screen = io::stdout();
    if screen.is_terminal() && std::env::var_os("TERM").is_some_and(|name| name != "dumb") {
        let _ = write!(screen, "\x1b[?2004{switch}").and_then(|()| screen.flush());
    }
}
