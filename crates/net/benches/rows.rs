//! What coding saves of a checkpoint's true rows, and how long it takes: `cargo bench -p relay-net --bench rows -- MODEL TEXT_FILE`.

#[path = "../src/wire/coding.rs"]
mod coding;

use std::{fs, sync::Arc, time::Instant};

use relay_model::{Model, Reference, ShortFloat};

const POSITIONS: usize = 128;
const REPEATS: usize = 20;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|argument| argument != "--bench"));
    let [model, text] = &arguments[..] else { return println!("give MODEL TEXT_FILE") };
    let model = Arc::new(Model::open(&model.parse().unwrap()).unwrap());
    let tokens = &model.encode(&fs::read_to_string(text).unwrap())[..POSITIONS];
    let (reference, blocks) = (Reference::new(model.clone()).unwrap(), model.info().blocks);
    println!(
        "| boundary | rows a frame | its bytes | saved, % | µs to code | to restore | even at, Mbit/s |"
    );
    for boundary in [1, blocks / 4, blocks / 2, blocks - 1] {
        let bytes = ShortFloat::pack(&reference.activations(tokens, boundary));
        for rows in [1, 8, 64] {
            let frames = Vec::from_iter(bytes.chunks(rows * bytes.len() / POSITIONS));
            let (coded, code_us) = timed(&frames, |it| coding::code(it, Vec::new()).unwrap());
            let (restored, restore_us) = timed(&coded, |it| coding::restore(it).unwrap());
            assert_eq!(restored, frames);
            let length = frames[0].len() as f64;
            let saved = length - coded.concat().len() as f64 / frames.len() as f64;
            let (percent, mbit) = (100.0 * saved / length, 8.0 * saved / (code_us + restore_us));
            println!(
                "| {boundary} | {rows} | {length} | {percent:.1} | {code_us:.1} | {restore_us:.1} | {mbit:.0} |"
            );
        }
    }
}

/// What `work` makes of each frame, and the µs that it takes for one, in the median round.
fn timed<T>(frames: &[T], work: impl Fn(&T) -> Vec<u8>) -> (Vec<Vec<u8>>, f64) {
    let round = |_| {
        let start = Instant::now();
        (Vec::from_iter(frames.iter().map(&work)), start.elapsed().as_secs_f64() * 1e6 / frames.len() as f64)
    };
    let mut rounds = Vec::from_iter((0..REPEATS).map(round));
    rounds.sort_by(|a, b| a.1.total_cmp(&b.1));
    rounds.swap_remove(REPEATS / 2)
}
