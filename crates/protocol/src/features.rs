//! What a peer can do, where a session must not count on every build's being able to.

use serde::{Deserialize, Serialize};

use crate::Request;

/// A set of features, one to a bit. An advert names its peer's, and a spec those that its replica needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Features(pub u64);

impl Features {
    /// An ordinary session needs none.
    pub const NONE: Features = Features(0);
    /// It changes and records its blocks' outputs, as [`Hooks`](crate::Hooks) ask.
    pub const HOOKS: Features = Features(1);
    /// Those of this build.
    pub const ALL: Features = Features(Features::HOOKS.0);

    /// Whether it has each of the `needed`.
    pub fn covers(self, needed: Features) -> bool {
        needed.0 & !self.0 == 0
    }
}

impl Request {
    /// What each of its peers must be able to do.
    pub(crate) fn needs(&self) -> Features {
        let has_hooks = !self.interventions.is_empty() || !self.earlier_taps.is_empty();
        if has_hooks { Features::HOOKS } else { Features::NONE }
    }
}
