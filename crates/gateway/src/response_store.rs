//! Finished responses, kept in memory so that later requests can refer to them. Each API key has its own.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use serde_json::{Value, json};

use crate::error::ApiError;
use crate::lanes::MOST_BODY_BYTES;

/// For all keys together. Beyond it, the key that has the most loses the response that it used longest ago.
const MOST_BYTES: usize = 128 << 20;
/// What each response counts for at least. That bounds their number, and so the search for the one to drop.
const LEAST_BYTES: usize = 8 << 10;

#[derive(Default)]
pub struct ResponseStore(Mutex<Shelves>);

#[derive(Default)]
struct Shelves {
    /// By cache scope. None is empty.
    by_key: HashMap<u64, Shelf>,
    bytes: usize,
    /// Counts uses.
    clock: u64,
}

#[derive(Default)]
struct Shelf {
    /// By id, each with the time of its last use.
    responses: BTreeMap<u64, (u64, Arc<Stored>)>,
    bytes: usize,
}

/// All are JSON, which is far smaller as text. `input` is the whole conversation, so no response rests on another.
struct Stored {
    input: String,
    output: String,
    /// All of the response but its `output`.
    rest: String,
}

impl Stored {
    fn bytes(&self) -> usize {
        (self.input.len() + self.output.len() + self.rest.len()).max(LEAST_BYTES)
    }

    fn output(&self) -> Vec<Value> {
        serde_json::from_str(&self.output).unwrap_or_default()
    }
}

impl ResponseStore {
    pub fn insert(&self, scope: u64, id: u64, input: String, mut body: Value) {
        let output = body["output"].take().to_string();
        let stored = Arc::new(Stored { input, output, rest: body.to_string() });
        let mut shelves = self.lock();
        shelves.bytes += stored.bytes();
        shelves.clock += 1;
        let (now, shelf) = (shelves.clock, shelves.by_key.entry(scope).or_default());
        shelf.bytes += stored.bytes();
        shelf.responses.insert(id, (now, stored));
        while shelves.bytes > MOST_BYTES {
            let (&scope, shelf) = shelves.by_key.iter().max_by_key(|it| it.1.bytes).expect("it holds bytes");
            let (&id, _) = shelf.responses.iter().min_by_key(|it| it.1.0).expect("no shelf is empty");
            shelves.remove(scope, id);
        }
    }

    pub fn body(&self, scope: u64, id: &str) -> Option<Value> {
        let stored = self.find(scope, number_of(id)?)?;
        let mut body: Value = serde_json::from_str(&stored.rest).ok()?;
        body["output"] = stored.output().into();
        Some(body)
    }

    pub fn remove(&self, scope: u64, id: &str) -> Option<()> {
        self.lock().remove(scope, number_of(id)?)
    }

    /// The items of a conversation: those up to the end of `previous`, and then `input`, with its references looked up.
    /// What is taken from the store may be no more than a request could have brought.
    pub fn expand(&self, scope: u64, previous: Option<&str>, input: Value) -> Result<Vec<Value>, ApiError> {
        let gone = |field, id: &str| {
            ApiError::bad_field(
                field,
                format_args!("`{id:.64}` is not stored for this API key; send the whole conversation"),
            )
        };
        let (mut items, mut taken, mut outputs) = (Vec::new(), 0, HashMap::new());
        let mut take = |bytes: usize| {
            taken += bytes;
            let problem = format_args!("the stored items have over {MOST_BODY_BYTES} bytes together");
            let too_long = || ApiError::bad_field("input", problem).with_code("context_length_exceeded");
            if taken > MOST_BODY_BYTES { Err(too_long()) } else { Ok(()) }
        };
        if let Some(id) = previous {
            let stored = number_of(id).and_then(|number| self.find(scope, number));
            let stored = stored
                .ok_or_else(|| gone("previous_response_id", id).with_code("previous_response_not_found"))?;
            take(stored.input.len() + stored.output.len())?;
            items = serde_json::from_str(&stored.input).unwrap_or_default();
            items.extend(stored.output());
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
            let number = number_of(id).ok_or_else(|| gone("input", id))?;
            let output = match outputs.entry(number) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let stored = self.find(scope, number).ok_or_else(|| gone("input", id))?;
                    take(stored.output.len())?;
                    entry.insert(stored.output())
                }
            };
            let found = output.iter().find(|item| item["id"] == id).ok_or_else(|| gone("input", id))?;
            take(found.to_string().len())?;
            items.push(found.clone());
        }
        Ok(items)
    }

    fn find(&self, scope: u64, id: u64) -> Option<Arc<Stored>> {
        let mut shelves = self.lock();
        shelves.clock += 1;
        let now = shelves.clock;
        let (used, stored) = shelves.by_key.get_mut(&scope)?.responses.get_mut(&id)?;
        *used = now;
        Some(stored.clone())
    }

    fn lock(&self) -> MutexGuard<'_, Shelves> {
        self.0.lock().expect("nothing panics with the lock")
    }
}

impl Shelves {
    fn remove(&mut self, scope: u64, id: u64) -> Option<()> {
        let shelf = self.by_key.get_mut(&scope)?;
        let bytes = shelf.responses.remove(&id)?.1.bytes();
        (shelf.bytes, self.bytes) = (shelf.bytes - bytes, self.bytes - bytes);
        if shelf.responses.is_empty() {
            self.by_key.remove(&scope);
        }
        Some(())
    }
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

    fn body(text_bytes: usize) -> Value {
        json!({"output": [{"id": "msg_1_0", "content": "a".repeat(text_bytes)}]})
    }

    #[test]
    fn a_key_that_floods_the_store_loses_only_its_own_and_those_used_longest_ago() {
        let (store, large) = (ResponseStore::default(), body(1 << 20));
        store.insert(7, 1, "[]".into(), body(1));
        for id in 1..200 {
            store.insert(8, id, "[]".into(), large.clone());
            assert!(store.body(8, "resp_1").is_some() && store.lock().bytes <= MOST_BYTES);
        }
        assert!(store.body(7, "resp_1").is_some() && store.body(8, "resp_2").is_none());
    }

    #[test]
    fn references_cannot_make_a_small_request_larger_than_any_may_be() {
        let store = ResponseStore::default();
        store.insert(7, 1, "[]".into(), body(700_000));
        let expand = |copies| store.expand(7, None, vec![json!({"id": "msg_1_0"}); copies].into());
        assert_eq!(expand(1).unwrap().len(), 1);
        assert_eq!(expand(2).unwrap_err().code, "context_length_exceeded");
    }
}
