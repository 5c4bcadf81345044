//! The store's files, and the order in which they change.
//!
//! A response is `OWNER-ID.jsonl`, and its owner's chunks and [second copies](copies) are in `OWNER.chunks`. Those are on the disk before the
//! response that needs them, and leave it after. So a crash can leave only spare ones, which the next sweep removes. A lock keeps a sweep
//! from taking a writer's files for spare ones. Nothing that is remembered decides what is removed, so gateways can share a folder.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::RwLock;
use std::time::{Duration, Instant};

use relay_disk::{Draft, Readers};

use super::chunks::{Chunks, Name, Unsaved};
use super::record::{Recipes, Record, is_missing};
use super::{Owner, copies};
use crate::seal::seal;

/// Another gateway may be paused while it has the lock. A sweep can be left for later, and writers wait behind it.
const SWEEP_PATIENCE: Duration = Duration::from_secs(3);
const WRITER_PATIENCE: Duration = Duration::from_secs(20);
const LOCK_RETRY: Duration = Duration::from_millis(1);
/// So many chunks are mended under one lock, which a sweep can wait for.
const MENDED_AT_ONCE: usize = 32;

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

    fn second_copy(&self, key: Key) -> PathBuf {
        self.chunks(key.owner).0.join(copies::name(&key.file_name()))
    }

    /// The better of a response's two copies. `None` if there is no such response.
    pub fn open(&self, key: Key) -> io::Result<Option<Record>> {
        let first = Record::open(&self.file(key), &key.file_name());
        if matches!(first, Ok(None | Some(Record::Sealed(_)))) {
            return first;
        }
        let Some(recipes) = sealed(&self.second_copy(key), key) else { return first };
        copies::warn_of_fallback(&self.file(key));
        Ok(Some(Record::Sealed(recipes)))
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
        let (_no_sweep, chunks) = (self.lock_out_sweeps()?, self.chunks(key.owner));
        let new = chunks.lacking(all);
        admit(line.len(), chunks.count_new(&new))?;
        let draft = self.draft(key, &line, &new)?;
        relay_disk::create(&self.second_copy(key), line.as_bytes(), Readers::Owner)?;
        draft.create()
    }

    /// Gives a response two sound files of today's form. If it is deleted meanwhile, that may leave spare ones.
    pub fn mend(&self, key: Key) -> io::Result<()> {
        self.renew_first_copy(key)?;
        let Some(recipes) = sealed(&self.file(key), key) else { return Ok(()) };
        let (line, second) = (seal(&key.file_name(), &recipes), self.second_copy(key));
        if relay_disk::holds(&second, line.as_bytes()) {
            return Ok(());
        }
        if !second.exists() {
            copies::check_spare_room(&self.path)?;
        }
        let _no_sweep = self.lock_out_sweeps()?;
        relay_disk::create_folder(&self.chunks(key.owner).0, Readers::Owner)?;
        relay_disk::replace(&second, line.as_bytes(), Readers::Owner)
    }

    /// Gives each of an owner's chunks that has one sound copy another.
    pub fn mend_chunks(&self, owner: Owner) -> io::Result<()> {
        let (chunks, mut room) = (self.chunks(owner), Ok(()));
        for names in Vec::from_iter(chunks.names()).chunks(MENDED_AT_ONCE) {
            // To replace a damaged copy takes no more room.
            let mut names = names.to_vec();
            if let Err(error) = copies::check_spare_room(&self.path)
                && names.extract_if(.., |name| chunks.lacks_a_copy(*name)).count() > 0
            {
                room = Err(error);
            }
            if chunks.frail(names.iter().copied()).count() > 0 {
                // They are read again, so that none comes back that a sweep has just removed.
                let _no_sweep = self.lock_out_sweeps()?;
                chunks.save(&chunks.frail(names.iter().copied()))?;
            }
        }
        room
    }

    /// Replaces a file that is damaged, or an earlier release's. One rename does it, and the file keeps its name and date, and so its age.
    fn renew_first_copy(&self, key: Key) -> io::Result<()> {
        if !self.needs_renewal(key) {
            return Ok(());
        }
        let (line, all) = match self.open(key)? {
            None => return Ok(()),
            Some(Record::Sealed(recipes)) => (seal(&key.file_name(), &recipes), Unsaved::default()),
            Some(mut old) => cut(key, old.texts(&self.chunks(key.owner))?.each_ref().map(String::as_str)),
        };
        let _alone = self.lock_out_writers()?;
        // Another gateway may have deleted it by now, or renewed it, after which it is deleted without the lock.
        if !self.needs_renewal(key) {
            return Ok(());
        }
        let date = relay_clock::file_date(&fs::metadata(self.file(key))?)?;
        self.draft(key, &line, &self.chunks(key.owner).lacking(all))?.dated(date).replace()
    }

    fn needs_renewal(&self, key: Key) -> bool {
        !matches!(Record::open(&self.file(key), &key.file_name()), Ok(None | Some(Record::Sealed(_))))
    }

    /// Leaves its chunks to a sweep.
    pub fn remove(&self, key: Key) -> io::Result<()> {
        // Its renewal must not bring it back. Where the disk is too full for the lock, none can be under way.
        match self.needs_renewal(key).then(|| self.lock_out_writers()) {
            Some(Err(error)) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
            _alone => relay_disk::remove(&self.file(key))?,
        }
        let _else_by_a_sweep = fs::remove_file(self.second_copy(key));
        Ok(())
    }

    /// Removes the chunks of `owners` that no response needs, and says how many each has lost. An owner is left out if one of its
    /// responses cannot be read from either copy, since that may need any. It writes nothing, and so works on a full disk.
    pub fn sweep(&self, owners: &HashSet<Owner>) -> io::Result<HashMap<Owner, usize>> {
        let (some, none): (Vec<_>, Vec<_>) = owners.iter().partition(|&&owner| self.chunks(owner).0.is_dir());
        let mut removed = HashMap::from_iter(none.into_iter().map(|owner: Owner| (owner, 0)));
        if some.is_empty() {
            return Ok(removed);
        }
        let mut needed = HashMap::from_iter(some.iter().map(|&owner| (owner, HashSet::new())));
        let mut seen = HashSet::new();
        self.mark(&mut needed, &mut seen)?;
        // Writers wait only while the responses are read that have come meanwhile.
        let _alone = self.lock_out_writers()?;
        self.mark(&mut needed, &mut seen)?;
        for owner in some {
            let chunks = self.chunks(owner);
            for path in chunks.files().filter(|path| self.is_left_over(path)) {
                let _else_by_the_next = fs::remove_file(path);
            }
            removed.extend(needed.get(&owner).map(|needed| (owner, chunks.remove_other_than(needed))));
            let _only_if_empty = fs::remove_dir(chunks.0);
        }
        Ok(removed)
    }

    /// Whether this is a draft, or the second copy of a response that is gone. Writers must be locked out.
    fn is_left_over(&self, path: &Path) -> bool {
        let response = copies::original(path).and_then(Key::of_file);
        relay_disk::is_draft(path) || response.is_some_and(|key| self.lacks(key))
    }

    /// Adds what the responses need that were not `seen` before.
    fn mark(&self, needed: &mut HashMap<Owner, HashSet<Name>>, seen: &mut HashSet<Key>) -> io::Result<()> {
        for key in self.list()?.responses {
            let Some(names) = needed.get_mut(&key.owner).filter(|_| !seen.contains(&key)) else { continue };
            let (file, chunks) = (self.file(key), self.chunks(key.owner));
            let marked = self.open(key).and_then(|record| {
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

/// What the file at `path` says, if it is a sound copy of `key`'s.
fn sealed(path: &Path, key: Key) -> Option<Recipes> {
    match Record::open(path, &key.file_name()) {
        Ok(Some(Record::Sealed(recipes))) => Some(recipes),
        _ => None,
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
