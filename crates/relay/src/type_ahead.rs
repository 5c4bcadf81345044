//! Keeps what is typed or pasted during an answer as it came, for the line editor.
//!
//! A terminal that edits lines itself cuts them at 4,095 bytes, may erase half a letter, and takes each line of a paste for a question.

use std::io::{self, IsTerminal, Write};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::termios::{self, LocalModes, OptionalActions, Termios};
use signal_hook::consts::{SIGQUIT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

/// A terminal that takes no output, as after Ctrl-S, holds a signal up for only so long.
const LAST_WRITE: Duration = Duration::from_millis(200);

/// The terminal is as it was once this is dropped.
pub struct TypeAhead(Termios);

impl TypeAhead {
    /// `None` if stdin is no terminal.
    pub fn keep() -> Option<TypeAhead> {
        let before = termios::tcgetattr(io::stdin()).ok()?;
        let mut modes = before.clone();
        modes.local_modes -= LocalModes::ICANON | LocalModes::ECHO;
        // Ctrl-C would discard the text.
        modes.local_modes |= LocalModes::NOFLSH;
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

/// A function that puts the terminal back as it is now.
pub fn way_back() -> impl FnOnce() {
    let before = termios::tcgetattr(io::stdin()).ok();
    move || drop(before.map(TypeAhead))
}

/// A signal that ends the process drops nothing. From here on it first puts the terminal back as it is now.
pub fn restore_at_signals() -> io::Result<()> {
    let Ok(before) = termios::tcgetattr(io::stdin()) else { return Ok(()) };
    let mut signals = Signals::new([SIGTERM, SIGQUIT])?;
    thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        // In the background the terminal is another job's, and to set it would stop this process.
        if !termios::tcgetpgrp(io::stdin()).is_ok_and(|group| group != rustix::process::getpgrp()) {
            let (writing, written) = mpsc::channel::<()>();
            thread::spawn(move || {
                mark_pastes('l');
                drop(writing);
            });
            let _ = written.recv_timeout(LAST_WRITE);
            let _ = termios::tcsetattr(io::stdin(), OptionalActions::Now, &before);
        }
        let _ = emulate_default_handler(signal);
    });
    Ok(())
}

/// `h` turns the terminal's brackets around a paste on, and `l` off.
fn mark_pastes(switch: char) {
    let mut screen = io::stdout();
    if screen.is_terminal() && std::env::var_os("TERM").is_some_and(|name| name != "dumb") {
        let _ = write!(screen, "\x1b[?2004{switch}").and_then(|()| screen.flush());
    }
}
