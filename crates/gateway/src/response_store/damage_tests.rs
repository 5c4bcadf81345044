//! Where both copies of a file are lost, the response is never served, and costs no sound text.

use super::*;
use crate::budget::Budget;

const KEY: Key = Key { owner: Owner(7), id: 1 };

/// A store with one response that has chunks, and the only copy of that response's file.
fn stored(folder: &tempfile::TempDir) -> (ResponseStore, PathBuf) {
    let store = ResponseStore::new(Some(folder.path().into()), true);
    let question = String::from_iter((0..2500).map(|number| format!("{number} ")));
    let body = json!({"output": [{"content": "The limit is 500"}]});
    store
        .insert(KEY.owner, KEY.id, &json!([{"role": "user", "content": question}]).to_string(), &body)
        .unwrap();
    let chunks = Folder::new(folder.path().into()).chunks(KEY.owner);
    fs::remove_file(chunks.0.join(copies::name(&KEY.file_name()))).unwrap();
    (store, folder.path().join(KEY.file_name()))
}

fn conversation(store: &ResponseStore) -> Result<Vec<Value>, &'static str> {
    store.expand(KEY.owner, Some("resp_1"), "More".into()).map_err(|error| error.code)
}

/// Flips one bit in each byte. In the first byte, it is the one that makes `[` of `{`.
fn damages(sound: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..sound.len()).map(|at| {
        let mut bytes = sound.to_vec();
        bytes[at] ^= 1 << ((at + 5) % 8);
        bytes
    })
}

#[test]
fn a_flipped_bit_anywhere_is_an_error_until_the_file_is_restored() {
    let folder = tempfile::tempdir().unwrap();
    let (store, file) = stored(&folder);
    let (sound, before) = (fs::read(&file).unwrap(), conversation(&store).unwrap());
    for bytes in damages(&sound) {
        fs::write(&file, bytes).unwrap();
        assert!(!store.mend_all());
        assert_eq!(conversation(&store), Err("storage_failed"));
        assert!(store.body(KEY.owner, "resp_1", &Budget::default().open()).is_err());
    }
    fs::write(&file, sound).unwrap();
    assert_eq!(conversation(&store), Ok(before));
}

#[test]
fn one_response_s_file_does_not_pass_for_another_s() {
    let folder = tempfile::tempdir().unwrap();
    let (store, file) = stored(&folder);
    store.insert(Owner(8), 1, "[]", &json!({"output": []})).unwrap();
    fs::copy(folder.path().join(Key { owner: Owner(8), id: 1 }.file_name()), file).unwrap();
    assert_eq!(conversation(&store), Err("storage_failed"));
}

#[test]
fn a_damaged_file_that_never_had_a_checksum_costs_no_chunk_either() {
    let folder = tempfile::tempdir().unwrap();
    let (store, file) = stored(&folder);
    let (sealed, before) = (fs::read_to_string(&file).unwrap(), conversation(&store).unwrap());
    let unsealed = format!("{{{}", sealed.split_once(',').unwrap().1);
    for bytes in damages(unsealed.as_bytes()) {
        fs::write(&file, bytes).unwrap();
        store.sweep([KEY.owner].into());
    }
    fs::write(&file, unsealed.replacen("is 500", "is 700", 1)).unwrap();
    assert!(!store.mend_all() && conversation(&store) == Err("storage_failed"));

    fs::write(&file, unsealed).unwrap();
    assert_eq!(conversation(&store), Ok(before));
    assert!(store.mend_all());
    assert_eq!(fs::read_to_string(&file).unwrap(), sealed);
}
