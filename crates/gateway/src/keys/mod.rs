//! The API keys in force, and whose each is.

mod file;
pub mod usage;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use rustc_hash::FxHashMap;

use self::file::Entry;
pub use self::file::KeysFile;
pub use self::usage::Account;
use crate::options::Options;

/// A change to an entry counts once it has been read twice, so a file that an editor is still writing shuts nobody out.
const READ_EVERY: Duration = Duration::from_millis(400);
/// The usage of so many names that have left the file is kept for their return. Beyond that, the first to leave is forgotten.
const MOST_ABSENT: usize = 100_000;

pub struct Keys {
    /// Those of `--api-key`, which are named by their place.
    fixed: Vec<Entry>,
    file: Option<KeysFile>,
    /// By the key's hash, so the time of a search tells nothing of any key.
    accounts: RwLock<FxHashMap<blake3::Hash, Arc<Account>>>,
    /// Those whose names have left the file, the latest last.
    absent: Mutex<Vec<Arc<Account>>>,
    /// All callers of a gateway with no keys.
    anyone: Option<Arc<Account>>,
    /// The file cannot be read, and its last good keys hold.
    pub is_stale: AtomicBool,
}

impl Keys {
    pub fn new(options: &Options) -> Keys {
        let entry = |(key, place): (&String, usize)| Entry {
            name: format!("#{place}"),
            key: key.clone(),
            max_sessions: usize::MAX,
        };
        let (fixed, file) =
            (Vec::from_iter(options.api_keys.iter().zip(1..).map(entry)), options.keys_file.clone());
        let anyone = (fixed.is_empty() && file.is_none()).then(|| Account::new("anyone"));
        let (accounts, absent) = Default::default();
        let keys = Keys { fixed, file, accounts, absent, anyone, is_stale: false.into() };
        keys.replace(keys.file.as_ref().map_or(&[], |file| &file.entries));
        keys
    }

    /// Whether no key is needed. A file with none in it lets nobody in.
    pub fn is_open(&self) -> bool {
        self.anyone.is_some()
    }

    /// Whether there can be several users.
    pub fn are_several(&self) -> bool {
        self.fixed.len() > 1 || self.file.is_some()
    }

    pub fn account(&self, key: &str) -> Option<Arc<Account>> {
        let accounts = self.accounts.read().expect("nothing panics with the lock");
        self.anyone.as_ref().or_else(|| accounts.get(&blake3::hash(key.as_bytes()))).cloned()
    }

    pub fn accounts(&self) -> Vec<Arc<Account>> {
        self.accounts
            .read()
            .expect("nothing panics with the lock")
            .values()
            .chain(&self.anyone)
            .cloned()
            .collect()
    }

    /// Keeps to the file, if there is one. A pipe can be read only once.
    pub async fn follow_file(self: Arc<Keys>) {
        let Some(KeysFile { path, entries }) =
            self.file.clone().filter(|file| file.path.metadata().ok().is_none_or(|it| it.is_file()))
        else {
            return;
        };
        let (mut in_force, mut last, mut told) = (entries.clone(), Ok(entries), None);
        loop {
            tokio::time::sleep(READ_EVERY).await;
            let to_read = path.clone();
            let Ok(read) = tokio::task::spawn_blocking(move || KeysFile::read(&to_read)).await else {
                return;
            };
            let read = read.map(|file| file.entries).map_err(|error| error.to_string());
            match (&last, &read) {
                (Ok(last), Ok(read)) => {
                    let settled = settle(&in_force, last, read);
                    if settled != in_force {
                        self.replace(&settled);
                    }
                    (in_force, told) = (settled, None);
                }
                (Err(_), Err(error)) if told.as_ref() != Some(error) => {
                    tracing::warn!("{}: {error}; the keys stay as they were", path.display());
                    told = Some(error.clone());
                }
                _ => {}
            }
            self.is_stale.store(told.is_some(), Relaxed);
            last = read;
        }
    }

    fn replace(&self, of_file: &[Entry]) {
        let mut accounts = self.accounts.write().expect("nothing panics with the lock");
        let mut absent = self.absent.lock().expect("nothing panics with the lock");
        absent.extend(accounts.drain().map(|(_, account)| account));
        let mut known = BTreeMap::from_iter(absent.iter().map(|it| (it.name.clone(), it.clone())));
        let mut present = BTreeMap::new();
        for Entry { name, key, max_sessions } in self.fixed.iter().chain(of_file) {
            let account = present
                .entry(name)
                .or_insert_with(|| known.remove(name).unwrap_or_else(|| Account::new(name)));
            account.max_sessions.store(*max_sessions, Relaxed);
            accounts.insert(blake3::hash(key.as_bytes()), account.clone());
        }
        absent.retain(|account| known.remove(&account.name).is_some());
        let excess = absent.len().saturating_sub(MOST_ABSENT);
        absent.drain(..excess);
    }
}

/// The entries on which two readings agree, and those `in_force` whose keys one of them still has.
fn settle(in_force: &[Entry], last: &[Entry], read: &[Entry]) -> Vec<Entry> {
    let [mut settled, last, read] =
        [in_force, last, read].map(|entries| BTreeMap::from_iter(entries.iter().map(|it| (&it.key, it))));
    settled.retain(|key, _| last.contains_key(key) || read.contains_key(key));
    settled.extend(read.into_iter().filter(|(key, entry)| last.get(key) == Some(entry)));
    settled.into_values().cloned().collect()
}
