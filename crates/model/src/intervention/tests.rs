use serde_json::{Value, json};

use super::*;
use crate::{Lane, Model, Precision, Reference};

fn narrow() -> ModelInfo {
    let model = Model::open(&"seeded:4".parse().unwrap()).unwrap();
    ModelInfo { width: 2, precision: Precision::Half, ..model.info().clone() }
}

fn read(items: Value) -> Result<Interventions, InputError> {
    Interventions::read(serde_json::from_value(items).unwrap(), &narrow(), 20_000)
}

#[test]
fn changes_apply_in_order_at_their_block_and_positions_and_are_rounded_once() {
    let changes = read(json!([
        {"block": 1, "replace": [[5, 6], [1024, 8]], "positions": [13, 11]},
        {"block": 1, "add": [0.75, 0], "from": 11},
        {"block": 1, "add": [0.75, 0], "positions": [11, 3]},
        {"block": 2, "replace": [9, 9]},
    ]));
    let mut rows = [1.0; 8];
    changes.unwrap().apply(&narrow(), 1, 10, &mut rows);
    assert_eq!(rows, [1.0, 1.0, 1026.0, 8.0, 1.75, 1.0, 5.75, 6.0]);
}

#[test]
fn no_sum_can_pass_a_challenge_to_the_next_block() {
    let mut rows = [1.0, 1.0, 0.0, 1.0];
    read(json!([{"block": 0, "add": [1.25, -3.5]}])).unwrap().apply(&narrow(), 0, 0, &mut rows);
    assert_eq!(rows.map(f32::is_nan), [true, true, false, false]);
}

#[test]
fn what_cannot_be_obeyed_is_refused_with_its_reason() {
    let item = json!({"block": 0, "add": [1, 2]});
    for (items, reason) in [
        (json!([{"block": 4, "add": [1, 2]}]), "no block 4"),
        (json!([{"block": 0, "add": [1]}]), "has 1 numbers; give 2"),
        (json!([{"block": 0, "add": [1, 1e39]}]), "not finite"),
        (json!([{"block": 0}]), "either"),
        (json!([{"block": 0, "add": [1, 2], "positions": [3, 1, 3]}]), "twice"),
        (json!([{"block": 0, "add": [1, 2], "positions": []}]), "empty"),
        (json!([{"block": 0, "add": [1, 2], "positions": [1], "from": 1}]), "not both"),
        (json!([{"block": 0, "add": [1, 2], "from": 20_000}]), "never reached"),
        (json!([{"block": 0, "add": [[1, 2]], "positions": [1, 2]}]), "as many"),
        (json!([{"block": 0, "add": [1, 2], "positions": Vec::from_iter(0..17_000)}]), "too many positions"),
        (json!([{"block": 0, "replace": [2.5, -2.25]}]), "scale the vector"),
        (json!(vec![item; 1025]), "at most 1024"),
    ] {
        let error = read(items).unwrap_err().to_string();
        assert!(error.contains(reason), "{error}");
    }
}

#[test]
fn the_reference_applies_them_between_blocks_whether_or_not_those_are_resident() {
    let model = Arc::new(Model::open(&"seeded:4".parse().unwrap()).unwrap());
    let width = model.info().width;
    let add = |block| Intervention {
        block,
        positions: Positions::From(1),
        replaces: false,
        vector: vec![0.5; width],
    };
    let mut rows = vec![0.0; 3 * width];
    rows.chunks_mut(width).for_each(|row| model.embed(7, row));
    for index in 0..4 {
        let block = model.load_block(index).unwrap();
        block.forward(&mut [Lane { cache: &mut block.new_cache(), rows: &mut rows }]);
        rows[width..].iter_mut().filter(|_| index % 2 == 1).for_each(|value| *value += 0.5);
    }
    for memory in [0, u64::MAX] {
        let reference = Reference::within(model.clone(), memory, 0).unwrap();
        assert_eq!(reference.with(vec![add(3), add(1)].into()).activations(&[7; 3], 4), rows);
    }
}
