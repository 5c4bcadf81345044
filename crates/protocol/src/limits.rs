//! Every absolute duration in the protocol. All other waits are derived from what a node measures.

use std::time::Duration;

// Membership.

/// How long an advert is believed after it was issued.
pub const ADVERT_LIFETIME: Duration = Duration::from_secs(120);
