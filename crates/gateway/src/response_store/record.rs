//! A response's own file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek};
use std::path::Path;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::chunks::{Chunks, Recipe};
use crate::seal::{self, Opened, damaged};

/// The forms of earlier releases are read as they are until there has been time, and room on the disk, to migrate them.
pub enum Record {
    Sealed(Recipes),
    /// With no checksum.
    Unsealed(Recipes),
    /// With no checksum, and each part in full on a line.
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
    /// Opens either copy of the file that is called `name`. `None` if there is no such file.
    pub fn open(path: &Path, name: &str) -> io::Result<Option<Record>> {
        let mut file = match File::open(path) {
            Err(error) if is_missing(&error) => return Ok(None),
            file => BufReader::new(file?),
        };
        if file.fill_buf()?.starts_with(b"[") {
            return Ok(Some(Record::Whole(file)));
        }
        let mut line = Vec::new();
        file.read_to_end(&mut line)?;
        Ok(Some(match seal::open(name, "parts", &line)? {
            Opened::Sealed(recipes) => Record::Sealed(recipes),
            Opened::Unsealed(recipes) => Record::Unsealed(recipes),
        }))
    }

    /// How much is read for `part` at most.
    pub fn most_bytes(&self, part: Part) -> io::Result<usize> {
        match self {
            Record::Sealed(recipes) => Ok(recipes.parts[part as usize].bytes),
            Record::Unsealed(recipes) => {
                Ok(recipes.parts.iter().map(|it| it.bytes).fold(0, usize::saturating_add))
            }
            Record::Whole(file) => Ok(file.get_ref().metadata()?.len() as usize),
        }
    }

    pub fn text(&mut self, part: Part, chunks: &Chunks) -> io::Result<Vec<u8>> {
        match self {
            Record::Sealed(_) => self.read(part, chunks),
            _ => Ok(std::mem::take(&mut self.texts(chunks)?[part as usize]).into()),
        }
    }

    /// All parts, checked as far as they can be with no checksum: each is JSON, and the body repeats the output.
    pub fn texts(&mut self, chunks: &Chunks) -> io::Result<[String; 3]> {
        let mut json = |part| {
            let text = String::from_utf8(self.read(part, chunks)?).ok();
            text.filter(|text| serde_json::from_str::<IgnoredAny>(text).is_ok()).ok_or_else(damaged)
        };
        let [output, input, body] = [json(Part::Output)?, json(Part::Input)?, json(Part::Body)?];
        if body.contains(&output) { Ok([output, input, body]) } else { Err(damaged()) }
    }

    fn read(&mut self, part: Part, chunks: &Chunks) -> io::Result<Vec<u8>> {
        let file = match self {
            Record::Sealed(recipes) | Record::Unsealed(recipes) => {
                return chunks.text(&recipes.parts[part as usize]);
            }
            Record::Whole(file) => file,
        };
        let mut text = Vec::new();
        file.rewind()?;
        (0..part as usize).try_for_each(|_| file.skip_until(b'\n').map(drop))?;
        file.read_until(b'\n', &mut text)?;
        if text.pop() == Some(b'\n') { Ok(text) } else { Err(damaged()) }
    }
}

pub fn is_missing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}
