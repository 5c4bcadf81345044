//! Responses share chunks, and each stays whole whatever becomes of the others.

use std::collections::BTreeMap;
use std::path::Path;
use std::thread;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tempfile::{TempDir, tempdir};

use super::tidy::{KEPT_FOR, SCRUB_EVERY, SWEEP_AFTER, SWEPT_AT_ONCE_BYTES, TIDY_EVERY};
use super::*;
use crate::budget::Budget;

const ADA: Owner = Owner(7);
const BEN: Owner = Owner(8);

/// A response, and the items that it answers.
#[derive(Clone)]
struct Turn {
    id: u64,
    input: Vec<Value>,
    body: Value,
}

/// A text that is like no other, with characters of every length.
fn text(seed: u64, letters: usize) -> String {
    let mut random = StdRng::seed_from_u64(seed);
    (0..letters)
        .map(|_| ['a', 'b', 'c', ' ', '"', '\n', 'é', '語', '🐟'][random.random_range(0..9)])
        .collect()
}

impl Turn {
    fn after(before: &[Value], id: u64, letters: usize) -> Turn {
        let input = [before, &[json!({"role": "user", "content": text(id, letters)})]].concat();
        let output = json!([{"id": format!("msg_{id:x}_0"), "role": "assistant", "content": text(!id, 20)}]);
        Turn { id, input, body: json!({"id": id, "output": output}) }
    }

    fn items(&self) -> Vec<Value> {
        [&self.input[..], self.body["output"].as_array().unwrap()].concat()
    }

    fn name(&self) -> String {
        format!("resp_{:x}", self.id)
    }

    fn file(&self, folder: &TempDir) -> PathBuf {
        folder.path().join(Key { owner: ADA, id: self.id }.file_name())
    }

    fn insert(&self, store: &ResponseStore, owner: Owner) -> Result<(), &'static str> {
        store.insert(owner, self.id, &json!(self.input).to_string(), &self.body).map_err(|error| error.code)
    }

    fn stored(self, store: &ResponseStore) -> Turn {
        self.insert(store, ADA).unwrap();
        self
    }

    /// As earlier releases did.
    fn stored_whole(self, folder: &TempDir) -> Turn {
        fs::write(
            self.file(folder),
            format!("{}\n{}\n{}\n", self.body["output"], json!(self.input), self.body),
        )
        .unwrap();
        self
    }

    /// Whatever is read back must be right.
    fn check(&self, store: &ResponseStore) -> Result<(), &'static str> {
        let body = store.body(ADA, &self.name(), &Budget::default().open()).map_err(|error| error.code)?;
        let items = store.expand(ADA, Some(&self.name()), json!([])).map_err(|error| error.code)?;
        assert!(body == self.body.to_string().as_bytes() && items == self.items(), "{} has changed", self.id);
        Ok(())
    }
}

fn open(folder: &TempDir) -> ResponseStore {
    let ages_file = Some(folder.path().join("ages"));
    ResponseStore { ages_file, ..ResponseStore::new(Some(folder.path().into()), false) }
}

fn files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return Vec::from_iter(path.exists().then(|| path.into())) };
    entries.flat_map(|entry| files(&entry.unwrap().path())).collect()
}

fn bytes(folder: &TempDir) -> u64 {
    files(folder.path()).iter().map(|file| file.metadata().unwrap().len()).sum()
}

fn chunks(folder: &TempDir) -> Vec<PathBuf> {
    files(&Folder::new(folder.path().into()).chunks(ADA).0)
}

/// A conversation in which each turn goes on from one of the three before it.
fn branches(turns: u64, letters: usize, keep: impl Fn(Turn) -> Turn) -> Vec<Turn> {
    let (mut all, mut random) = (Vec::<Turn>::new(), StdRng::seed_from_u64(turns));
    for id in 0..turns {
        let before = all.iter().rev().nth(random.random_range(0..3)).map(Turn::items).unwrap_or_default();
        all.push(keep(Turn::after(&before, id, letters)));
    }
    all
}

/// What `turns` take in a store that never had others.
fn bytes_alone(turns: &[Turn]) -> u64 {
    let folder = tempdir().unwrap();
    turns.iter().for_each(|turn| turn.insert(&open(&folder), ADA).unwrap());
    bytes(&folder)
}

#[test]
fn a_late_turn_takes_no_more_disk_than_an_early_one_however_the_conversation_is_carried_on() {
    type Change = fn(&mut Turn);
    let ways: [(&str, Change); _] = [
        ("as it was", |_| {}),
        ("under a new first message", |turn| {
            turn.input[0]["content"] = text(turn.id, turn.id as usize % 50).into()
        }),
        ("without its oldest item", |turn| drop(turn.input.remove(0))),
        ("as one text", |turn| {
            let all = String::from_iter(turn.input.iter().map(|item| item["content"].as_str().unwrap()));
            turn.input = vec![json!({"role": "user", "content": all})];
        }),
        ("in the instructions", |turn| turn.body["instructions"] = json!(turn.input).to_string().into()),
    ];
    for (way, change) in ways {
        let (folder, mut before) = (tempdir().unwrap(), Vec::new());
        let store = open(&folder);
        let [early, all] = [0..60, 60..120].map(|ids| {
            for id in ids {
                let mut turn = Turn::after(&before, id, 1000);
                change(&mut turn);
                let turn = turn.stored(&store);
                turn.check(&store).unwrap();
                before = turn.items();
            }
            bytes(&folder)
        });
        assert!(all - early < early * 5 / 4, "{way}: {early} bytes, and then {all}");
    }
}

#[test]
fn the_longest_texts_come_back_whether_or_not_they_repeat_themselves() {
    let folder = tempdir().unwrap();
    for (id, content) in [text(0, 900_000), "x".repeat(2_000_000), "語".repeat(600_000)].iter().enumerate() {
        let turn = Turn::after(&[json!({"role": "user", "content": content})], id as u64, 1);
        let turn = turn.stored(&open(&folder));
        assert!(open(&folder).mend_all() && turn.file(&folder).metadata().unwrap().len() < 16_000);
        turn.check(&open(&folder)).unwrap();
    }
}

#[test]
fn whichever_responses_are_deleted_or_expire_the_others_stay_whole_and_nothing_else_stays() {
    let folder = tempdir().unwrap();
    let store = open(&folder);
    let mut turns = branches(24, 6000, |turn| turn.stored(&store));
    turns.shuffle(&mut StdRng::seed_from_u64(1));
    while let Some(gone) = turns.pop() {
        let age = |name: &str| KEPT_FOR * u32::from(gone.file(&folder).ends_with(name));
        match gone.id % 2 {
            0 => store.remove(ADA, &gone.name()).unwrap(),
            _ => store.tidy(relay_clock::date() + 10 * KEPT_FOR, age),
        }
        assert_eq!(gone.check(&store), Err("not_found"));
        turns.iter().for_each(|turn| turn.check(&store).unwrap());
        if turns.len().is_multiple_of(5) {
            assert_eq!(bytes(&folder), bytes_alone(&turns));
        }
    }
}

#[test]
fn a_response_is_whole_though_the_one_before_it_is_deleted_by_another_gateway_while_it_is_stored() {
    let folder = tempdir().unwrap();
    let (one, another) = (open(&folder), open(&folder));
    for round in 0..40 {
        let first = Turn::after(&[], 2 * round, 5000).stored(&one);
        let second = Turn::after(&first.items(), 2 * round + 1, 10_000);
        thread::scope(|scope| {
            scope.spawn(|| second.insert(&one, ADA).unwrap());
            another.remove(ADA, &first.name()).unwrap();
        });
        second.check(&another).unwrap();
        one.remove(ADA, &second.name()).unwrap();
        assert_eq!(bytes(&folder), 0);
    }
}

#[test]
fn the_next_gateway_removes_the_chunks_of_a_response_that_a_crash_kept_from_being_stored() {
    let folder = tempdir().unwrap();
    let mut turns = branches(5, 6000, |turn| turn.stored(&open(&folder)));
    fs::remove_file(turns.pop().unwrap().file(&folder)).unwrap();
    std::mem::forget(
        relay_disk::Draft::of(&chunks(&folder)[0], b"half", relay_disk::Readers::Owner).unwrap(),
    );
    open(&folder).mend_all();
    assert_eq!(bytes(&folder), bytes_alone(&turns));
}

/// Every file that has anything in it.
fn contents(folder: &TempDir) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = files(folder.path()).into_iter().filter(|file| !file.ends_with("ages"));
    files.map(|file| (file.clone(), fs::read(file).unwrap())).filter(|(_, bytes)| !bytes.is_empty()).collect()
}

#[test]
fn whichever_file_is_damaged_and_however_no_response_is_lost_and_no_deleted_text_stays() {
    let folder = tempdir().unwrap();
    let store = open(&folder);
    let first = Turn::after(&[], 0, 60_000);
    let turns = [Turn::after(&first.items(), 1, 3000), Turn::after(&[], 2, 1), first];
    let turns = turns.map(|turn| turn.stored(&store));
    let sound = contents(&folder);
    let is_list =
        |file: &PathBuf| file.extension().is_none() && String::from_utf8(sound[file].clone()).is_err();
    assert!(sound.keys().any(is_list));
    for (number, (file, bytes)) in sound.iter().enumerate() {
        let flipped = |at: usize, bit: u8| [&bytes[..at], &[bytes[at] ^ bit], &bytes[at + 1..]].concat();
        let damages = [flipped(0, 32), flipped(bytes.len() / 2, 1), vec![0; bytes.len()], Vec::new()];
        for damaged in &damages {
            fs::write(file, damaged).unwrap();
            turns.iter().for_each(|turn| turn.check(&store).unwrap());
        }
        fs::write(file, &damages[number % damages.len()]).unwrap();
        // Without its first file, a response counts as deleted.
        if number % 5 == 0 && file.parent() != Some(folder.path()) {
            fs::remove_file(file).unwrap();
        }
        let before = contents(&folder);
        store.remove(ADA, &Turn::after(&[], 99, 3000).stored(&store).name()).unwrap();
        assert!(contents(&folder) == before, "{file:?} has kept deleted text, or cost some");
        turns.iter().for_each(|turn| turn.check(&store).unwrap());
        assert!(store.mend_all() && contents(&folder) == sound, "{file:?} is not mended");
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_gateway_mends_what_nobody_reads() {
    let folder = tempdir().unwrap();
    let store = open(&folder);
    Turn::after(&[], 0, 6000).stored(&store);
    let sound = contents(&folder);
    tokio::spawn(store.keep_tidy(relay_clock::date));
    for are_second in [false, true] {
        tokio::time::sleep(TIDY_EVERY).await;
        let half = sound.keys().filter(|file| copies::original(file).is_some() == are_second);
        half.for_each(|file| fs::write(file, "rot").unwrap());
        tokio::time::sleep(SCRUB_EVERY).await;
        assert!(contents(&folder) == sound);
    }
}

#[test]
fn a_chunk_that_has_lost_both_copies_is_an_error_and_is_mended_when_its_text_comes_again() {
    let folder = tempdir().unwrap();
    let store = open(&folder);
    let turn = Turn::after(&[], 0, 60_000).stored(&store);
    for (id, chunk) in (1..).zip(chunks(&folder).into_iter().filter(|file| file.extension().is_none())) {
        let mut bytes = fs::read(&chunk).unwrap();
        bytes[20] ^= 2;
        fs::write(chunk.with_extension("copy"), &bytes).unwrap();
        fs::write(chunk, bytes).unwrap();
        assert_eq!(turn.check(&store), Err("storage_failed"));
        Turn { id, ..turn.clone() }.stored(&store).check(&store).unwrap();
    }
    turn.check(&store).unwrap();
}

#[test]
fn a_response_that_cannot_be_read_loses_no_chunk_and_can_be_deleted() {
    let folder = tempdir().unwrap();
    let store = open(&folder);
    let turn = Turn::after(&[], 0, 6000).stored(&store);
    let whole = fs::read(turn.file(&folder)).unwrap();
    let second_copy = chunks(&folder).into_iter().find(|file| fs::read(file).unwrap() == whole);
    fs::write(second_copy.unwrap(), &whole[..100]).unwrap();
    fs::write(turn.file(&folder), &whole[..100]).unwrap();
    assert!(!store.mend_all() && turn.check(&store) == Err("storage_failed"));
    fs::write(turn.file(&folder), whole).unwrap();
    turn.check(&store).unwrap();

    fs::write(turn.file(&folder), "").unwrap();
    store.remove(ADA, &turn.name()).unwrap();
    assert_eq!(bytes(&folder), 0);
}

#[test]
fn a_made_up_key_that_fills_its_room_shuts_no_other_out() {
    let folder = tempdir().unwrap();
    let open = || ResponseStore { most_bytes: 1 << 20, ..open(&folder) };
    let fill = |store: ResponseStore, owner, from| {
        (from..).take_while(|&id| Turn::after(&[], id, 10_000).insert(&store, owner).is_ok()).count()
    };
    let stored = fill(open(), ADA, 0);
    assert!((20..30).contains(&stored) && bytes(&folder) < 2 * (1 << 20), "{stored}");
    assert_eq!(fill(open(), ADA, stored as u64), 0, "a restart gives no room");
    assert!(fill(open(), BEN, 0) >= 10);
}

#[tokio::test(start_paused = true)]
async fn a_large_owner_s_chunks_go_within_seconds_or_as_soon_as_their_room_is_wanted() {
    let folder = tempdir().unwrap();
    let store = ResponseStore { most_bytes: 2 * SWEPT_AT_ONCE_BYTES, ..open(&folder) };
    tokio::spawn(store.clone().keep_tidy(relay_clock::date));
    tokio::time::sleep(10 * TIDY_EVERY).await;
    store.with_quota(|quota| quota.add(ADA, store.most_bytes - 200_000));
    let [first, second] = [1, 2].map(|id| Turn::after(&[], id, 40_000));
    assert_eq!([&first, &second].map(|turn| turn.insert(&store, ADA)), [Ok(()), Err("not_stored")]);
    store.remove(ADA, &first.name()).unwrap();
    second.insert(&store, ADA).unwrap();

    store.remove(ADA, &second.name()).unwrap();
    assert!(!chunks(&folder).is_empty());
    tokio::time::sleep(2 * SWEEP_AFTER).await;
    assert!(chunks(&folder).is_empty());
}

#[test]
fn a_migration_that_cannot_write_loses_nothing_and_a_later_one_keeps_the_dates() {
    let folder = tempdir().unwrap();
    let (store, turns) = (open(&folder), branches(20, 6000, |turn| turn.stored_whole(&folder)));
    let dates = || {
        Vec::from_iter(
            turns.iter().map(|it| relay_clock::file_date(&it.file(&folder).metadata().unwrap()).unwrap()),
        )
    };
    let (before, in_the_way) = (dates(), Folder::new(folder.path().into()).chunks(ADA).0);
    fs::write(&in_the_way, "").unwrap();
    assert!(!store.mend_all());
    turns.iter().for_each(|turn| turn.check(&store).unwrap());

    fs::remove_file(in_the_way).unwrap();
    assert!(store.mend_all());
    turns.iter().for_each(|turn| turn.check(&store).unwrap());
    assert_eq!((bytes(&folder), dates()), (bytes_alone(&turns), before));
}

#[test]
fn a_migration_brings_no_deleted_response_back() {
    delete_during_upkeep(Turn::stored_whole);
}

#[test]
fn nor_does_the_mending_of_its_files() {
    delete_during_upkeep(|turn, folder| {
        let turn = turn.stored(&open(folder));
        let first_copies = contents(folder).into_keys().filter(|file| copies::original(file).is_none());
        first_copies.for_each(|file| fs::write(file, "rot").unwrap());
        turn
    });
}

fn delete_during_upkeep(store: fn(Turn, &TempDir) -> Turn) {
    let folder = tempdir().unwrap();
    for round in 0..100 {
        let turn = store(Turn::after(&[], round, [1, 3000][round as usize % 2]), &folder);
        thread::scope(|scope| {
            scope.spawn(|| assert!(open(&folder).mend_all()));
            thread::sleep(Duration::from_micros(40 * round));
            open(&folder).remove(ADA, &turn.name()).unwrap();
        });
        assert_eq!(bytes(&folder), 0);
    }
}
