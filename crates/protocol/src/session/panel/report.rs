//! Telling the user of several strands as of one session.

use std::time::Duration;

use super::Panel;
use crate::client::Shared;
use crate::session::delivery::NOTICE_AFTER;
use crate::*;

/// Leaves some slack within the 5 s that are promised.
pub(super) const PROGRESS_EVERY: Duration = Duration::from_secs(3);

impl Panel {
    /// Passes on what the strands have to say.
    pub(super) fn report(&mut self, now: Time, shared: &mut Shared) {
        for index in 0..self.strands.len() {
            while !self.is_over && !self.strands[index].session.events.is_empty() {
                match self.strands[index].session.events.remove(0) {
                    SessionEvent::Route(chain) => {
                        self.strands[index].on_route(chain);
                        self.is_rerouted |= index < self.quorum;
                    }
                    SessionEvent::Failed(error) => self.fail(now, shared, self.explain(shared, index, error)),
                    event @ SessionEvent::Token { .. } if index == 0 => {
                        if self.notice.take().is_some() {
                            self.tell(shared, SessionEvent::Resumed);
                        }
                        self.tell(shared, event);
                    }
                    event @ SessionEvent::Done(_) => {
                        self.close(now, shared);
                        self.tell(shared, event);
                    }
                    _ => {}
                }
            }
        }
        if !self.is_over {
            self.report_chains(shared);
            self.report_stall(now, shared);
            self.report_progress(now, shared);
        }
    }

    fn report_chains(&mut self, shared: &mut Shared) {
        if self.is_rerouted && self.strands[..self.quorum].iter().all(|strand| !strand.route.is_empty()) {
            self.is_rerouted = false;
            if self.quorum > 1 {
                for (side, strand) in self.strands[..self.quorum].iter().enumerate() {
                    self.sides.extend(strand.route.iter().map(|&(peer, _)| (peer, side)));
                }
            }
            self.tell(shared, SessionEvent::Route(self.strands[0].route.clone()));
            for witness in &self.strands[1..self.quorum] {
                self.tell(shared, SessionEvent::Witness(witness.route.clone()));
            }
        }
    }

    /// Until the first token, says again and again how far the prefill has come, or why it is held up.
    fn report_progress(&mut self, now: Time, shared: &mut Shared) {
        let deliveries = || self.strands.iter().map(|strand| &strand.session.delivery);
        let is_prefilling = deliveries().all(|delivery| delivery.delivered == 0 && delivery.is_routed());
        if !is_prefilling || now < self.next_progress {
            return;
        }
        let done = deliveries().map(|delivery| delivery.prefill.done).min().unwrap_or(0);
        self.notice = self.notice.filter(|_| deliveries().any(|delivery| delivery.is_stalled()));
        (self.next_progress, self.prefilled) = (now + PROGRESS_EVERY, self.prefilled.max(done));
        let progress =
            SessionEvent::Progress { done: self.prefilled, total: self.lead().request.prompt.len() as u32 };
        self.tell(shared, self.notice.map_or(progress, SessionEvent::Stalled));
    }

    /// The gravest stall of the strands that the next token still waits for.
    fn report_stall(&mut self, now: Time, shared: &mut Shared) {
        let awaited = self.strands.iter().filter(|strand| !strand.session.delivery.is_sampling);
        let stall =
            awaited.filter_map(|strand| strand.session.delivery.notice).max_by_key(|stall| match stall {
                Stall::Repairing => 0,
                Stall::Capacity(_) => 1,
                Stall::NoHolder(_) => 2,
            });
        // Holders that it will not use are not full.
        let lacks_third = |stall| matches!(stall, Stall::Capacity(_)) && self.is_undecided();
        let stall = stall.map(|stall| if lacks_third(stall) { Stall::Repairing } else { stall });
        // No strand is tended in a hearing, so none would speak up.
        let delivery = &self.lead().delivery;
        let is_noticeable = delivery.delivered > 0 && now - delivery.waiting_since >= NOTICE_AFTER;
        let of_hearing =
            self.hearing.filter(|_| is_noticeable && self.notice.is_none()).map(|_| Stall::Repairing);
        if let Some(stall) = stall.or(of_hearing).filter(|&stall| self.notice != Some(stall)) {
            self.notice = Some(stall);
            self.tell(shared, SessionEvent::Stalled(stall));
        }
    }

    pub(super) fn tell(&self, shared: &mut Shared, event: SessionEvent) {
        shared.outbox.push(Output::Event((self.id, event)));
    }

    pub(super) fn fail(&mut self, now: Time, shared: &mut Shared, error: GenerateError) {
        self.close(now, shared);
        self.tell(shared, SessionEvent::Failed(error));
    }
}
