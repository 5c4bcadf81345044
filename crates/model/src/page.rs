//! The pieces in which a KV cache grows and is cut back, and in which a device holds it.

use crate::decoder::RecurrentCache;
use std::fmt::Debug;
use std::sync::Arc;

/// A KV cache can be cut back to a multiple of this many positions. A recurrent one has [fewer such places](crate::Recurrence::cut).
pub const PAGE_POSITIONS: u32 = 64;

/// Any model's KV cache can be cut back by this many positions. See [`Cache::truncate`](crate::Cache::truncate).
pub const ROLLBACK_POSITIONS: u32 = 32;

/// One block's KV cache for one session. A clone shares its pages, so a device copies a shared page before it writes there.
#[derive(Clone, Debug, Default)]
pub struct DeviceCache {
    /// How many it holds.
    pub positions: u32,
    /// Of [`PAGE_POSITIONS`] each.
    pub pages: Vec<Arc<dyn Page>>,
    /// A recurrent block has this in their place, in the machine's memory.
    pub(crate) state: Option<Box<RecurrentCache>>,
}

/// A page of KV cache, which is free again once it is dropped.
pub trait Page: Debug + Send + Sync {
    /// On the device.
    fn address(&self) -> u64;
}

impl DeviceCache {
    /// Forgets all from `positions` on.
    pub fn truncate(&mut self, positions: u32) {
        if let Some(state) = self.state.as_mut().filter(|_| positions < self.positions) {
            state.truncate(positions as usize);
        }
        self.positions = self.positions.min(positions);
        self.pages.truncate(self.positions.div_ceil(PAGE_POSITIONS) as usize);
    }
}
