//! Texts that share what they have in common.
//!
//! A text is cut where its content says (FastCDC), so two texts that have a passage in common are cut alike within it, wherever it
//! stands. Each *chunk* is a file, named by its hash. Runs of names are kept in chunks too, so a text of any length needs only a few.
//! A chunk has a [second copy](super::copies), since any number of responses may rest on it.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::{fs, io};

use fastcdc::v2020::FastCDC;
use relay_disk::Readers;
use serde::{Deserialize, Serialize};

use super::copies;

/// No chunk is larger, so each takes one block of a disk.
pub const CHUNK_BYTES: usize = 4096;
/// A list ends at one name in so many, on average, once it has half as many.
const FAN_OUT: usize = 16;

/// How to put a text together.
#[derive(Serialize, Deserialize)]
pub struct Recipe {
    /// The text's length.
    pub bytes: usize,
    chunks: Vec<Name>,
    /// What follows the last cut. The next turn of a conversation goes on from there, so it would not be shared.
    tail: String,
}

/// A chunk's hash. Its lowest bit says whether the chunk is a list of names.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Name(u128);

/// Chunks that are still to be saved.
#[derive(Default)]
pub struct Unsaved(HashMap<Name, Vec<u8>>);

/// A folder of chunks.
pub struct Chunks(pub PathBuf);

impl Unsaved {
    /// Adds the chunks of `text`.
    pub fn cut(&mut self, text: &str) -> Recipe {
        // A cut that falls within a character moves to its start.
        let cuts = FastCDC::new(text.as_bytes(), CHUNK_BYTES / 4, CHUNK_BYTES / 2, CHUNK_BYTES - 4);
        let (mut names, mut start) = (Vec::new(), 0);
        for end in cuts.skip(1).map(|chunk| text.floor_char_boundary(chunk.offset)) {
            names.push(self.add(text[start..end].into(), false));
            start = end;
        }
        Recipe { bytes: text.len(), chunks: self.abridge(names), tail: text[start..].into() }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Puts lists in the place of runs of `names`, and lists of lists in theirs.
    fn abridge(&mut self, names: Vec<Name>) -> Vec<Name> {
        let (mut lists, mut run) = (Vec::new(), Vec::new());
        for name in names {
            run.push(name);
            let may_end = run.len() >= FAN_OUT / 2 && (name.0 >> 1).is_multiple_of(FAN_OUT as u128);
            if may_end || size_of_val(&run[..]) == CHUNK_BYTES {
                lists.push(self.add(run.drain(..).flat_map(|name| name.0.to_le_bytes()).collect(), true));
            }
        }
        if lists.is_empty() { run } else { [self.abridge(lists), run].concat() }
    }

    fn add(&mut self, bytes: Vec<u8>, is_list: bool) -> Name {
        let name = Name::of(&bytes, is_list);
        self.0.insert(name, bytes);
        name
    }
}

impl Chunks {
    /// Those of `wanted` of which a copy is missing here, or damaged.
    pub fn lacking(&self, mut wanted: Unsaved) -> Unsaved {
        wanted.0.retain(|&name, bytes| self.paths(name).iter().any(|path| !relay_disk::holds(path, bytes)));
        wanted
    }

    /// How many of these would take room that is not [counted](Self::names) yet.
    pub fn count_new(&self, unsaved: &Unsaved) -> usize {
        unsaved.0.keys().filter(|&&name| !self.paths(name).iter().any(|path| path.exists())).count()
    }

    /// Those that have a copy here, sound or not.
    pub fn names(&self) -> HashSet<Name> {
        self.files().filter_map(|path| Name::of_file(&path)).collect()
    }

    pub fn lacks_a_copy(&self, name: Name) -> bool {
        self.paths(name).iter().any(|path| !path.exists())
    }

    /// Those of `names` that have just one sound copy.
    pub fn frail(&self, names: impl IntoIterator<Item = Name>) -> Unsaved {
        let only_copy = |name| match self.paths(name).map(|path| read_copy(&path, name)) {
            [Ok(bytes), Err(_)] | [Err(_), Ok(bytes)] => Some((name, bytes)),
            _ => None,
        };
        Unsaved(names.into_iter().filter_map(only_copy).collect())
    }

    /// Afterwards these are on the disk, and so are all that [`lacking`](Self::lacking) has found.
    pub fn save(&self, unsaved: &Unsaved) -> io::Result<()> {
        relay_disk::create_folder(&self.0, Readers::Owner)?;
        let files = unsaved.0.iter().flat_map(|(&name, bytes)| name.files().map(|file| (file, &bytes[..])));
        let files = files.filter(|(file, bytes)| !relay_disk::holds(&self.0.join(file), bytes));
        relay_disk::replace_many(&self.0, files, Readers::Owner)
    }

    pub fn text(&self, recipe: &Recipe) -> io::Result<Vec<u8>> {
        let mut text = Vec::new();
        self.append(&recipe.chunks, &mut text)?;
        text.extend(recipe.tail.as_bytes());
        if text.len() == recipe.bytes { Ok(text) } else { Err(crate::seal::damaged()) }
    }

    /// Adds to `needed` the chunks that `recipe` rests on.
    pub fn mark(&self, recipe: &Recipe, needed: &mut HashSet<Name>) -> io::Result<()> {
        recipe.chunks.iter().try_for_each(|&name| self.mark_from(name, needed))
    }

    /// Removes the chunks that are not `needed`, and says how many went.
    pub fn remove_other_than(&self, needed: &HashSet<Name>) -> usize {
        let remove = |name: &&Name| self.paths(**name).map(fs::remove_file).iter().any(Result::is_ok);
        self.names().difference(needed).filter(remove).count()
    }

    /// All that lies in the folder, which has drafts and the responses' second copies too.
    pub fn files(&self) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(&self.0).into_iter().flatten().flatten().map(|entry| entry.path())
    }

    /// A list is marked last, so that even after an error its mark stands for all that it names.
    fn mark_from(&self, name: Name, needed: &mut HashSet<Name>) -> io::Result<()> {
        if name.is_list() && !needed.contains(&name) {
            self.list(name)?.into_iter().try_for_each(|inner| self.mark_from(inner, needed))?;
        }
        needed.insert(name);
        Ok(())
    }

    fn append(&self, names: &[Name], text: &mut Vec<u8>) -> io::Result<()> {
        for &name in names {
            match name.is_list() {
                true => self.append(&self.list(name)?, text)?,
                false => text.extend(self.read(name)?),
            }
        }
        Ok(())
    }

    fn list(&self, name: Name) -> io::Result<Vec<Name>> {
        Ok(self.read(name)?.as_chunks().0.iter().map(|&bytes| Name(u128::from_le_bytes(bytes))).collect())
    }

    fn read(&self, name: Name) -> io::Result<Vec<u8>> {
        let [first, second] = self.paths(name);
        read_copy(&first, name).or_else(|problem| {
            let bytes = read_copy(&second, name).map_err(|_| {
                io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("its chunk {}: {problem}", String::from(name)),
                )
            })?;
            copies::warn_of_fallback(&first);
            Ok(bytes)
        })
    }

    fn paths(&self, name: Name) -> [PathBuf; 2] {
        name.files().map(|file| self.0.join(file))
    }
}

fn read_copy(path: &Path, name: Name) -> io::Result<Vec<u8>> {
    let bytes = fs::read(path)?;
    if Name::of(&bytes, name.is_list()) == name { Ok(bytes) } else { Err(crate::seal::damaged()) }
}

impl Name {
    fn of(bytes: &[u8], is_list: bool) -> Name {
        let hash = *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes");
        Name(u128::from_le_bytes(hash) & !1 | u128::from(is_list))
    }

    fn of_file(path: &Path) -> Option<Name> {
        let name = copies::original(path).or(path.file_name()?.to_str());
        name.filter(|name| name.len() == 32)?.to_owned().try_into().ok()
    }

    fn files(self) -> [String; 2] {
        [String::from(self), copies::name(&String::from(self))]
    }

    fn is_list(self) -> bool {
        self.0 & 1 == 1
    }
}

impl From<Name> for String {
    fn from(Name(hash): Name) -> String {
        format!("{hash:032x}")
    }
}

impl TryFrom<String> for Name {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Name, Self::Error> {
        u128::from_str_radix(&text, 16).map(Name)
    }
}
