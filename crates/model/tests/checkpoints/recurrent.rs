//! A recurrent block keeps few of its states, and no bit shows it.

use crate::common::{embed, open, step};
use relay_model::{
    Block, Cache, Kernels, Model, PAGE_POSITIONS, ROLLBACK_POSITIONS, Recurrence, Reference, Sampling,
};
use std::sync::Arc;

/// Past three kept states, and just past a fold.
const LENGTH: usize = 3340;

fn model() -> Model {
    open(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/families/qwen3.5/folder"), Kernels::best())
}

fn tokens() -> Vec<u32> {
    Vec::from_iter((0..LENGTH as u32).map(|at| (at * at + at / 7) % 48))
}

struct Session {
    block: Block,
    width: usize,
    inputs: Vec<f32>,
    outputs: Vec<f32>,
}

impl Session {
    /// With its cache at the end.
    fn new() -> (Session, Cache) {
        let model = model();
        let inputs = embed(&model, &tokens());
        let (block, mut outputs) = (model.load_block(0).unwrap(), inputs.clone());
        let mut cache = block.new_cache();
        step(&block, &mut cache, &mut outputs);
        (Session { block, width: model.info().width, inputs, outputs }, cache)
    }

    /// Checks that `cache` goes on rightly for up to so many positions.
    #[track_caller]
    fn go_on(&self, cache: &mut Cache, positions: usize) {
        let start = cache.positions() as usize;
        let floats = start * self.width..LENGTH.min(start + positions) * self.width;
        let mut rows = self.inputs[floats.clone()].to_vec();
        step(&self.block, cache, &mut rows);
        assert!(
            rows.iter().zip(&self.outputs[floats]).all(|(a, b)| a.to_bits() == b.to_bits()),
            "from {start}"
        );
    }
}

/// The digest is that of a build which kept the whole log.
#[test]
fn the_bits_are_those_of_one_unbroken_log() {
    let reference = Reference::new(Arc::new(model())).unwrap();
    assert_eq!(reference.run(&tokens(), &Sampling::new(7, 0.8), 4).digest.to_string(), "a33de466f6cda34b");
}

#[test]
fn the_most_drafts_are_taken_back_at_every_position() {
    let (session, _) = Session::new();
    let mut cache = session.block.new_cache();
    for position in 0..1100 {
        step(
            &session.block,
            &mut cache,
            &mut session.inputs[..ROLLBACK_POSITIONS as usize * session.width].to_vec(),
        );
        cache.truncate(position);
        session.go_on(&mut cache, 1);
    }
}

/// A peer counts a replica's drafts out before its cache has been cut.
#[test]
fn a_clone_goes_on_from_every_cut_and_leaves_its_original_alone() {
    let (session, _) = Session::new();
    let mut cache = session.block.new_cache();
    while (cache.positions() as usize) < LENGTH {
        session.go_on(&mut cache, 41);
        for reached in [cache.positions() - ROLLBACK_POSITIONS, cache.positions()] {
            let wanted = (0..reached).step_by(PAGE_POSITIONS as usize);
            let mut cuts = Vec::from_iter(wanted.map(|wanted| Recurrence::cut(wanted, reached)));
            cuts.dedup();
            for cut in cuts {
                let mut clone = cache.clone();
                clone.truncate(cut);
                session.go_on(&mut clone, 5);
            }
        }
    }
}

#[test]
fn a_cache_that_was_cut_keeps_states_again() {
    let (session, mut cache) = Session::new();
    for cuts in [&[3072][..], &[2048, 1024], &[3328, 2048], &[0], &[3072]] {
        cuts.iter().for_each(|&cut| cache.truncate(cut));
        session.go_on(&mut cache, LENGTH);
    }
}
