//! What a message is charged on a link.

use relay_model::ModelInfo;
use serde::Serialize;

use super::floats::activation_floats;

/// Charges each activation `position_bytes`, and everything else its encoded size.
///
/// It knows no kind of message. It finds activations by their shape in the encoding, so a kind that is added
/// tomorrow pays without anyone telling the lab.
#[derive(Clone, Copy, Debug)]
pub struct Tariff {
    position_bytes: u64,
    /// How many floats the toy model's longest row has. A shorter one pays its share.
    width: u64,
    vocabulary: u32,
}

impl Tariff {
    /// For a swarm that serves `model`, but pays as if an activation took `position_bytes`.
    pub fn new(model: &ModelInfo, position_bytes: u32) -> Tariff {
        Tariff {
            position_bytes: position_bytes.into(),
            width: model.longest_row() as u64,
            vocabulary: model.vocabulary,
        }
    }

    /// The bytes that `message` is charged.
    pub fn bytes(&self, message: &impl Serialize) -> u32 {
        let encoded: usize = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
            .expect("a message that is sent can be encoded");
        let floats = activation_floats(message, self.vocabulary);
        let rest = encoded as u64 - floats * size_of::<f32>() as u64;
        (rest + (floats * self.position_bytes).div_ceil(self.width)).try_into().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use relay_model::{Lane, Model, ModelSpec, ShortFloat};

    use super::*;

    const TARIFF: Tariff = Tariff { position_bytes: 1000, width: 4, vocabulary: 256 };
    const ACTIVATION: [f32; 4] = [1.5, 1.25, 1.0, 1.75];

    /// Nothing like it exists in the protocol.
    #[derive(Serialize)]
    enum Novel {
        Handover { by_boundary: BTreeMap<u8, Option<Vec<f32>>> },
        Hints(Vec<(u8, Vec<f32>)>),
        Report { speeds: Vec<Speed>, coordinates: [f32; 4] },
    }

    #[derive(Serialize)]
    struct Speed {
        step_ms: f32,
    }

    #[test]
    fn an_activation_costs_position_bytes_in_a_kind_of_message_that_the_lab_has_never_seen() {
        let by_boundary = BTreeMap::from([(3, Some(ACTIVATION.repeat(5))), (4, None)]);
        // The variant, the map's length, two keys, two options and the sequence's length take a byte each.
        assert_eq!(TARIFF.bytes(&Novel::Handover { by_boundary }), 5 * 1000 + 7);
    }

    #[test]
    fn an_activation_sent_in_halves_costs_no_less() {
        let halves = ACTIVATION.chunks(2).map(|half| (0, half.to_vec())).collect();
        assert_eq!(TARIFF.bytes(&Novel::Hints(halves)), 1000 + 6);
    }

    /// The wire packs activations into a byte string if 16 bits hold each float, and those would not be found.
    #[test]
    fn the_activations_of_the_labs_models_do_not_fit_in_16_bits() {
        for spec in [ModelSpec::Hashed(2), ModelSpec::Seeded(2)] {
            let model = Model::open(&spec).unwrap();
            let (block, mut rows) = (model.load_block(0).unwrap(), vec![0.0; model.info().width]);
            model.embed(7, &mut rows);
            block.forward(&mut [Lane { cache: &mut block.new_cache(), rows: &mut rows }]);
            assert!(rows.iter().any(|&float| ShortFloat::exactly(float).is_none()), "{spec:?}");
        }
    }

    #[test]
    fn token_ids_and_control_figures_cost_their_true_size() {
        assert_eq!(TARIFF.bytes(&vec![0f32, 17.0, 255.0, 3.0]), 1 + 16);
        assert_eq!(TARIFF.bytes(&vec![0f32, 17.0, 256.0, 3.0]), 1 + 1000, "256 is no token id");
        let report = Novel::Report { speeds: vec![Speed { step_ms: 0.5 }], coordinates: ACTIVATION };
        assert_eq!(TARIFF.bytes(&report), 2 + 4 + 16);
    }
}
