//! Only the peers of a route that the user has been shown may influence a token.
//!
//! A hop can influence one in two ways: by the outputs that it sends the client, and by those that it sends the next
//! hop. So until it has been shown, the client holds its outputs aside, and has it feed only hops that are not shown
//! either. If it goes without ever being shown, its outputs and the hops that it fed go with it.

use super::Session;
use crate::client::Shared;
use crate::*;

/// What a hop has done before its user was shown it.
#[derive(Default)]
pub(super) struct Unshown {
    /// Consecutive outputs, each with the hash of the inputs that they are said to come from.
    pub outputs: Vec<(Rows, u64)>,
    /// The epochs of the hops that have fed it, and were not shown either.
    pub feeders: Vec<u32>,
}

impl Unshown {
    pub fn footprint(&self) -> Footprint {
        let activations = self.outputs.iter().map(|(rows, _)| u64::from(rows.count())).sum();
        Footprint { activations, ..Footprint::of::<(Rows, u64)>(self.outputs.capacity()) }
    }
}

impl Session {
    /// The first of a hop's outputs that the client has neither saved nor held aside. `None` if it has no use for any.
    pub(super) fn next_output(&self, index: usize) -> Option<u32> {
        let hop = &self.hops[index];
        let saved = self.tapes.get(&hop.span.end)?.end();
        let held = hop.unshown.as_ref().and_then(|unshown| unshown.outputs.last());
        Some(held.map_or(saved, |(rows, _)| rows.end()))
    }

    /// Keeps a hop's outputs until it is shown. Any that are out of turn are dropped, and asked for again as lost.
    pub(super) fn hold_aside(&mut self, shared: &Shared, index: usize, rows: Rows, input_hash: u64) {
        let (next, positions) = (self.next_output(index), self.request.positions());
        let hop = &mut self.hops[index];
        let is_shaped =
            rows.count() > 0 && rows.values.len() == rows.prefixes.len() * shared.config.model.width;
        if hop.is_saved() && next == Some(rows.start) && rows.end() <= positions && is_shaped {
            hop.unshown.as_mut().expect("it is not shown").outputs.push((rows, input_hash));
        }
    }

    /// Shows the user the chain, whose hops count from now on.
    pub(super) fn show_chain(&mut self) {
        self.emit(SessionEvent::Route(self.chain().map(|hop| (hop.peer(), hop.span)).collect()));
        let mut shown = Vec::new();
        for index in 0..self.hops.len() {
            let is_main = self.hops[index].is_main();
            if let Some(unshown) = self.hops[index].unshown.take_if(|_| is_main) {
                shown.push(self.hops[index].key.epoch);
                unshown.outputs.into_iter().for_each(|(rows, hash)| self.on_outputs(index, rows, hash));
            }
        }
        for unshown in self.hops.iter_mut().filter_map(|hop| hop.unshown.as_mut()) {
            unshown.feeders.retain(|feeder| !shown.contains(feeder));
        }
    }

    /// Closes the hops that were fed by one which will not be shown with them.
    pub(super) fn close_tainted(&mut self, now: Time, shared: &mut Shared) {
        let mut index = 0;
        // A feeder comes before the hops that it feeds.
        while let Some(hop) = self.hops.get(index) {
            let is_in_step = |&epoch: &u32| {
                self.hops
                    .iter()
                    .any(|feeder| feeder.key.epoch == epoch && (feeder.is_main() || !hop.is_main()))
            };
            if hop.unshown.iter().flat_map(|unshown| &unshown.feeders).all(is_in_step) {
                index += 1;
            } else {
                self.hops.remove(index).close(now, shared);
            }
        }
    }
}
