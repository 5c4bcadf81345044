//! Which of a replica's inputs its present source stands for.
//!
//! A replica that is given a new source may hold rows from the old one for tokens that have yet to be delivered: steps that were under
//! way, or forgeries. The user has been told that the old source is out, so no token may rest on its word alone. The replica's peer
//! reads those rows again from the new source, checks them by the running hash, and tells the client how far that has come.

use crate::Status;

#[derive(Clone, Copy, Debug, Default)]
pub(in crate::client) enum Vouching {
    /// It has had only one source.
    #[default]
    Whole,
    /// The spec with this `serial` has changed its source.
    Inherited {
        serial: u32,
        /// It had held the rows before this one by then, at the most, and drafts that it has replaced count too. None until it has answered.
        end: Option<u32>,
        /// The new source has since sent the same rows before this one.
        confirmed: u32,
    },
}

impl Vouching {
    /// That of a replica whose source is changed by the spec with this `serial`.
    pub(super) fn after(serial: u32) -> Vouching {
        Vouching::Inherited { serial, end: None, confirmed: 0 }
    }

    pub(super) fn on_status(&mut self, status: &Status) {
        if let Vouching::Inherited { serial, end, .. } = self
            && status.serial >= *serial
        {
            end.get_or_insert(status.received.saturating_add(status.drafted.into()));
        }
    }

    /// Takes its peer's word that the source of the spec with this `serial` has confirmed the rows before `position`.
    pub fn on_confirmed(&mut self, spec_serial: u32, position: u32) {
        if let Vouching::Inherited { serial, confirmed, .. } = self
            && spec_serial >= *serial
        {
            *confirmed = position.max(*confirmed);
        }
    }

    /// Whether the row at `position` comes from the present source, or has been confirmed by it.
    pub fn covers(self, position: u32) -> bool {
        position >= self.own_from()
            || matches!(self, Vouching::Inherited { confirmed, .. } if position < confirmed)
    }

    /// Whether it is known to hold the row at `position` on an earlier source's word alone.
    pub fn awaits_confirmation(self, position: u32) -> bool {
        matches!(self, Vouching::Inherited { end: Some(_), .. }) && !self.covers(position)
    }

    /// The first row from `position` on that it is known to hold on an earlier source's word alone.
    pub fn first_unconfirmed(self, position: u32) -> Option<u32> {
        let Vouching::Inherited { end: Some(end), confirmed, .. } = self else { return None };
        Some(position.max(confirmed)).filter(|&first| first < end)
    }

    /// The position from which all its rows are known to come from the present source. Each such row confirms all before it.
    pub fn own_from(self) -> u32 {
        match self {
            Vouching::Whole => 0,
            Vouching::Inherited { end, .. } => end.unwrap_or(u32::MAX),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_word_about_the_present_source_confirms_a_row() {
        let mut vouching = Vouching::Inherited { serial: 5, end: Some(10), confirmed: 0 };
        vouching.on_confirmed(4, 10);
        assert_eq!([8, 9, 10].map(|position| vouching.covers(position)), [false, false, true]);
        vouching.on_confirmed(6, 9);
        assert_eq!([8, 9, 10].map(|position| vouching.covers(position)), [true, false, true]);
    }
}
