//! Whole spans of a checkpoint, as a peer passes them.

use super::{gpu, tiny};
use crate::{Backend, Plan, Rig};
use relay_model::device::{Device, Room};
use relay_model::{Blocks, Cache, Model, SpanLane, question};
use std::ops::Range;
use std::sync::Arc;

const WIDTH: usize = 256;

/// Tells one story to the blocks of a CPU and to those of a GPU, which leaves block 2 to the CPU. Both must give the same bits.
fn on_both(story: impl Fn(&Blocks) -> Vec<Vec<f32>>) -> Vec<Vec<f32>> {
    let (dir, gguf) = (tempfile::tempdir().unwrap(), tiny::Gguf::tiny(4));
    let spec = gguf.write(dir.path(), "model.gguf").to_str().unwrap().parse().unwrap();
    let [known, results] = [false, true].map(|has_gpu| {
        let model = Arc::new(Model::open(&spec).unwrap());
        if has_gpu {
            let rig = Rig::new(vec![Backend::start(gpu(), Plan::new(model.shape().unwrap())).unwrap()]);
            rig.spread(&[Room { whole: 2, split: 0 }], 1);
            model.use_device(Box::new(rig));
            assert_eq!([0, 1, 2, 3].map(|block| model.device_of(block).is_some()), [true, true, false, true]);
        }
        let mut blocks = Blocks::new(model);
        blocks.hold(0..4).unwrap();
        story(&blocks)
    });
    let bits = |rows: &Vec<f32>| Vec::from_iter(rows.iter().map(|value| value.to_bits()));
    assert!(results.iter().map(bits).eq(known.iter().map(bits)), "the bits differ");
    results
}

fn rows(count: usize) -> Vec<f32> {
    question(count * WIDTH).collect()
}

fn lane<'a>(blocks: Range<u16>, caches: &'a mut [Cache], rows: &'a mut Vec<f32>) -> SpanLane<'a> {
    SpanLane { caches: &mut caches[blocks.start.into()..blocks.end.into()], blocks, rows }
}

#[test]
fn each_lane_passes_its_own_blocks_in_any_number_of_calls() {
    on_both(|blocks| {
        let [mut a, mut b, mut c] = [3, 1, 2].map(|count| (blocks.new_caches(0..4), rows(count)));
        let mut lanes =
            [lane(0..1, &mut a.0, &mut a.1), lane(0..4, &mut b.0, &mut b.1), lane(1..2, &mut c.0, &mut c.1)];
        blocks.forward(&mut lanes).unwrap();
        blocks.forward(&mut [lane(1..4, &mut a.0, &mut a.1), lane(0..4, &mut b.0, &mut b.1)]).unwrap();
        vec![a.1, b.1, c.1]
    });
}

#[test]
fn a_nan_spoils_all_later_rows_until_it_is_cut_off() {
    let results = on_both(|blocks| {
        let mut caches = blocks.new_caches(0..4);
        let [mut first, mut split, mut whole, mut again] = [66, 1, 1, 1].map(rows);
        first[64 * WIDTH] = f32::NAN;
        // The call that meets the NaN ends at another block than the later ones do.
        [0..1, 1..2]
            .into_iter()
            .for_each(|span| blocks.forward(&mut [lane(span, &mut caches, &mut first)]).unwrap());
        blocks.forward(&mut [lane(0..2, &mut caches, &mut whole)]).unwrap();
        [0..1, 1..2]
            .into_iter()
            .for_each(|span| blocks.forward(&mut [lane(span, &mut caches, &mut split)]).unwrap());
        caches.iter_mut().for_each(|cache| cache.truncate(64));
        blocks.forward(&mut [lane(0..2, &mut caches, &mut again)]).unwrap();
        vec![first, whole, split, again]
    });
    let spoilt_rows = results.iter().map(|rows| rows.iter().filter(|value| value.is_nan()).count() / WIDTH);
    assert!(spoilt_rows.eq([2, 1, 1, 0]));
}
