//! Whether a newcomer still fits if the answers that it counts on end late.
//!
//! A forecast lets a newcomer grow into the room of answers that will have ended by then. But a client that is paused or cut off keeps its
//! room for a [`LEASE`], and one of the two would then have to go. So a newcomer must also fit if any one other client stands still for that
//! long. It may use the reserve for that, which in a large peer is more than any client has.

use super::Server;
use super::grant::Growth;
use super::kv_store::Standing;
use crate::limits::LEASE;
use crate::{NodeId, Span, Time};

/// A replica that grows by one position in each step, and is gone after its last.
#[derive(Clone, Copy)]
struct Course {
    client: NodeId,
    span: Span,
    length: u32,
    steps: u32,
}

impl Course {
    fn new(client: NodeId, span: Span, length: u32, end: u32) -> Course {
        Course { client, span, length, steps: end.saturating_sub(length) }
    }

    fn length_after(self, steps: u32) -> Option<u32> {
        (steps <= self.steps).then(|| self.length + steps)
    }
}

impl Server {
    /// Whether a newcomer of a `client` would outgrow the KV cache if another client stood still.
    pub(super) fn counts_on_a_punctual_end(
        &self,
        now: Time,
        client: NodeId,
        span: Span,
        growth: Growth,
    ) -> bool {
        let others =
            self.table.live.values().filter(|it| it.open.span.overlaps(span) && !it.spec.demand.is_spare);
        let others = others.filter_map(|it| match it.standing(now) {
            Standing::Running { growth, .. } => {
                Some(Course::new(it.client, it.open.span, growth.length.max(it.computed), growth.end))
            }
            _ => None,
        });
        let newcomer = Course::new(client, span, growth.length, growth.end);
        let pause = LEASE.div_duration_f32(growth.pace) as u32;
        let charge = |length| u64::from(self.table.store().charge(length));
        overflows(newcomer, &Vec::from_iter(others), pause, self.table.capacity().into(), charge)
    }
}

/// Whether a block would hold more than its `capacity`, if the `others` of some one client came so many steps of a `pause` later.
fn overflows(
    newcomer: Course,
    others: &[Course],
    pause: u32,
    capacity: u64,
    charge: impl Fn(u32) -> u64,
) -> bool {
    let all = || others.iter().chain([&newcomer]);
    if all().map(|it| charge(it.length + it.steps)).sum::<u64>() <= capacity {
        return false;
    }
    // The KV cache is at its fullest just before an end.
    let overflows_before_end_of = |late: &Course| {
        let steps = late.steps.saturating_add(pause).min(newcomer.steps);
        let (blocks, late_steps) = (late.span.intersect(newcomer.span), steps.saturating_sub(pause));
        let mut held = vec![0; blocks.end.into()];
        for course in all() {
            let length = course.length_after(if course.client == late.client { late_steps } else { steps });
            let positions = length.map_or(0, &charge);
            course.span.intersect(blocks).indices().for_each(|block| held[block] += positions);
        }
        held.iter().any(|&positions| positions > capacity)
    };
    others
        .iter()
        .filter(|it| it.client != newcomer.client && it.steps < newcomer.steps)
        .any(overflows_before_end_of)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: Span = Span::new(0, 2);

    /// Whether an answer that grows to 800 of 1,000 positions is refused beside two of these clients, which have 300 each and 50 to go.
    fn is_refused(clients: [u8; 2], pause: u32) -> bool {
        let others = clients.map(|name| Course::new(NodeId([name; 32]), ALL, 300, 350));
        overflows(Course::new(NodeId([0; 32]), ALL, 10, 800), &others, pause, 1000, u64::from)
    }

    #[test]
    fn a_newcomer_fits_if_all_answers_of_one_client_would_end_in_time_after_a_pause() {
        assert_eq!([200, 300].map(|pause| is_refused([1, 1], pause)), [false, true]);
    }

    #[test]
    fn two_clients_are_not_taken_to_stand_still_together() {
        assert_eq!([300, 700].map(|pause| is_refused([1, 2], pause)), [false, true]);
    }

    #[test]
    fn its_own_client_s_answers_stand_still_only_with_it() {
        assert!(!is_refused([0, 0], 700));
    }
}
