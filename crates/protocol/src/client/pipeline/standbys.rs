//! Which standbys a pipeline wants, and when it thinks about them again.

use super::choices::{Choices, Context};
use super::replicas::Chosen;
use crate::client::progress::Progress;
use crate::client::shared::Shared;
use crate::time::to_ms;
use crate::{Role, Time};

#[derive(Default)]
pub(super) struct Standbys {
    due: Option<Time>,
}

impl Standbys {
    pub fn due(&self) -> Option<Time> {
        self.due
    }

    pub fn plan_now(&mut self, now: Time) {
        self.due = Some(now);
    }

    /// Has them planned at `time`, unless a time is set already.
    pub fn plan_later(&mut self, time: Time) {
        self.due.get_or_insert(time);
    }

    pub fn on_planned(&mut self) {
        self.due = None;
    }
}

/// The best chain without each hop of the route, by the hop's epoch. New replicas are considered only if losing the hop's peer
/// would otherwise mean a pause that a user notices. It is the planner's `fallback` that ranks the candidates. Where it finds none,
/// suspects are asked whether they are back, for the next review.
pub(super) fn wanted(
    now: Time,
    shared: &mut Shared,
    progress: &Progress<'_>,
    context: Context<'_>,
) -> Vec<(u32, Option<Vec<Chosen>>)> {
    let anchor = context.replicas.hops().next().flatten().and_then(|first| first.advert.coordinates);
    let mut wanted = Vec::new();
    for (index, hop) in context.replicas.route.iter().enumerate() {
        let mut choices = Choices::new(now, shared, progress, context);
        let cold_ms = choices.cold_replay_ms(index);
        choices.leave_out(hop);
        let is_worthwhile = cold_ms > to_ms(shared.lag.pause_worth_a_standby());
        if is_worthwhile {
            choices.add_holders(hop.span, Role::Standby, false);
        }
        let fallback = choices.planner().fallback(anchor).map(|path| choices.hops(&path));
        if is_worthwhile && fallback.is_none() {
            shared.probe_returned_holders(now, hop.span);
        }
        wanted.push((hop.epoch, fallback));
    }
    wanted
}
