//! Finished responses, kept on disk so that later requests can refer to them. Each API key has its own.
//!
//! A response is stored with its whole conversation, and rests on no other response. What one key's responses have in common is
//! shared, in [`chunks`], and every file has two [`copies`]. Nothing but their ages and the sum of their sizes is in memory. Every method
//! waits for the disk.

mod chunks;
mod copies;
#[cfg(test)]
mod damage_tests;
mod folder;
mod quota;
mod record;
#[cfg(test)]
mod sharing_tests;
mod tidy;

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, io};

use axum::http::StatusCode;
use serde_json::{Value, json};
use tokio::sync::Notify;

use self::chunks::CHUNK_BYTES;
use self::folder::{Folder, Key};
use self::quota::Quota;
use self::record::{Part, is_missing};
use crate::budget::Charge;
use crate::error::ApiError;
use crate::lanes::MOST_BODY_BYTES;

/// For each key, without the second copies. [`Quota::take`] bounds the sum where anybody can make up more.
const MOST_BYTES: u64 = 1 << 30;
/// What each response counts for at least, besides its chunks. That bounds their number.
const LEAST_BYTES: u64 = 8 << 10;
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
    folder: Option<Arc<Folder>>,
    ages_file: Option<PathBuf>,
    has_keys: bool,
    most_bytes: u64,
    /// `None` if the folder is to be counted.
    usage: Arc<Mutex<Option<Usage>>>,
    /// Those who may have spare chunks.
    unswept: Arc<Mutex<HashSet<Owner>>>,
    sweep_is_due: Arc<Notify>,
}

struct Usage {
    quota: Quota,
    counted: Instant,
}

impl ResponseStore {
    pub fn new(folder: Option<PathBuf>, has_keys: bool) -> ResponseStore {
        ResponseStore {
            ages_file: folder.as_ref().map(|folder| folder.with_extension("ages")),
            folder: folder.map(Folder::new).map(Arc::new),
            has_keys,
            most_bytes: MOST_BYTES,
            usage: Arc::default(),
            unswept: Arc::default(),
            sweep_is_due: Arc::default(),
        }
    }

    /// The response is on the disk when this returns. After an error, all is as it was.
    pub fn insert(&self, owner: Owner, id: u64, input: &str, body: &Value) -> Result<(), ApiError> {
        let folder = self.folder.as_ref().ok_or_else(|| not_stored("the gateway has no folder for it"))?;
        let (output, body) = (body["output"].to_string(), body.to_string());
        let attempt = || self.create(folder, Key { owner, id }, [&output, input, &body]);
        match attempt() {
            // Whoever was told to delete some has their room at once.
            Err(error) if error.kind() == ErrorKind::QuotaExceeded && self.unswept().remove(&owner) => {
                self.sweep([owner].into());
                attempt()
            }
            saved => saved,
        }
        .map_err(not_stored)
    }

    /// The response as it was sent.
    pub fn body(&self, owner: Owner, id: &str, charge: &Charge) -> Result<Vec<u8>, ApiError> {
        self.read(owner, id, Part::Body, Some(charge))?.ok_or_else(not_found)
    }

    pub fn remove(&self, owner: Owner, id: &str) -> Result<(), ApiError> {
        // An item's id leads to its response's file too.
        let (folder, key) = self.find(owner, id).filter(|_| id.starts_with("resp_")).ok_or_else(not_found)?;
        match fs::metadata(folder.file(key)).and_then(|file| folder.remove(key).map(|()| file.len())) {
            Ok(bytes) => self.give_room(owner, bytes.max(LEAST_BYTES)),
            Err(error) if is_missing(&error) => return Err(not_found()),
            Err(error) => return Err(failed(format_args!("the response cannot be deleted: {error}"))),
        }
        self.sweep_soon(owner);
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
            let not_there = || gone("previous_response_id", id).with_code("previous_response_not_found");
            for part in [Part::Input, Part::Output] {
                items.extend(taken.items(&self.read(owner, id, part, None)?.ok_or_else(not_there)?)?);
            }
        }
        let given = match input {
            Value::Array(given) => given,
            Value::String(text) => vec![json!({"role": "user", "content": text})],
            _ => return Err(ApiError::bad_field("input", "give a text, or a list of items")),
        };
        for item in given {
            let Some(id) = reference(&item).or_else(|| bare_thoughts(&item)) else {
                items.push(item);
                continue;
            };
            let output = match outputs.entry(number_of(id)) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let text = self.read(owner, id, Part::Output, None)?;
                    entry.insert(text.map(|text| taken.items(&text)).transpose()?.unwrap_or_default())
                }
            };
            // A conversation can do without thoughts that were never stored.
            let found = output.iter().find(|item| item["id"] == id).or(bare_thoughts(&item).and(Some(&item)));
            let found = found.ok_or_else(|| gone("input", id))?;
            taken.add(found.to_string().len())?;
            items.push(found.clone());
        }
        Ok(items)
    }

    fn find(&self, owner: Owner, id: &str) -> Option<(&Folder, Key)> {
        Some((self.folder.as_ref()?, Key { owner, id: number_of(id)? }))
    }

    fn create(&self, folder: &Folder, key: Key, parts: [&str; 3]) -> io::Result<()> {
        let mut taken = 0;
        let saved = folder.create(key, parts, |file_bytes, new_chunks| {
            let bytes = LEAST_BYTES.max(file_bytes as u64) + room_for_chunks(new_chunks);
            self.take_room(key.owner, bytes).map(|()| taken = bytes)
        });
        if let Some(error) =
            saved.as_ref().err().filter(|it| taken > 0 || it.kind() != ErrorKind::QuotaExceeded)
        {
            tracing::warn!(folder = %folder.path.display(), %error, "cannot store a response");
            self.give_room(key.owner, taken);
            // Some of its chunks may have been written.
            self.sweep_soon(key.owner);
        }
        saved
    }

    fn read(
        &self,
        owner: Owner,
        id: &str,
        part: Part,
        charge: Option<&Charge>,
    ) -> Result<Option<Vec<u8>>, ApiError> {
        let Some((folder, key)) = self.find(owner, id) else { return Ok(None) };
        let unreadable = |error: io::Error| {
            folder.warn_of(key, &error);
            unreadable(error)
        };
        let Some(mut record) = folder.open(key).map_err(unreadable)? else { return Ok(None) };
        if let Some(charge) = charge {
            charge.add(record.most_bytes(part).map_err(unreadable)?)?;
        }
        match record.text(part, &folder.chunks(owner)) {
            // It was deleted while it was read.
            Err(_) if folder.lacks(key) => Ok(None),
            text => text.map(Some).map_err(unreadable),
        }
    }

    fn take_room(&self, owner: Owner, bytes: u64) -> io::Result<()> {
        let take = || self.with_quota(|quota| quota.take(owner, bytes));
        let after_recount = |_| {
            self.usage().take_if(|usage| usage.counted.elapsed() >= RECOUNT_AFTER);
            take()
        };
        take().or_else(after_recount).map_err(|why| io::Error::new(ErrorKind::QuotaExceeded, why))
    }

    fn give_room(&self, owner: Owner, bytes: u64) {
        if let Some(usage) = &mut *self.usage() {
            usage.quota.give_back(owner, bytes);
        }
    }

    fn with_quota<T>(&self, work: impl FnOnce(&mut Quota) -> T) -> T {
        work(
            &mut self
                .usage()
                .get_or_insert_with(|| Usage { quota: self.count(), counted: Instant::now() })
                .quota,
        )
    }

    fn count(&self) -> Quota {
        let mut quota = Quota::new(self.most_bytes, self.has_keys);
        let Some(folder) = &self.folder else { return quota };
        let listing = folder.list().unwrap_or_default();
        for key in listing.responses {
            quota
                .add(key.owner, fs::metadata(folder.file(key)).map_or(0, |file| file.len().max(LEAST_BYTES)));
        }
        for owner in listing.owners_of_chunks {
            quota.add(owner, room_for_chunks(folder.chunks(owner).names().len()));
        }
        quota
    }

    fn usage(&self) -> MutexGuard<'_, Option<Usage>> {
        self.usage.lock().expect("nothing panics with the lock")
    }

    fn unswept(&self) -> MutexGuard<'_, HashSet<Owner>> {
        self.unswept.lock().expect("nothing panics with the lock")
    }
}

fn room_for_chunks(count: usize) -> u64 {
    (count * CHUNK_BYTES) as u64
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

    fn items(&mut self, text: &[u8]) -> Result<Vec<Value>, ApiError> {
        self.add(text.len())?;
        serde_json::from_slice(text).map_err(unreadable)
    }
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

/// The id of thoughts that have come back without their text, as LangChain and LiteLLM send them after a stream.
fn bare_thoughts(item: &Value) -> Option<&str> {
    let has_text = |key| item[key].as_array().into_iter().flatten().any(|part| part["text"] != "");
    item["id"]
        .as_str()
        .filter(|_| item["type"] == "reasoning" && !has_text("content") && !has_text("summary"))
}

/// A response is `resp_NUMBER`, and its items are like `msg_NUMBER_0`.
fn number_of(id: &str) -> Option<u64> {
    u64::from_str_radix(id.split('_').nth(1)?, 16).ok()
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::time::SystemTime;

    use relay_disk::Readers;

    use super::tidy::{KEPT_FOR, TIDY_EVERY};
    use super::*;
    use crate::budget::Budget;
    use crate::response_ages::Ages;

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
            store.tidy(relay_clock::date() + time, |_| time);
            let names = fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().file_name());
            names.filter(|name| name != "lock").count()
        };
        assert_eq!(
            [Duration::ZERO, KEPT_FOR - TIDY_EVERY, KEPT_FOR + TIDY_EVERY].map(files_after),
            [4, 3, 1]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_date_that_is_wrong_at_the_start_or_leaps_removes_no_response_early() {
        let folder = tempfile::tempdir().unwrap();
        let store = store(folder.path(), true);
        store.insert(ADA, 1, "[]", &body(1)).unwrap();
        let (start, started) = (relay_clock::date(), tokio::time::Instant::now());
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
        let (store, right) = (store(folder.path(), true), relay_clock::date() + 10 * KEPT_FOR);
        store.insert(ADA, 1, "[]", &body(1)).unwrap();
        let (wrong, started) = (relay_clock::date(), tokio::time::Instant::now());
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
        let (store, right) = (store(folder.path(), true), relay_clock::date() + 10 * KEPT_FOR);
        store.insert(ADA, 1, "[]", &body(1)).unwrap();
        let (wrong, started) = (relay_clock::date(), tokio::time::Instant::now());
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
        let (store, start) = (store(folder.path(), true), relay_clock::date());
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
        let (store, start) = (store(folder.path(), true), relay_clock::date());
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
        fs::write(folder.path().join(Key { owner: ADA, id: 1 }.file_name()), "[]\n[{").unwrap();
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
