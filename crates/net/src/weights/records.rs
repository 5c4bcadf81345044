//! What a peer has on record about each model whose weights it has stored, so that it can tell later whether they may go.
//!
//! A model has two files, named after its store. `NAME.manifest` has the hashes that tell its weights from anybody else's files.
//! `NAME.json` has that manifest's hash, and where the model's swarms were found. It is sealed, and says nothing if it is damaged.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use relay_clock::Age;
use relay_disk::seal::{self, Opened};
use relay_disk::{Readers, Turn};
use relay_model::Checkpoint;
use serde::{Deserialize, Serialize};

/// Of the named nodes, and of the peers. The earliest are forgotten.
pub const MOST_NODES: usize = 128;

/// The records of the stores in one place. Processes may share them. Every method waits for the disk.
#[derive(Clone)]
pub struct Records {
    /// Not among the weights, whose disk may have no page to spare.
    pub folder: PathBuf,
    /// Where the stores are.
    pub weights: PathBuf,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub manifest: [u8; 32],
    /// The nodes that the user has given for this model, as they were written. The latest first.
    pub named: Vec<String>,
    /// Where peers have been met that ran it. The latest first.
    pub peers: Vec<SocketAddr>,
    /// Since its swarm was found to have left it.
    pub left: Option<Age>,
    /// Since that was last looked into.
    pub asked: Option<Age>,
}

impl Records {
    pub(super) fn all(&self) -> Vec<Record> {
        let files = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        files.filter_map(|file| self.read(file.file_name().to_str()?.strip_suffix(".json")?)).collect()
    }

    pub(super) fn keep_manifest(&self, model: &Checkpoint) -> io::Result<()> {
        relay_disk::create_folder(&self.folder, Readers::Owner)?;
        relay_disk::update(&self.file(model.hash(), "manifest"), model.manifest_bytes(), Readers::Owner)
    }

    /// Writes down that the model with this `manifest` is in use, in a swarm that has these nodes.
    pub(super) fn note(&self, manifest: [u8; 32], named: &[String], peers: &[SocketAddr]) -> io::Result<()> {
        let _turn = Turn::take(&self.folder);
        let old = self.read(&Checkpoint::store_name(manifest)).unwrap_or_default();
        let is_known =
            named.iter().all(|it| old.named.contains(it)) && peers.iter().all(|it| old.peers.contains(it));
        if is_known && old.manifest == manifest && old.left.is_none() {
            return Ok(());
        }
        self.write(&Record {
            manifest,
            named: latest(named, &old.named),
            peers: latest(peers, &old.peers),
            left: None,
            asked: None,
        })
    }

    /// Saves what has been found out from `record`, unless somebody has used the model since that was read. Gives the record if it has not.
    pub(super) fn set_left(&self, record: &Record, left: Option<Age>) -> Option<Record> {
        let _turn = Turn::take(&self.folder);
        let now = self.read(&Checkpoint::store_name(record.manifest))?;
        if (&now.named, &now.peers, now.left.is_some())
            != (&record.named, &record.peers, record.left.is_some())
        {
            return None;
        }
        let new = Record { asked: left.as_ref().map(|_| Age::of(Duration::ZERO)), left, ..now };
        // A full disk is when the verdict is needed most. Unsaved, it only begins its time again.
        let _ = (new != *record).then(|| self.write(&new));
        Some(new)
    }

    /// `None` if its manifest is damaged.
    pub(super) fn open(&self, record: &Record) -> Option<Checkpoint> {
        let manifest = fs::read(self.file(record.manifest, "manifest")).ok()?;
        Checkpoint::fetched("left", record.manifest, manifest, &self.weights).ok()
    }

    pub(super) fn forget(&self, record: &Record) {
        let _ = ["json", "manifest"].map(|kind| fs::remove_file(self.file(record.manifest, kind)));
    }

    fn read(&self, name: &str) -> Option<Record> {
        let file = self.folder.join(format!("{name}.json"));
        // A pipe would be waited for.
        match seal::open(name, "manifest", &file.is_file().then(|| fs::read(file))?.ok()?).ok()? {
            Opened::Sealed(record) => Some(record),
            Opened::Unsealed(_) => None,
        }
    }

    fn write(&self, record: &Record) -> io::Result<()> {
        let text = seal::seal(&Checkpoint::store_name(record.manifest), record);
        relay_disk::replace(&self.file(record.manifest, "json"), text.as_bytes(), Readers::Owner)
    }

    fn file(&self, manifest: [u8; 32], kind: &str) -> PathBuf {
        self.folder.join(Checkpoint::store_name(manifest)).with_extension(kind)
    }
}

fn latest<T: Clone + PartialEq>(new: &[T], old: &[T]) -> Vec<T> {
    let mut all = Vec::new();
    for item in new.iter().chain(old) {
        if all.len() < MOST_NODES && !all.contains(item) {
            all.push(item.clone());
        }
    }
    all
}
