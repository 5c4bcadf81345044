//! Finished responses, kept on disk so that later requests can refer to them. Each API key has its own.
//!
//! A response is one file, named by its owner and its id, and rests on no other. It has three lines of JSON: its output, the whole
//! conversation before that, and its body. Nothing but their ages and the sum of their sizes is in memory, so gateways can share a folder.
//! Every method waits for the disk.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use axum::http::StatusCode;
use relay_disk::Readers;
use serde_json::{Value, json};

use crate::budget::Charge;
use crate::error::ApiError;
use crate::lanes::MOST_BODY_BYTES;
use crate::response_ages::{Ages, Uptime};

/// As with OpenAI. Before that, only its owner removes a response.
const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
/// For each of the gateway's keys. If it has none, anybody can make up more, and this is for all together.
const MOST_BYTES: u64 = 1 << 30;
/// What each response counts for at least. That bounds their number.
const LEAST_BYTES: u64 = 8 << 10;
/// How often old responses are removed. A draft of this age was left by a crash.
const TIDY_EVERY: Duration = Duration::from_secs(3600);
/// The ages are saved at each tidying, and a gateway may be killed at any time. So until that is an hour, it rests only for a
/// quarter of the time that it has run, but for this long at least.
const SHORTEST_REST: Duration = Duration::from_secs(1);
/// A store that seems full is counted again, since others may have deleted files, but no more often than this.
const RECOUNT_AFTER: Duration = Duration::from_secs(10);

/// A hash of an API key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Owner(u128);

impl Owner {
    pub fn of(key: &str) -> Owner {
        let hash = blake3::derive_key("Relay Chain: the owner of a stored response", key.as_bytes());
        Owner(u128::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes")))
    }
}

#[derive(Clone)]
pub struct ResponseStore {
    folder: Option<PathBuf>,
    ages_file: Option<PathBuf>,
    has_keys: bool,
    most_bytes: u64,
    usage: Arc<Mutex<Usage>>,
}

#[derive(Default)]
struct Usage {
    /// By [account](ResponseStore::account).
    bytes: HashMap<Option<Owner>, u64>,
    counted: Option<Instant>,
}

impl ResponseStore {
    pub fn new(folder: Option<PathBuf>, has_keys: bool) -> ResponseStore {
        let ages_file = folder.as_ref().map(|folder| folder.with_extension("ages"));
        ResponseStore { folder, ages_file, has_keys, most_bytes: MOST_BYTES, usage: Arc::default() }
    }

    /// Removes a response once it has had its time both by its [proven age](Ages) and by the date.
    pub async fn keep_tidy(self, date: impl Fn() -> SystemTime) {
        let Some(mut ages) = self.ages_file.clone().map(Ages::new) else { return };
        let started = tokio::time::Instant::now();
        loop {
            let (store, now) = (self.clone(), date());
            let tidying = tokio::task::spawn_blocking(move || {
                if let Ok(names) = store.names() {
                    ages.update(names, Uptime::now());
                }
                store.tidy(&mut store.lock(), now, |name| ages.at_least(name));
                ages
            });
            let Ok(updated) = tidying.await else { return };
            ages = updated;
            tokio::time::sleep((started.elapsed() / 4).clamp(SHORTEST_REST, TIDY_EVERY)).await;
        }
    }

    /// Those of the responses' files.
    fn names(&self) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(self.folder.as_ref().ok_or(ErrorKind::NotFound)?)?;
        let names = entries.flatten().filter_map(|entry| entry.file_name().into_string().ok());
        Ok(names.filter(|name| owner_of(name.as_ref()).is_some()).collect())
    }

    /// The response is on the disk when this returns. After an error, all is as it was.
    pub fn insert(&self, owner: Owner, id: u64, input: &str, body: &Value) -> Result<(), ApiError> {
        let folder = self.folder.as_ref().ok_or_else(|| not_stored("the gateway has no folder for it"))?;
        let text = format!("{}\n{input}\n{body}\n", body["output"]);
        self.take_room(owner, text.len() as u64)?;
        let saved = relay_disk::create_folder(folder, Readers::Owner).and_then(|()| {
            relay_disk::create(&folder.join(file_name(owner, id)), text.as_bytes(), Readers::Owner)
        });
        saved.map_err(|error| {
            self.give_room(owner, text.len() as u64);
            tracing::warn!(folder = %folder.display(), %error, "cannot store a response");
            not_stored(error)
        })
    }

    /// The response as it was sent.
    pub fn body(&self, owner: Owner, id: &str, charge: &Charge) -> Result<Vec<u8>, ApiError> {
        let mut file = self.open(owner, id)?.ok_or_else(not_found)?;
        charge.add(file.get_ref().metadata().map_err(unreadable)?.len() as usize)?;
        file.skip_until(b'\n').and_then(|_| file.skip_until(b'\n')).map_err(unreadable)?;
        line(&mut file, usize::MAX)
    }

    pub fn remove(&self, owner: Owner, id: &str) -> Result<(), ApiError> {
        // An item's id leads to its response's file too.
        let path = self.path(owner, id).filter(|_| id.starts_with("resp_")).ok_or_else(not_found)?;
        match fs::metadata(&path).and_then(|file| relay_disk::remove(&path).map(|()| file.len())) {
            Ok(bytes) => self.give_room(owner, bytes),
            Err(error) if is_missing(&error) => return Err(not_found()),
            Err(error) => return Err(failed(format_args!("the response cannot be deleted: {error}"))),
        }
        Ok(())
    }

    /// The items of a conversation: those up to the end of `previous`, and then `input`, with its references looked up.
    /// What is taken from the store may be no more than a request could have brought.
    pub fn expand(&self, owner: Owner, previous: Option<&str>, input: Value) -> Result<Vec<Value>, ApiError> {
        let gone = |field, id: &str| {
            ApiError::bad_field(
                field,
                format_args!("`{id:.64}` is not stored for this API key; send the whole conversation"),
            )
        };
        let (mut items, mut taken, mut outputs) = (Vec::new(), Taken(0), HashMap::new());
        if let Some(id) = previous {
            let mut file = self
                .open(owner, id)?
                .ok_or_else(|| gone("previous_response_id", id).with_code("previous_response_not_found"))?;
            let output = taken.items(&mut file)?;
            items = taken.items(&mut file)?;
            items.extend(output);
        }
        let given = match input {
            Value::Array(given) => given,
            Value::String(text) => vec![json!({"role": "user", "content": text})],
            _ => return Err(ApiError::bad_field("input", "give a text, or a list of items")),
        };
        for item in given {
            let Some(id) = reference(&item) else {
                items.push(item);
                continue;
            };
            let output = match outputs.entry(number_of(id)) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(taken.items(&mut self.open(owner, id)?.ok_or_else(|| gone("input", id))?)?)
                }
            };
            let found = output.iter().find(|item| item["id"] == id).ok_or_else(|| gone("input", id))?;
            taken.add(found.to_string().len())?;
            items.push(found.clone());
        }
        Ok(items)
    }

    fn path(&self, owner: Owner, id: &str) -> Option<PathBuf> {
        Some(self.folder.as_ref()?.join(file_name(owner, number_of(id)?)))
    }

    fn open(&self, owner: Owner, id: &str) -> Result<Option<BufReader<File>>, ApiError> {
        match self.path(owner, id).map(File::open).transpose() {
            Err(error) if is_missing(&error) => Ok(None),
            file => Ok(file.map_err(unreadable)?.map(BufReader::new)),
        }
    }

    /// Whose room a response of `owner` takes.
    fn account(&self, owner: Owner) -> Option<Owner> {
        self.has_keys.then_some(owner)
    }

    fn take_room(&self, owner: Owner, bytes: u64) -> Result<(), ApiError> {
        let (mut usage, account, bytes) = (self.lock(), self.account(owner), bytes.max(LEAST_BYTES));
        let fits = |usage: &Usage| usage.bytes.get(&account).unwrap_or(&0) + bytes <= self.most_bytes;
        if usage.counted.is_none_or(|counted| !fits(&usage) && counted.elapsed() >= RECOUNT_AFTER) {
            // This only counts, as nothing is old at that date.
            self.tidy(&mut usage, SystemTime::UNIX_EPOCH, |_| Duration::ZERO);
        }
        if !fits(&usage) {
            return Err(not_stored(format_args!(
                "stored responses take their {} MiB; delete some",
                self.most_bytes >> 20
            )));
        }
        *usage.bytes.entry(account).or_default() += bytes;
        Ok(())
    }

    fn give_room(&self, owner: Owner, bytes: u64) {
        if let Some(used) = self.lock().bytes.get_mut(&self.account(owner)) {
            *used = used.saturating_sub(bytes.max(LEAST_BYTES));
        }
    }

    /// Removes what has had its time, and counts the rest.
    fn tidy(&self, usage: &mut Usage, now: SystemTime, proven_age: impl Fn(&str) -> Duration) {
        *usage = Usage { bytes: HashMap::new(), counted: Some(Instant::now()) };
        for entry in self.folder.iter().flat_map(fs::read_dir).flatten().flatten() {
            let (path, Ok(file)) = (entry.path(), entry.metadata()) else { continue };
            let age =
                file.modified().ok().and_then(|saved| now.duration_since(saved).ok()).unwrap_or_default();
            match owner_of(&path) {
                Some(owner) if age.min(proven_age(&entry.file_name().to_string_lossy())) < KEPT_FOR => {
                    *usage.bytes.entry(self.account(owner)).or_default() += file.len().max(LEAST_BYTES);
                }
                None if age < TIDY_EVERY || !relay_disk::is_draft(&path) => {}
                _ => drop(fs::remove_file(path)),
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("nothing panics with the lock")
    }
}

/// How many bytes one request has taken from the store.
struct Taken(usize);

impl Taken {
    fn add(&mut self, bytes: usize) -> Result<(), ApiError> {
        self.0 += bytes;
        if self.0 <= MOST_BODY_BYTES {
            return Ok(());
        }
        let problem = format_args!("the stored items have over {MOST_BODY_BYTES} bytes together");
        Err(ApiError::bad_field("input", problem).with_code("context_length_exceeded"))
    }

    /// The items in the file's next line.
    fn items(&mut self, file: &mut impl BufRead) -> Result<Vec<Value>, ApiError> {
        let text = line(file, MOST_BODY_BYTES + 1)?;
        self.add(text.len())?;
        serde_json::from_slice(&text).map_err(unreadable)
    }
}

/// The next line, or its first `most` bytes.
fn line(file: &mut impl BufRead, most: usize) -> Result<Vec<u8>, ApiError> {
    let mut text = Vec::new();
    file.take(most as u64).read_until(b'\n', &mut text).map_err(unreadable)?;
    let is_whole = text.len() == most || text.pop() == Some(b'\n');
    if is_whole { Ok(text) } else { Err(unreadable("its file is cut short")) }
}

fn file_name(Owner(owner): Owner, id: u64) -> String {
    format!("{owner:032x}-{id:016x}.jsonl")
}

fn owner_of(path: &Path) -> Option<Owner> {
    let (owner, _) = path.file_name()?.to_str()?.strip_suffix(".jsonl")?.split_once('-')?;
    u128::from_str_radix(owner, 16).ok().filter(|_| owner.len() == 32).map(Owner)
}

fn is_missing(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

fn not_stored(why: impl Display) -> ApiError {
    let message = format!("the response cannot be stored: {why}. Send `\"store\": false` to do without");
    ApiError::new(StatusCode::INSUFFICIENT_STORAGE, "not_stored", message).of("store")
}

fn not_found() -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, "not_found", "no response with that id is stored for this API key")
}

fn unreadable(why: impl Display) -> ApiError {
    failed(format_args!("a stored response cannot be read: {why}"))
}

fn failed(message: impl Display) -> ApiError {
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "storage_failed", message)
}

/// The id that an item refers to. Its type may be left out.
fn reference(item: &Value) -> Option<&str> {
    let is_bare = item["type"].is_null() && item["role"].is_null();
    item["id"].as_str().filter(|_| is_bare || item["type"] == "item_reference")
}

/// A response is `resp_NUMBER`, and its items are like `msg_NUMBER_0`.
fn number_of(id: &str) -> Option<u64> {
    u64::from_str_radix(id.split('_').nth(1)?, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::budget::Budget;

    const ADA: Owner = Owner(7);
    const BEN: Owner = Owner(8);

    fn body(text_bytes: usize) -> Value {
        json!({"output": [{"id": "msg_1_0", "content": "a".repeat(text_bytes)}]})
    }

    /// With room for three responses.
    fn store(folder: &Path, has_keys: bool) -> ResponseStore {
        let ages_file = Some(folder.join("ages"));
        ResponseStore {
            ages_file,
            most_bytes: 3 * LEAST_BYTES,
            ..ResponseStore::new(Some(folder.into()), has_keys)
        }
    }

    fn read(store: &ResponseStore, owner: Owner, id: u64) -> Result<Value, &'static str> {
        let text = store.body(owner, &format!("resp_{id:x}"), &Budget::default().open());
        text.map(|text| serde_json::from_slice(&text).unwrap()).map_err(|error| error.code)
    }

    #[test]
    fn a_key_that_floods_the_store_is_refused_and_nobody_loses_a_response() {
        let folder = tempfile::tempdir().unwrap();
        let first = store(folder.path(), true);
        first.insert(ADA, 1, "[]", &body(1)).unwrap();
        (1..4).for_each(|id| first.insert(BEN, id, "[]", &body(2)).unwrap());
        let restarted = store(folder.path(), true);
        for store in [&first, &restarted] {
            assert_eq!(store.insert(BEN, 4, "[]", &body(2)).unwrap_err().code, "not_stored");
            assert!(
                read(store, ADA, 1) == Ok(body(1)) && (1..4).all(|id| read(store, BEN, id) == Ok(body(2)))
            );
        }
        restarted.insert(ADA, 2, "[]", &body(1)).unwrap();
        restarted.remove(BEN, "resp_1").unwrap();
        restarted.insert(BEN, 4, "[]", &body(2)).unwrap();
        assert!(
            store(folder.path(), false).insert(Owner(9), 1, "[]", &body(1)).is_err(),
            "made-up keys share one room"
        );
    }

    #[test]
    fn only_responses_that_have_had_their_time_and_old_drafts_are_tidied_away() {
        let folder = tempfile::tempdir().unwrap();
        let store = store(folder.path(), true);
        store.insert(ADA, 1, "[]", &body(1)).unwrap();
        std::mem::forget(relay_disk::Draft::new(&folder.path().join("any"), Readers::Owner).unwrap());
        fs::write(folder.path().join("a-note.jsonl"), "").unwrap();
        let files_after = |time| {
            store.tidy(&mut store.lock(), SystemTime::now() + time, |_| time);
            fs::read_dir(folder.path()).unwrap().count()
        };
        assert_eq!(
            [Duration::ZERO, KEPT_FOR - TIDY_EVERY, KEPT_FOR + TIDY_EVERY].map(files_after),
            [3, 2, 1]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_date_that_is_wrong_at_the_start_or_leaps_removes_no_response_early() {
        let folder = tempfile::tempdir().unwrap();
        let store = store(folder.path(), true);
        store.insert(ADA, 1, "[]", &body(1)).unwrap();
        let (start, started) = (SystemTime::now(), tokio::time::Instant::now());
        let date = move || {
            let is_right = (Duration::from_secs(300)..2 * TIDY_EVERY).contains(&started.elapsed());
            start + started.elapsed() + if is_right { Duration::ZERO } else { 10 * KEPT_FOR }
        };
        tokio::spawn(store.clone().keep_tidy(date));
        tokio::time::sleep(KEPT_FOR - 2 * TIDY_EVERY).await;
        assert_eq!(read(&store, ADA, 1), Ok(body(1)));
        tokio::time::sleep(5 * TIDY_EVERY).await;
        assert_eq!(read(&store, ADA, 1), Err("not_found"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_response_that_was_stored_before_the_date_was_put_right_outlasts_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let (store, right) = (store(folder.path(), true), SystemTime::now() + 10 * KEPT_FOR);
        store.insert(ADA, 1, "[]", &body(1)).unwrap();
        let (wrong, started) = (SystemTime::now(), tokio::time::Instant::now());
        let date = move || (if started.elapsed().as_secs() < 30 { wrong } else { right }) + started.elapsed();
        let tidying = tokio::spawn(store.clone().keep_tidy(date));
        tokio::time::sleep(Duration::from_secs(60)).await;
        tidying.abort();

        tokio::spawn(store.clone().keep_tidy(date));
        tokio::time::sleep(KEPT_FOR - 2 * TIDY_EVERY).await;
        assert_eq!(read(&store, ADA, 1), Ok(body(1)));
        tokio::time::sleep(5 * TIDY_EVERY).await;
        assert_eq!(read(&store, ADA, 1), Err("not_found"));
    }

    #[tokio::test(start_paused = true)]
    async fn so_it_does_one_that_comes_right_after_the_date_was_put_right() {
        let folder = tempfile::tempdir().unwrap();
        let (store, right) = (store(folder.path(), true), SystemTime::now() + 10 * KEPT_FOR);
        store.insert(ADA, 1, "[]", &body(1)).unwrap();
        let (wrong, started) = (SystemTime::now(), tokio::time::Instant::now());
        let date = move || (if started.elapsed().as_secs() < 31 { wrong } else { right }) + started.elapsed();
        let tidying = tokio::spawn(store.clone().keep_tidy(date));
        tokio::time::sleep(Duration::from_secs(36)).await;
        tidying.abort();

        tokio::spawn(store.clone().keep_tidy(date));
        tokio::time::sleep(TIDY_EVERY).await;
        assert_eq!(read(&store, ADA, 1), Ok(body(1)), "a response of an hour ago is gone");
    }

    /// Runs a gateway for `time`, and kills it.
    async fn run_for(time: Duration, store: &ResponseStore, date: impl Fn() -> SystemTime) {
        tokio::time::timeout(time, store.clone().keep_tidy(date)).await.unwrap_err();
    }

    #[tokio::test(start_paused = true)]
    async fn a_date_that_leaps_between_two_gateways_or_in_many_small_steps_removes_no_response() {
        let folder = tempfile::tempdir().unwrap();
        let (store, start) = (store(folder.path(), true), SystemTime::now());
        store.insert(ADA, 1, "[]", &body(1)).unwrap();
        let started = tokio::time::Instant::now();
        run_for(2 * TIDY_EVERY, &store, || start + 1000 * started.elapsed()).await;
        assert_eq!(read(&store, ADA, 1), Ok(body(1)));

        // No gateway has seen this one, as if an older build had stored it.
        store.insert(ADA, 2, "[]", &body(1)).unwrap();
        run_for(2 * TIDY_EVERY, &store, || start + 10 * KEPT_FOR).await;
        assert_eq!([1, 2].map(|id| read(&store, ADA, id)), [Ok(body(1)), Ok(body(1))]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_response_expires_on_a_gateway_that_is_killed_every_few_seconds() {
        let folder = tempfile::tempdir().unwrap();
        let (store, start) = (store(folder.path(), true), SystemTime::now());
        store.insert(ADA, 1, "[]", &body(1)).unwrap();
        let (mut ages, started) = (Ages::new(folder.path().join("ages")), tokio::time::Instant::now());
        ages.update(store.names().unwrap(), None);
        tokio::time::sleep(KEPT_FOR - Duration::from_secs(60)).await;
        ages.update(store.names().unwrap(), None);

        assert_eq!(read(&store, ADA, 1), Ok(body(1)));
        for _ in 0..16 {
            run_for(Duration::from_secs(5), &store, || start + started.elapsed()).await;
        }
        assert_eq!(read(&store, ADA, 1), Err("not_found"));
    }

    #[test]
    fn a_damaged_response_is_an_error_and_not_an_empty_conversation() {
        let folder = tempfile::tempdir().unwrap();
        let store = store(folder.path(), true);
        fs::write(folder.path().join(file_name(ADA, 1)), "[]\n[{").unwrap();
        assert_eq!(read(&store, ADA, 1), Err("storage_failed"));
        assert_eq!(store.expand(ADA, Some("resp_1"), "More".into()).unwrap_err().code, "storage_failed");
    }

    #[test]
    fn references_cannot_make_a_small_request_larger_than_any_may_be() {
        let folder = tempfile::tempdir().unwrap();
        let store = ResponseStore::new(Some(folder.path().into()), true);
        store.insert(ADA, 1, "[]", &body(700_000)).unwrap();
        let expand = |copies| store.expand(ADA, None, vec![json!({"id": "msg_1_0"}); copies].into());
        assert_eq!(expand(1).unwrap().len(), 1);
        assert_eq!(expand(2).unwrap_err().code, "context_length_exceeded");
    }
}
