//! Lines from stdin: with editing and history on a terminal, and plain from a pipe.

use std::cell::Cell;
use std::io::{self, ErrorKind, IsTerminal};
use std::path::{Path, PathBuf};

use anyhow::bail;
use relay_disk::{Draft, Readers, Turn};
use rustyline::completion::Completer;
use rustyline::error::ReadlineError;
use rustyline::highlight::Highlighter;
use rustyline::hint::Hinter;
use rustyline::history::{DefaultHistory, History};
use rustyline::validate::Validator;
use rustyline::{Context, Editor, Helper};

use crate::failure::BadInput;
use crate::flags;
use crate::text_files::BYTE_ORDER_MARK;

pub struct Keyboard {
    editor: Editor<Typed, DefaultHistory>,
    pub is_terminal: bool,
    history: Option<PathBuf>,
}

/// The line so far, before and after the cursor. The editor drops it at a byte that is not UTF-8.
#[derive(Default)]
struct Typed(Cell<(String, String)>);

impl Keyboard {
    pub fn open(keeps_history: bool) -> rustyline::Result<Keyboard> {
        let (mut editor, is_terminal) = (Editor::new()?, io::stdin().is_terminal());
        let history = (is_terminal && keeps_history).then(|| flags::cache_dir().join("chat-history"));
        // History is a convenience: a chat goes on without it.
        if let Some(file) = &history {
            let _ = std::fs::create_dir_all(flags::cache_dir());
            let _ = editor.load_history(file);
        }
        Ok(Keyboard { editor, is_terminal, history })
    }

    /// `None` at the end of input. It blocks this thread, while the node runs on another.
    pub fn read_line(&mut self) -> anyhow::Result<Option<String>> {
        let (mut before, mut after) = (String::new(), String::new());
        let line = loop {
            self.editor.set_helper(Some(Typed::default()));
            match self
                .editor
                .readline_with_initial(if self.is_terminal { ">>> " } else { "" }, (&before, &after))
            {
                Ok(line) => break line.trim_start_matches(BYTE_ORDER_MARK).into(),
                Err(ReadlineError::Interrupted) => break String::new(),
                Err(ReadlineError::Eof) => return Ok(None),
                Err(ReadlineError::Io(error)) if error.kind() == ErrorKind::InvalidData => {
                    if !self.is_terminal {
                        bail!(BadInput("a line of the input is not UTF-8; convert it to that".into()));
                    }
                    (before, after) = self.editor.helper().map(|typed| typed.0.take()).unwrap_or_default();
                    before.push(char::REPLACEMENT_CHARACTER);
                }
                Err(error) => return Err(error.into()),
            }
        };
        self.editor.add_history_entry(&line)?;
        if let Some(file) = &self.history {
            let _ = remember(file, &line);
        }
        Ok(Some(line))
    }
}

/// rustyline's own appending never syncs, and empties a long file before it writes it again.
fn remember(file: &Path, line: &str) -> rustyline::Result<()> {
    let (_turn, mut history) = (file.parent().map(Turn::take), DefaultHistory::new());
    if file.exists() {
        history.load(file)?;
    }
    if history.add(line)? {
        let draft = Draft::new(file, Readers::Owner)?;
        history.save(draft.path())?;
        draft.replace()?;
    }
    Ok(())
}

impl Hinter for Typed {
    type Hint = String;

    fn hint(&self, line: &str, cursor: usize, _: &Context<'_>) -> Option<String> {
        self.0.set((line[..cursor].into(), line[cursor..].into()));
        None
    }
}

impl Completer for Typed {
    type Candidate = String;
}

impl Highlighter for Typed {}
impl Validator for Typed {}
impl Helper for Typed {}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_line_is_added_without_writing_into_the_old_file() {
        let folder = tempfile::tempdir().unwrap();
        let [file, old] = ["history", "old"].map(|name| folder.path().join(name));
        remember(&file, "one").unwrap();
        fs::hard_link(&file, &old).unwrap();
        remember(&file, "two").unwrap();
        assert_eq!([old, file].map(|it| fs::read_to_string(it).unwrap()), ["#V2\none\n", "#V2\none\ntwo\n"]);
    }
}
