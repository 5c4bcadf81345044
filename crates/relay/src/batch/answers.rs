//! The output file, which is also a batch's only record of how far it has come. So no crash can make two records disagree.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::{File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::bail;
use relay_disk::Readers;
use same_file::Handle;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_json::value::RawValue;

use super::requests::Request;
use crate::failure::BadInput;
use crate::output::count;
use crate::text_files::without_mark;

/// How every line begins.
const START: &[u8] = br#"{"id":"batch_req_"#;

/// An editor may replace or rewrite the file while the batch runs. So it is followed by its name, and read again at the end.
pub struct Answers {
    path: PathBuf,
    held: Held,
    /// The answers that the batch counts as given.
    counted: Ids,
}

/// The `id` for each `custom_id`.
type Ids = HashMap<String, String>;

/// A file that this process has locked.
struct Held {
    handle: Handle,
    ids: Ids,
    /// Its length and date after the last write.
    stamp: (u64, Option<SystemTime>),
}

#[derive(Deserialize)]
struct Line {
    id: String,
    custom_id: String,
    #[serde(rename = "response")]
    _response: IgnoredAny,
}

/// The line for a request's answer.
pub fn line(request: &Request, body: &RawValue) -> String {
    let (id, custom_id, body) = (&request.id, json!(request.custom_id), body.get().replace(['\r', '\n'], ""));
    let response = format!(r#"{{"status_code":200,"request_id":"{id}","body":{body}}}"#);
    let line = format!(r#"{{"id":"{id}","custom_id":{custom_id},"response":{response},"error":null}}"#);
    relay_gateway::on_one_line(line) + "\n"
}

impl Answers {
    /// Takes the file for this process alone, and removes a last line that a crash has left unfinished.
    pub fn open(path: &Path) -> anyhow::Result<Answers> {
        Ok(Answers { path: path.into(), held: Held::open(path)?, counted: Ids::new() })
    }

    /// Whether the file's answer with this `custom_id`, if any, is to this very request. If so, it counts as given.
    pub fn claim(&mut self, request: &Request) -> Option<bool> {
        let id = self.held.ids.get(&request.custom_id)?;
        let is_its_own = request.is_answered_by(id);
        self.counted.extend(is_its_own.then(|| (request.custom_id.clone(), id.clone())));
        Some(is_its_own)
    }

    /// They are on the disk when it returns, in the file that has the name.
    pub fn append(&mut self, lines: &str) -> anyhow::Result<()> {
        self.follow()?;
        for line in lines.lines() {
            let Line { id, custom_id, .. } = serde_json::from_str(line)?;
            self.counted.insert(custom_id, id);
        }
        self.held.add_lacking(lines.as_bytes(), &self.counted)?;
        self.follow()
    }

    /// Catches up with what others have done to the file. One that has taken its name gets the counted answers that it lacks.
    pub fn follow(&mut self) -> anyhow::Result<()> {
        if !Handle::from_path(&self.path).is_ok_and(|named| named == self.held.handle) {
            let old = std::mem::replace(&mut self.held, Held::open(&self.path)?);
            old.file().rewind()?;
            self.held.add_lacking(BufReader::new(old.file()), &self.counted)?;
        } else if stamp(self.held.file())? != self.held.stamp {
            self.held.read()?;
        }
        Ok(())
    }

    /// Fails unless the file has every answer that was counted.
    pub fn finish(mut self) -> anyhow::Result<()> {
        self.follow()?;
        self.held.read()?;
        match self.counted.iter().filter(|&(custom_id, id)| self.held.ids.get(custom_id) != Some(id)).count()
        {
            0 => Ok(()),
            lost => bail!(
                "another program has removed {} from it; the same command runs what has no answer",
                count(lost, "answer")
            ),
        }
    }
}

impl Held {
    fn open(path: &Path) -> anyhow::Result<Held> {
        if !path.exists() {
            match relay_disk::create(path, b"", Readers::Usual) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                created => created?,
            }
        }
        if !path.is_file() {
            bail!(BadInput("it must be an ordinary file".into()));
        }
        let file = File::options().read(true).write(true).open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(BadInput("another `relay batch` is writing to it".into())),
            locked => locked?,
        }
        let mut held = Held { handle: Handle::from_file(file)?, ids: Ids::new(), stamp: (0, None) };
        held.read()?;
        Ok(held)
    }

    /// Also removes an unfinished last line.
    fn read(&mut self) -> anyhow::Result<()> {
        let mut file = self.handle.as_file();
        let (mut end, length) = (0, file.metadata()?.len());
        self.ids.clear();
        file.rewind()?;
        for (bytes, number) in BufReader::new(file.take(length)).split(b'\n').zip(1..) {
            let bytes = bytes?;
            let next = end + bytes.len() as u64 + 1;
            let bytes = without_mark(&bytes);
            // A power cut may leave zeros.
            let is_torn =
                next > length && bytes.iter().zip(START).all(|(&byte, &start)| byte == start || byte == 0);
            match serde_json::from_slice(bytes) {
                Ok(Line { id, custom_id, .. }) => _ = self.ids.insert(custom_id, id),
                Err(_) if is_torn => break,
                Err(_) if bytes.trim_ascii().is_empty() => {}
                Err(_) => bail!(BadInput(format!(
                    "its line {number} is not an answer; name another file, or delete that line"
                ))),
            }
            end = next;
        }
        if end < length {
            file.set_len(end)?;
        } else if end > length {
            file.seek(SeekFrom::End(0))?;
            file.write_all(b"\n")?;
        }
        Ok(self.sync()?)
    }

    /// Appends those of `lines` that are `wanted`, and have no answer here.
    fn add_lacking(&mut self, lines: impl BufRead, wanted: &Ids) -> io::Result<()> {
        let synced = self.file().metadata()?.len();
        // After a failed sync the system still shows what the disk lacks, and the next batch would count on that.
        self.write_lacking(lines, wanted).inspect_err(|_| _ = self.file().set_len(synced))
    }

    fn write_lacking(&mut self, lines: impl BufRead, wanted: &Ids) -> io::Result<()> {
        let mut file = self.handle.as_file();
        for bytes in lines.split(b'\n') {
            let bytes = [without_mark(&bytes?), b"\n"].concat();
            if let Ok(Line { id, custom_id, .. }) = serde_json::from_slice(&bytes)
                && wanted.get(&custom_id) == Some(&id)
                && let Entry::Vacant(entry) = self.ids.entry(custom_id)
            {
                file.seek(SeekFrom::End(0))?;
                file.write_all(&bytes)?;
                entry.insert(id);
            }
        }
        self.sync()
    }

    fn sync(&mut self) -> io::Result<()> {
        self.stamp = stamp(self.file())?;
        self.file().sync_data()
    }

    fn file(&self) -> &File {
        self.handle.as_file()
    }
}

fn stamp(file: &File) -> io::Result<(u64, Option<SystemTime>)> {
    file.metadata().map(|file| (file.len(), relay_clock::file_date(&file).ok()))
}

#[cfg(test)]
mod tests {
    use super::super::requests;
    use super::*;

    #[test]
    fn a_file_that_was_cut_at_any_byte_ends_with_each_answer_once() {
        let input = ["a", "é"]
            .map(|id| format!("{}\n", json!({"custom_id": id, "url": "/v1/completions", "body": {}})));
        let requests = Vec::from_iter(requests::read(input.concat().as_bytes()).flatten());
        let answer = |request| line(request, serde_json::from_str("{\n}").unwrap());
        let (whole, folder) = (String::from_iter(requests.iter().map(answer)), tempfile::tempdir().unwrap());
        assert_eq!(whole.lines().count(), 2);
        let path = folder.path().join("answers");
        for cut in 0..=whole.len() {
            std::fs::write(&path, &whole.as_bytes()[..cut]).unwrap();
            let mut answers = Answers::open(&path).unwrap();
            let rest = requests.iter().filter(|request| answers.claim(request).is_none());
            let rest = String::from_iter(rest.map(answer));
            answers.append(&rest).unwrap();
            // A child that another test is starting may share the file for a moment.
            answers.held.file().unlock().unwrap();
            assert_eq!(std::fs::read_to_string(&path).unwrap(), whole);
        }
    }
}
