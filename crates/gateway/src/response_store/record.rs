//! A response's own file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Seek};
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::chunks::{Chunks, Recipe};

pub enum Record {
    Chunked(Recipes),
    /// As earlier releases wrote it, with each part in full on a line. It is read as it is until there has been time, and room on
    /// the disk, to migrate it.
    Whole(BufReader<File>),
}

/// One line of JSON.
#[derive(Serialize, Deserialize)]
pub struct Recipes {
    pub parts: [Recipe; 3],
}

/// The JSON texts that a response is stored as, in their order.
#[derive(Clone, Copy)]
pub enum Part {
    /// The items that the model wrote.
    Output,
    /// The items of the whole conversation before those.
    Input,
    /// The response as it was sent.
    Body,
}

impl Record {
    /// `None` if there is no such file.
    pub fn open(path: &Path) -> io::Result<Option<Record>> {
        let mut file = match File::open(path) {
            Err(error) if is_missing(&error) => return Ok(None),
            file => BufReader::new(file?),
        };
        Ok(Some(match file.fill_buf()?.starts_with(b"[") {
            true => Record::Whole(file),
            false => Record::Chunked(serde_json::from_str(&io::read_to_string(file)?)?),
        }))
    }

    /// How long `part` is at most.
    pub fn most_bytes(&self, part: Part) -> io::Result<usize> {
        match self {
            Record::Chunked(recipes) => Ok(recipes.parts[part as usize].bytes),
            Record::Whole(file) => Ok(file.get_ref().metadata()?.len() as usize),
        }
    }

    pub fn text(&mut self, part: Part, chunks: &Chunks) -> io::Result<Vec<u8>> {
        let file = match self {
            Record::Chunked(recipes) => return chunks.text(&recipes.parts[part as usize]),
            Record::Whole(file) => file,
        };
        let mut text = Vec::new();
        file.rewind()?;
        (0..part as usize).try_for_each(|_| file.skip_until(b'\n').map(drop))?;
        file.read_until(b'\n', &mut text)?;
        if text.pop() == Some(b'\n') { Ok(text) } else { Err(io::Error::other("its file is cut short")) }
    }
}

pub fn is_missing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}
