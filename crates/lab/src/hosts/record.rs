//! What one host writes down as it goes, so that a host that loses its power leaves all but its last moment.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};

use serde::{Deserialize, Serialize};

use super::{HostsError, Part};
use crate::history::{Fault, Ms, PeerChange, Run, Session};

/// The record's name in a host's folder.
const RECORD: &str = "part.jsonl";

/// One line.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "an entry is read or written, and not kept")]
#[allow(missing_docs, reason = "a variant has a comment if it needs one")]
pub enum Entry {
    /// The lab has started on this host, perhaps not for the first time.
    Began(Part),
    /// The host was running.
    Pulse(Ms),
    /// Routes name other hosts' peers by their keys alone.
    Identity {
        peer: String,
        key: String,
    },
    Peer(PeerChange),
    Fault(Fault),
    Session(Session),
    /// The host saw the run out.
    Ended(Run),
}

/// A host's record, as read.
pub struct Record {
    pub(super) part: Part,
    pub(super) entries: Vec<Entry>,
}

impl Record {
    /// Reads the record in a host's folder.
    pub fn read(dir: &Path) -> Result<Record, HostsError> {
        let path = dir.join(RECORD);
        let bad = |problem: &dyn std::fmt::Display| HostsError(format!("{}: {problem}", path.display()));
        Record::parse(&fs::read_to_string(&path).map_err(|error| bad(&error))?).map_err(|error| bad(&error))
    }

    pub(super) fn parse(text: &str) -> Result<Record, HostsError> {
        let lines: Vec<_> = text.lines().filter(|line| !line.is_empty()).map(serde_json::from_str).collect();
        let (mut lines, mut entries) = (lines.into_iter().peekable(), Vec::new());
        while let Some(line) = lines.next() {
            match (line, lines.peek()) {
                (Ok(entry), _) => entries.push(entry),
                // Torn by a loss of power.
                (Err(_), None | Some(Ok(Entry::Began(_)))) => {}
                (Err(error), _) => return Err(HostsError(format!("entry {}: {error}", entries.len() + 1))),
            }
        }
        match entries.first() {
            Some(Entry::Began(part)) => Ok(Record { part: part.clone(), entries }),
            _ => Err(HostsError("it is not a host's record".into())),
        }
    }
}

/// Appends to a record from a thread of its own, so that a slow disk delays no fault and no session.
pub struct Recorder {
    entries: mpsc::Sender<Entry>,
    writer: JoinHandle<io::Result<()>>,
}

impl Recorder {
    /// Goes on with the record in `dir` if the run `is_under_way`, and else replaces it.
    pub fn open(dir: &Path, part: &Part, is_under_way: bool) -> io::Result<Recorder> {
        let mut options = File::options();
        options.create(true).write(true).append(is_under_way).truncate(!is_under_way);
        let mut file = BufWriter::new(options.open(dir.join(RECORD))?);
        let (entries, queued) = mpsc::channel();
        let writer = thread::spawn(move || {
            while let Ok(first) = queued.recv() {
                for entry in std::iter::once(first).chain(queued.try_iter()) {
                    // The break comes first, to end a torn line.
                    file.write_all(b"\n")?;
                    serde_json::to_writer(&mut file, &entry)?;
                }
                file.flush()?;
                file.get_ref().sync_data()?;
            }
            Ok(())
        });
        let recorder = Recorder { entries, writer };
        recorder.write(Entry::Began(part.clone()));
        Ok(recorder)
    }

    /// An error waits for [`Recorder::close`].
    pub fn write(&self, entry: Entry) {
        self.entries.send(entry).ok();
    }

    /// Waits until all is written.
    pub fn close(self) -> io::Result<()> {
        drop(self.entries);
        self.writer.join().expect("the writer does not panic")
    }
}
