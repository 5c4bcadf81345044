//! Whether the standby behind a hop's tap reads that tap, or the standby before it.
//!
//! A tap is a third of what a hop's uplink sends, and on a full one its copy may never fill. A warm standby before it has the same rows,
//! and after a loss would have to send them all while its session waits. So it sends them beforehand, if its link is much the freer.
//! That ties the two for good: see [`provenance`](crate::client::provenance).

use super::replicas::Replicas;
use crate::client::provenance;
use crate::client::replica::{Phase, Purpose, Replica};
use crate::client::shared::Shared;
use crate::limits::NOTABLE_PAUSE;
use crate::spec::MOST_BUSY;
use crate::time::to_ms;

/// Chooses for each standby. None leaves its tap unless the pipeline `is_settled`, and then only one: it is adrift until it answers, and
/// would be disowned if another left a tap upstream.
pub(super) fn choose(shared: &Shared, replicas: &mut Replicas, length: u32, is_settled: bool) {
    let leaver = replicas.iter().find(|it| is_settled && should_leave(shared, replicas, it, length) == Some(true));
    let has_left = |it: &&Replica| replicas.standby_before(it).is_some_and(|before| it.source() == Some(before.id.epoch));
    let left = Vec::from_iter(replicas.iter().filter(has_left).chain(leaver).map(|it| it.id.epoch));
    replicas.iter_mut().for_each(|it| it.reads_route = !left.contains(&it.id.epoch));
}

fn should_leave(shared: &Shared, replicas: &Replicas, reader: &Replica, length: u32) -> Option<bool> {
    let hop = replicas.get(reader.source().filter(|_| reader.purpose == Purpose::Standby)?)?;
    if hop.purpose != Purpose::Route || hop.tap != Some(reader.span.start) { return None; }
    let before = replicas.standby_before(reader)?;
    if crate::probe::k("SHED", 0.0) < 2.0 && reader.progress(length).0 + 32 > length { return None; } //PROBE
    let missing = (length - reader.progress(length).0) as f32;
    let fill_ms = |source: &Replica| {
        let load = shared.cost_model.load(&source.advert);
        let own_ms = missing * shared.cost_model.idle_row_ms(&source.advert, length).1;
        let taken = (load.uplink_share - load.uplink_repaying_share).clamp(0.0, MOST_BUSY);
        (own_ms + load.uplink_owed_ms) / (1.0 - taken)
    };
    Some(
        before.phase == Phase::Ready
            && !shared.detector.is_suspect(before.peer())
            && crate::probe::k("QUICKER", 2.0) * fill_ms(before) + to_ms(NOTABLE_PAUSE) < fill_ms(hop)
            && !provenance::is_any_adrift_behind(replicas.iter().as_slice(), reader),
    )
}
