//! The output file, which is also a batch's only record of how far it has come. So no crash can make two records disagree.

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::bail;
use relay_disk::Readers;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use serde_json::value::RawValue;

use super::requests::Request;
use crate::failure::BadInput;

/// How every line begins.
const START: &[u8] = br#"{"id":"batch_req_"#;

pub struct Answers {
    file: File,
    /// The `id` for each `custom_id` that an earlier run has answered.
    pub earlier: HashMap<String, String>,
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
    format!(r#"{{"id":"{id}","custom_id":{custom_id},"response":{response},"error":null}}"#) + "\n"
}

impl Answers {
    /// Takes the file for this process alone, and removes a last line that a crash has left unfinished.
    pub fn open(path: &Path) -> anyhow::Result<Answers> {
        if !path.exists() {
            match relay_disk::create(path, b"", Readers::Usual) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                created => created?,
            }
        }
        if !path.is_file() {
            bail!(BadInput("it must be an ordinary file".into()));
        }
        let mut file = File::options().read(true).write(true).open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!(BadInput("another `relay batch` is writing to it".into())),
            locked => locked?,
        }
        let (mut earlier, mut end, length) = (HashMap::new(), 0, file.metadata()?.len());
        for (bytes, number) in BufReader::new(&file).split(b'\n').zip(1..) {
            let bytes = bytes?;
            let next = end + bytes.len() as u64 + 1;
            let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
            // A power cut may leave zeros.
            let is_torn =
                next > length && bytes.iter().zip(START).all(|(&byte, &start)| byte == start || byte == 0);
            match serde_json::from_slice(bytes) {
                Ok(Line { id, custom_id, .. }) => _ = earlier.insert(custom_id, id),
                Err(_) if is_torn => break,
                Err(_) if bytes.trim_ascii().is_empty() => {}
                Err(_) => bail!(BadInput(format!(
                    "its line {number} is not an answer; name another file, or delete that line"
                ))),
            }
            end = next;
        }
        file.set_len(end.min(length))?;
        file.seek(SeekFrom::End(0))?;
        let mut answers = Answers { file, earlier };
        answers.append(if end > length { "\n" } else { "" })?;
        Ok(answers)
    }

    /// They are on the disk when it returns.
    pub fn append(&mut self, lines: &str) -> io::Result<()> {
        self.file.write_all(lines.as_bytes())?;
        self.file.sync_data()
    }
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
            let rest = requests.iter().filter(|request| !answers.earlier.contains_key(&request.custom_id));
            answers.append(&String::from_iter(rest.map(answer))).unwrap();
            // A child that another test is starting may share the file for a moment.
            answers.file.unlock().unwrap();
            assert_eq!(std::fs::read_to_string(&path).unwrap(), whole);
        }
    }
}
