//! Whether a witness or a spare reads the route, or the witness that ends where it begins.
//!
//! Witnesses read each other, so that each uplink has one stream that tokens wait for. The route stands in while the witness before is away
//! or behind, and for bulk that it would send much sooner. A spare reads whichever would fill it sooner.

use crate::client::pipeline::replicas::Replicas;
use crate::client::replica::{Phase, Purpose, Replica};
use crate::client::shared::Shared;
use crate::health::STREAMS_PER_STEP;
use crate::limits::NOTABLE_PAUSE;
use crate::time::to_ms;

/// Chooses for each witness and spare of a session that is `length` long. While it `is_waiting`, none gives up a source that works: the next
/// would have to be dialed.
pub(super) fn choose(shared: &Shared, replicas: &mut Replicas, length: u32, is_waiting: bool) {
    let choice = |it: &Replica| match it.purpose {
        Purpose::Witness => Some((it.id.epoch, reads_route(shared, replicas, it, length, is_waiting))),
        Purpose::Standby => Some((it.id.epoch, spare_reads_route(shared, replicas, it, length))),
        Purpose::Route | Purpose::Target | Purpose::Idle => None,
    };
    for (epoch, reads_route) in Vec::from_iter(replicas.iter().filter_map(choice)) {
        replicas.get_mut(epoch).expect("just seen").reads_route = reads_route;
    }
}

fn spare_reads_route(shared: &Shared, replicas: &Replicas, spare: &Replica, length: u32) -> bool {
    let is_heard = |it: &&Replica| !shared.detector.is_suspect(it.peer());
    let hop = replicas.hop_with_rows_at(spare.span.start).filter(is_heard);
    let witness = replicas.witness_before(spare).filter(is_heard).filter(|it| it.is_granted());
    let Some((hop, witness)) = hop.zip(witness) else { return witness.is_none() };
    let fill_ms = |it: &Replica| {
        let (load, (_, computed)) = (shared.cost_model.load(&it.advert), it.progress(length));
        let row_ms = shared.cost_model.row_send_ms(&it.advert, length, spare.advert.coordinates);
        (2 * length - computed) as f32 * row_ms + load.uplink_queue_ms + load.uplink_owed_ms
    };
    match spare.source() {
        Some(epoch) if epoch == hop.id.epoch || epoch == witness.id.epoch => epoch == hop.id.epoch,
        _ => fill_ms(hop) <= fill_ms(witness),
    }
}

fn reads_route(
    shared: &Shared,
    replicas: &Replicas,
    reader: &Replica,
    length: u32,
    is_waiting: bool,
) -> bool {
    let is_heard =
        |it: &&Replica| !shared.detector.is_suspect(it.peer()) && reader.failed_source != Some(it.id.epoch);
    let hop = replicas.hop_ahead_with_rows_at(reader.span.start).filter(is_heard);
    let witness = replicas.witness_before(reader).filter(is_heard);
    let Some((hop, witness)) = hop.zip(witness) else { return hop.is_some() };
    let reads = |it: &Replica| reader.source() == Some(it.id.epoch);
    let is_ready = |it: &Replica| it.phase == Phase::Ready;
    match () {
        () if reader.bridge.is_some() => false,
        () if reads(hop) && (is_waiting || !is_ready(reader)) => true,
        () if is_ready(hop) && !is_ready(witness) => true,
        () if reads(witness) => false,
        () => {
            let missing = (length - reader.progress(length).0) as f32;
            let send_ms = |it: &Replica, streams: f32| {
                let row_ms = shared.cost_model.row_send_ms(&it.advert, length, reader.advert.coordinates);
                streams * missing * row_ms + shared.cost_model.load(&it.advert).uplink_queue_ms
            };
            // A hop that is not ready has the same rows to send to the next hop.
            let streams = if is_ready(hop) { 1.0 } else { STREAMS_PER_STEP };
            send_ms(witness, 1.0) > send_ms(hop, streams) + to_ms(NOTABLE_PAUSE)
        }
    }
}
