//! Replays what the fuzzer has found worth keeping, and every input that once showed a bug.

use std::fs::File;
use std::io::Read;
use std::panic::catch_unwind;
use std::path::Path;

use flate2::read::GzDecoder;
use relay_fuzz::TARGETS;

#[test]
fn no_input_of_any_corpus_shows_a_bug() {
    let mut failed = Vec::new();
    for target in TARGETS {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("corpora/{}.tar.gz", target.name));
        let mut corpus = tar::Archive::new(GzDecoder::new(File::open(path).unwrap()));
        let mut count = 0;
        for entry in corpus.entries().unwrap() {
            let (mut entry, mut input) = (entry.unwrap(), Vec::new());
            entry.read_to_end(&mut input).unwrap();
            if catch_unwind(|| target.run(&input)).is_err() {
                failed.push(format!("{}/{}", target.name, entry.path().unwrap().display()));
            }
            count += 1;
        }
        assert!(count > 0, "the corpus of {} is empty", target.name);
    }
    assert_eq!(failed, [""; 0]);
}
