//! The chunks that this machine has fetched.

use super::{Checkpoint, Chunk, Part, part_lock};
use positioned_io::{ReadAt, WriteAt};
use relay_disk::Readers;
use std::fs::{File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

/// How often a part that another process may delete is looked at again.
const LOCK_RETRY: Duration = Duration::from_millis(50);
/// That process is overruled after so long. If it is only slow, it has merely asked for a proof in vain.
const LOCK_PATIENCE: Duration = Duration::from_secs(3);

/// A folder with a file for each part, with holes where chunks have yet to come. The hashes alone say which have,
/// so a crash at any moment leaves nothing to mend, and processes may share the folder.
#[derive(Debug)]
pub struct Store {
    folder: PathBuf,
    /// The most bytes that it and the stores beside it may take.
    pub limit: OnceLock<u64>,
    /// The parts that this process has last [reserved](Self::reserve), whether or not they are begun.
    wanted: Mutex<Vec<Part>>,
    /// The parts in which a write of this process has failed, and may have left a piece of a chunk.
    torn: Mutex<Vec<Part>>,
    /// The locks on the parts that this process counts on.
    reserved: Mutex<Vec<(Part, File)>>,
    /// Held while a part is synced, so that no sync succeeds before an earlier one's failure is dealt with.
    syncing: Mutex<()>,
}

impl Store {
    /// The store, among others in `dir`, of the checkpoint whose manifest has this hash.
    pub fn new(dir: &Path, hash: [u8; 32]) -> Store {
        Store {
            folder: dir.join(Checkpoint::store_name(hash)),
            limit: OnceLock::new(),
            wanted: Mutex::default(),
            torn: Mutex::default(),
            reserved: Mutex::default(),
            syncing: Mutex::default(),
        }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn path(&self, part: Part) -> PathBuf {
        self.folder.join(Store::name(part))
    }

    pub fn name(part: Part) -> String {
        match part {
            Part::Embedding => "embedding".into(),
            Part::Ends => "ends".into(),
            Part::Block(index) => format!("block-{index}"),
        }
    }

    pub fn read(&self, chunk: Chunk, bytes: &mut [u8]) -> io::Result<()> {
        self.read_at(chunk.part, chunk.offset(), bytes)
    }

    pub fn read_at(&self, part: Part, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        File::open(self.path(part))?.read_exact_at(offset, bytes)
    }

    /// It reserves the chunk's part too, if `check_room` allows that. No other part is begun meanwhile.
    pub fn write(
        &self,
        chunk: Chunk,
        bytes: &[u8],
        check_room: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        relay_disk::create_folder(&self.folder, Readers::Usual)?;
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let mut reserved = self.reserved();
        if reserved.iter().all(|(part, _)| *part != chunk.part) {
            check_room()?;
            let _created = self.wait_for(chunk.part, &options)?;
            // A file that stayed open for writing would keep its file system from being made read-only.
            reserved.push((chunk.part, self.wait_for(chunk.part, File::options().read(true))?));
        }
        drop(reserved);
        let written = options.open(self.path(chunk.part))?.write_all_at(chunk.offset(), bytes);
        if written.is_err() && !self.is_torn(chunk.part) {
            guard(&self.torn).push(chunk.part);
        }
        written
    }

    pub fn is_torn(&self, part: Part) -> bool {
        guard(&self.torn).contains(&part)
    }

    pub fn wanted(&self) -> Vec<Part> {
        guard(&self.wanted).clone()
    }

    pub fn reserve(&self, parts: &[Part]) {
        *guard(&self.wanted) = parts.into();
        let lock = |&part: &Part| Some((part, self.wait_for(part, File::options().read(true)).ok()?));
        let locks = parts.iter().filter_map(lock).collect();
        *self.reserved() = locks;
    }

    /// Keeps a part from being deleted while the file is open. It fails if the part is about to be.
    pub fn lock(&self, part: Part) -> io::Result<File> {
        part_lock::shared(&self.path(part), File::options().read(true))
    }

    /// Writes a part and its name out. After a failure, reading the part shows only what has reached the disk.
    pub fn sync(&self, part: Part) -> io::Result<()> {
        let _turn = self.syncing.lock().unwrap_or_else(PoisonError::into_inner);
        let file = File::options().read(true).write(cfg!(windows)).open(self.path(part))?;
        let synced = file.sync_all();
        // Linux reports a failed write once, and then goes on showing its pages as if they were on the disk.
        #[cfg(target_os = "linux")]
        if synced.is_err() {
            let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        }
        synced.and_then(|()| relay_disk::replace_many(&self.folder, [], Readers::Usual))
    }

    fn wait_for(&self, part: Part, options: &OpenOptions) -> io::Result<File> {
        let (path, began, mut is_overdue) = (self.path(part), Instant::now(), false);
        loop {
            let lock = if is_overdue { part_lock::overrule } else { part_lock::shared };
            match lock(&path, options) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => std::thread::sleep(LOCK_RETRY),
                result => return result,
            }
            if began.elapsed() >= LOCK_PATIENCE && !std::mem::replace(&mut is_overdue, true) {
                tracing::warn!(
                    "another process has locked {} to delete it, and may be paused",
                    path.display()
                );
            }
        }
    }

    fn reserved(&self) -> MutexGuard<'_, Vec<(Part, File)>> {
        guard(&self.reserved)
    }
}

fn guard<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
