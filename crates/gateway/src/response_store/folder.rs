//! The store's files, and the order in which they change.
//!
//! A response is `OWNER-ID.jsonl`, and its owner's chunks are in `OWNER.chunks`. Chunks are on the disk before the response that
//! needs them, and leave it after. So a crash can leave only spare chunks, which the next sweep removes. A lock keeps a sweep from
//! taking a writer's chunks for spare ones. Nothing that is remembered decides what is removed, so gateways can share a folder.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::PathBuf;
use std::sync::RwLock;
use std::time::{Duration, Instant};

use relay_disk::{Draft, Readers};

use super::Owner;
use super::chunks::{Chunks, Name, Unsaved};
use super::record::{Recipes, Record, is_missing};
use crate::seal::seal;

/// Another gateway may be paused while it has the lock. A sweep can be left for later, and writers wait behind it.
const SWEEP_PATIENCE: Duration = Duration::from_secs(3);
const WRITER_PATIENCE: Duration = Duration::from_secs(20);
const LOCK_RETRY: Duration = Duration::from_millis(1);

pub struct Folder {
    pub path: PathBuf,
    /// Comes before the lock on a file, which some file systems lack, and which lets a stream of writers keep a sweep out for ever.
    turns: RwLock<()>,
}

/// Names a response.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    pub owner: Owner,
    pub id: u64,
}

/// What a folder holds.
#[derive(Default)]
pub struct Listing {
    pub responses: Vec<Key>,
    pub owners_of_chunks: Vec<Owner>,
    pub drafts: Vec<PathBuf>,
}

impl Folder {
    pub fn new(path: PathBuf) -> Folder {
        Folder { path, turns: RwLock::default() }
    }

    pub fn file(&self, key: Key) -> PathBuf {
        self.path.join(key.file_name())
    }

    /// Owners share none, so none can tell by its room or by the time what another has stored.
    pub fn chunks(&self, Owner(owner): Owner) -> Chunks {
        Chunks(self.path.join(format!("{owner:032x}.chunks")))
    }

    pub fn list(&self) -> io::Result<Listing> {
        let mut listing = Listing::default();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name().into_string().unwrap_or_default();
            listing.responses.extend(Key::of_file(&name));
            listing.owners_of_chunks.extend(name.strip_suffix(".chunks").and_then(owner_of));
            listing.drafts.extend(relay_disk::is_draft(name.as_ref()).then(|| self.path.join(name)));
        }
        Ok(listing)
    }

    /// Saves a response's [parts](super::record::Part), unless `admit` objects to its file's length and the number of new chunks.
    /// An error may leave spare ones.
    pub fn create(
        &self,
        key: Key,
        parts: [&str; 3],
        admit: impl FnOnce(usize, usize) -> io::Result<()>,
    ) -> io::Result<()> {
        relay_disk::create_folder(&self.path, Readers::Owner)?;
        let (line, all) = cut(key, parts);
        if all.count() == 0 {
            admit(line.len(), 0)?;
            return relay_disk::create(&self.file(key), line.as_bytes(), Readers::Owner);
        }
        let _no_sweep = self.lock_out_sweeps()?;
        let new = self.chunks(key.owner).lacking(all);
        admit(line.len(), new.count())?;
        self.draft(key, &line, &new)?.create()
    }

    /// Gives an earlier release's response today's form. One rename does it, and the file keeps its name and date, and so its age.
    pub fn migrate(&self, key: Key) -> io::Result<()> {
        let Some(mut record) = self.unmigrated(key)? else { return Ok(()) };
        let (line, all) = cut(key, record.texts(&self.chunks(key.owner))?.each_ref().map(String::as_str));
        drop(record);
        let _alone = self.lock_out_writers()?;
        // Another gateway may have deleted it by now, or migrated it, after which it is deleted without the lock.
        if self.unmigrated(key)?.is_none() {
            return Ok(());
        }
        let date = relay_clock::file_date(&fs::metadata(self.file(key))?)?;
        self.draft(key, &line, &self.chunks(key.owner).lacking(all))?.dated(date).replace()
    }

    fn unmigrated(&self, key: Key) -> io::Result<Option<Record>> {
        Ok(Record::open(&self.file(key))?.filter(|record| !matches!(record, Record::Sealed(_))))
    }

    /// Leaves its chunks to a sweep.
    pub fn remove(&self, key: Key) -> io::Result<()> {
        // Its migration must not bring it back. Where the disk is too full for the lock, none can be under way.
        match matches!(self.unmigrated(key), Ok(Some(_))).then(|| self.lock_out_writers()) {
            Some(Err(error)) if error.kind() == io::ErrorKind::TimedOut => Err(error),
            _alone => relay_disk::remove(&self.file(key)),
        }
    }

    /// Removes the chunks of `owners` that no response needs, and says how many each has lost. An owner is left out if one of its
    /// responses cannot be read, since that may need any. It writes nothing, and so works on a full disk.
    pub fn sweep(&self, owners: &HashSet<Owner>) -> io::Result<HashMap<Owner, usize>> {
        let (some, none): (Vec<_>, Vec<_>) = owners.iter().partition(|&&owner| self.chunks(owner).0.is_dir());
        let mut removed = HashMap::from_iter(none.into_iter().map(|owner: Owner| (owner, 0)));
        if some.is_empty() {
            return Ok(removed);
        }
        let mut needed = HashMap::from_iter(some.into_iter().map(|owner| (owner, HashSet::new())));
        let mut seen = HashSet::new();
        self.mark(&mut needed, &mut seen)?;
        // Writers wait only while the responses are read that have come meanwhile.
        let _alone = self.lock_out_writers()?;
        self.mark(&mut needed, &mut seen)?;
        for (owner, needed) in needed {
            let chunks = self.chunks(owner);
            let gone = chunks.files_other_than(&needed).into_iter().filter(|it| fs::remove_file(it).is_ok());
            removed.insert(owner, gone.filter(|path| !relay_disk::is_draft(path)).count());
            let _only_if_empty = fs::remove_dir(chunks.0);
        }
        Ok(removed)
    }

    /// Adds what the responses need that were not `seen` before.
    fn mark(&self, needed: &mut HashMap<Owner, HashSet<Name>>, seen: &mut HashSet<Key>) -> io::Result<()> {
        for key in self.list()?.responses {
            let Some(names) = needed.get_mut(&key.owner).filter(|_| !seen.contains(&key)) else { continue };
            let (file, chunks) = (self.file(key), self.chunks(key.owner));
            let marked = Record::open(&file).and_then(|record| {
                let Some(mut record) = record else { return Ok(()) };
                if !matches!(record, Record::Sealed(_)) {
                    record.texts(&chunks)?;
                }
                // A whole one is not `seen`, since it may yet be migrated.
                let (Record::Sealed(recipes) | Record::Unsealed(recipes)) = record else { return Ok(()) };
                seen.insert(key);
                recipes.parts.iter().try_for_each(|recipe| chunks.mark(recipe, names))
            });
            if let Some(error) = marked.err().filter(|_| !self.lacks(key)) {
                tracing::warn!(
                    file = %file.display(), %error,
                    "a stored response cannot be read; until it is restored or deleted, its API key's chunks all stay"
                );
                needed.remove(&key.owner);
            }
        }
        Ok(())
    }

    /// Names a response that cannot be read, so that the operator can restore it.
    pub fn warn_of(&self, key: Key, error: &io::Error) {
        tracing::warn!(file = %self.file(key).display(), %error, "a stored response cannot be read");
    }

    /// Whether the response is known not to be there.
    pub fn lacks(&self, key: Key) -> bool {
        fs::metadata(self.file(key)).is_err_and(|error| is_missing(&error))
    }

    /// Sweeps must be locked out. The draft lies among the chunks, so that a crash leaves it to the next sweep too.
    fn draft(&self, key: Key, line: &str, new: &Unsaved) -> io::Result<Draft> {
        let chunks = self.chunks(key.owner);
        chunks.save(new)?;
        Ok(Draft::of(&chunks.0.join(key.file_name()), line.as_bytes(), Readers::Owner)?
            .bound_for(self.file(key)))
    }

    fn lock_out_sweeps(&self) -> io::Result<impl Sized> {
        Ok((self.turns.read(), self.lock_file(File::try_lock_shared, WRITER_PATIENCE)?))
    }

    fn lock_out_writers(&self) -> io::Result<impl Sized> {
        // Sweeps that wait in line share one wait.
        let (began, turn) = (Instant::now(), self.turns.write());
        Ok((turn, self.lock_file(File::try_lock, SWEEP_PATIENCE.saturating_sub(began.elapsed()))?))
    }

    /// The system lifts the lock however the process ends. On a file system that has none, a gateway needs a folder of its own.
    fn lock_file(
        &self,
        try_lock: fn(&File) -> Result<(), TryLockError>,
        patience: Duration,
    ) -> io::Result<File> {
        let mut options = File::options();
        let file =
            options.read(true).write(true).create(true).truncate(false).open(self.path.join("lock"))?;
        let began = Instant::now();
        while let Err(TryLockError::WouldBlock) = try_lock(&file) {
            if began.elapsed() >= patience {
                let problem = "another gateway has locked the folder of stored responses, and may be paused";
                return Err(io::Error::new(io::ErrorKind::TimedOut, problem));
            }
            std::thread::sleep(LOCK_RETRY);
        }
        Ok(file)
    }
}

impl Key {
    pub fn file_name(self) -> String {
        format!("{:032x}-{:016x}.jsonl", self.owner.0, self.id)
    }

    fn of_file(name: &str) -> Option<Key> {
        let (owner, id) = name.strip_suffix(".jsonl")?.split_once('-')?;
        Some(Key { owner: owner_of(owner)?, id: u64::from_str_radix(id, 16).ok()? })
    }
}

/// The text of a response's own file, and the chunks that it names.
fn cut(key: Key, parts: [&str; 3]) -> (String, Unsaved) {
    let mut chunks = Unsaved::default();
    let recipes = Recipes { parts: parts.map(|text| chunks.cut(text)) };
    (seal(&key.file_name(), &recipes), chunks)
}

fn owner_of(name: &str) -> Option<Owner> {
    u128::from_str_radix(name, 16).ok().filter(|_| name.len() == 32).map(Owner)
}
