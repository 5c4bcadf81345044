//! Passes a member's removal on over the connections that are open. New ones compare removals in their handshake,
//! and those that have outlasted a sleep are asked to again.

use std::io;
use std::task::Context;
use std::time::Instant;

use libp2p::swarm::ConnectionId;

use super::channel::Channel;
use super::{Frame, Wire};
use crate::Removal;
use crate::members::Comparison;
use crate::settings::DIAL_TIMEOUT;

impl Wire {
    pub(super) fn tell_removals(&mut self, cx: &Context<'_>) {
        let Some(members) = self.members else { return };
        for removal in members.news(cx, &mut self.removals_told) {
            let frame = Frame::Removal(Box::new(removal));
            self.channels.values_mut().for_each(|channel| _ = channel.tell(&frame));
        }
        if let Some(question) = members.question(&mut self.round_asked) {
            let frame = Frame::Compare(Box::new(question));
            self.channels.values_mut().for_each(|channel| _ = channel.tell(&frame));
        }
    }

    /// Those that have come since the handshake of `channel` may have begun.
    pub(super) fn tell_recent_removals(&self, channel: &mut Channel) {
        let Some(members) = self.members else { return };
        let began = Instant::now().checked_sub(DIAL_TIMEOUT).unwrap_or(channel.connected_at);
        for removal in members.learned_since(began) {
            channel.tell(&Frame::Removal(Box::new(removal)));
        }
    }

    pub(super) fn on_comparison(&mut self, connection: ConnectionId, comparison: Comparison) {
        let Some((members, channel)) = self.members.zip(self.channels.get_mut(&connection)) else { return };
        // The answer says that all have been told, so it follows only if they have.
        if let Some((removals, answer)) = members.on_comparison(channel.node, comparison)
            && removals.into_iter().all(|removal| channel.tell(&Frame::Removal(Box::new(removal))))
        {
            channel.tell(&Frame::Compare(Box::new(answer)));
        }
    }

    pub(super) fn on_removal(&self, removal: Removal) -> io::Result<()> {
        self.members.map_or(Ok(()), |members| members.learn(removal))
    }
}
