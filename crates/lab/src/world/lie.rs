//! What a liar does to its outputs.

use relay_model::Model;
use relay_protocol::Job;

/// Changes the last bits of every output, and samples from the result as an honest peer would.
pub(crate) fn skew(job: &mut Job, salt: u32, model: &Model) {
    if !job.is_done() {
        return;
    }
    for value in &mut job.values {
        *value = f32::from_bits(value.to_bits() ^ salt);
    }
    let last = &job.values[job.values.len() - model.info().width..];
    let position = job.start + job.positions - 1;
    job.token =
        job.sampler.as_ref().and_then(|it| model.sample(last, &it.sampling, position, &it.history).ok());
}
