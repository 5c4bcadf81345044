//! What a liar does to its outputs.

use relay_model::Model;
use relay_protocol::Job;

/// Changes the last bits of every output and tapped row, and samples from the result as an honest peer would.
pub fn skew(job: &mut Job, salt: u32, model: &Model) {
    if !job.is_done() {
        return;
    }
    for value in job.values.iter_mut().chain(&mut job.tapped) {
        *value = f32::from_bits(value.to_bits() ^ salt);
    }
    Job::sample(model, &mut [job]);
}

#[cfg(test)]
mod tests {
    use relay_model::ModelSpec;
    use relay_protocol::{Floats, Slot, Span};

    use super::*;

    #[test]
    fn a_liar_s_tap_is_as_false_as_its_outputs() {
        let model = Model::open(&ModelSpec::Hashed(4)).unwrap();
        let row = Floats::from(vec![1.0; model.info().width]);
        let mut job = Job { tapped: row.clone(), ..Job::new(Slot(0), Span::new(1, 3), 0, 1, row.clone()) };
        skew(&mut job, 1, &model);
        assert!(job.tapped != row && job.tapped == job.values);
    }
}
