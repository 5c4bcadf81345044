//! The verifier of a witnessed session: its one pipeline, and the [audit](super::audit) of that.

use relay_model::NotFinite;

use super::audit::{Audit, Ruling, Scene};
use super::{ByBoundary, Verifier};
use crate::client::pipeline::Point;
use crate::client::progress::Progress;
use crate::client::shared::Shared;
use crate::{GenerateError, SessionEvent, Time};

impl Verifier {
    /// The rows that the route has given for the next token, whether or not they are confirmed.
    pub fn outputs(&self, progress: &Progress<'_>) -> Option<ByBoundary<&[f32]>> {
        self.sides[0].vote(progress)
    }

    /// See [`Audit::review`].
    pub fn review(
        &mut self,
        now: Time,
        shared: &mut Shared,
        progress: &Progress<'_>,
        rows: &[Point],
        may_act: bool,
    ) -> Result<Ruling, GenerateError> {
        let (audit, mut scene) = self.audit_in(now, shared, progress).expect("it is witnessed");
        audit.review(&mut scene, rows, may_act)
    }

    /// What the user has yet to hear of, other than chains.
    pub fn take_notices(&mut self) -> Vec<SessionEvent> {
        self.audit.as_mut().map(|it| it.take_events(&self.sides[0].pipeline)).unwrap_or_default()
    }

    /// A NaN that has been confirmed is the model's, unless it has come through a sole holder.
    pub fn blame_for_confirmed_nan(&self) -> GenerateError {
        let mut blocks = Vec::from_iter(self.lead().ledger.rests_on().iter().map(|hop| hop.1));
        blocks.sort_unstable();
        if blocks.is_empty() { NotFinite.into() } else { GenerateError::UnconfirmedNotFinite { blocks } }
    }

    pub(super) fn advance_witnessed(
        &mut self,
        now: Time,
        shared: &mut Shared,
        mut progress: Progress<'_>,
    ) -> Result<Time, GenerateError> {
        progress.may_start = self.audit.as_ref().is_some_and(|it| !it.awaits_census());
        let (audit, mut scene) = self.audit_in(now, shared, &progress).expect("it is witnessed");
        let wake = audit.advance(&mut scene)?.min(scene.pipeline.advance(now, scene.shared, &progress));
        Ok(audit.set_test(&mut scene).min(wake))
    }

    /// Whether the route has changed since the last call, and may be shown.
    pub fn take_rerouted(&mut self) -> bool {
        self.audit.as_ref().is_some_and(|it| !it.awaits_census())
            && std::mem::take(&mut self.lead_mut().is_rerouted)
    }

    pub(super) fn audit_in<'a>(
        &'a mut self,
        now: Time,
        shared: &'a mut Shared,
        progress: &'a Progress<'a>,
    ) -> Option<(&'a mut Audit, Scene<'a>)> {
        Some((self.audit.as_mut()?, Scene { now, shared, progress, pipeline: &mut self.sides[0].pipeline }))
    }
}
