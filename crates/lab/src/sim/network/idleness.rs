//! When one end of a connection closes for idleness.

use super::Parcel;
use crate::link::Nanos;

pub(super) struct Idleness {
    pub closes: Nanos,
    /// No parcel makes the connection linger for longer than a client's latest message did.
    longest_linger: Nanos,
}

impl Idleness {
    pub fn until(closes: Nanos) -> Idleness {
        Idleness { closes, longest_linger: Nanos::MAX }
    }

    /// A parcel passes, and arrives `at` that time.
    pub fn on_parcel<P>(&mut self, at: Nanos, parcel: &Parcel<P>) {
        if parcel.is_from_client {
            (self.closes, self.longest_linger) = (at, parcel.linger);
        }
        self.closes = self.closes.max(at + parcel.linger.min(self.longest_linger));
    }
}
