//! What a peer has given over all its runs.
//!
//! Totals are saved before anybody is shown them, so that a peer that is killed comes back with no less than it last showed.
//! Prometheus would take a counter that fell by one for a counter that had begun again, and count all of it as new work.

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// A disk that hangs must not make a peer look dead.
const LONGEST_SAVE: Duration = Duration::from_millis(500);

/// The totals of an [`About`](crate::About).
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub struct Given {
    /// Positions computed, once for each block that they passed.
    pub block_positions: u64,
    /// Bytes of weights given to other nodes.
    pub given_bytes: u64,
}

impl AddAssign for Given {
    fn add_assign(&mut self, more: Given) {
        self.block_positions = self.block_positions.saturating_add(more.block_positions);
        self.given_bytes = self.given_bytes.saturating_add(more.given_bytes);
    }
}

type Save = dyn FnMut(Given) + Send;

/// The default starts from zero, and saves nothing.
#[derive(Clone, Default)]
pub struct Ledger {
    earlier: Given,
    save: Option<Arc<Mutex<Save>>>,
}

impl Ledger {
    /// Counts on from `earlier`. `save` may block, and gets only totals that are higher than the last.
    pub fn new(earlier: Given, mut save: impl FnMut(Given) + Send + 'static) -> Ledger {
        let mut latest = earlier;
        let save_if_higher = move |totals| {
            if totals > latest {
                latest = totals;
                save(totals);
            }
        };
        Ledger { earlier, save: Some(Arc::new(Mutex::new(save_if_higher))) }
    }

    pub(crate) fn totals_with(&self, mut this_run: Given) -> Given {
        this_run += self.earlier;
        this_run
    }

    pub(crate) async fn save(&self, totals: Given) {
        let Some(save) = self.save.clone() else { return };
        let saving = async {
            let mut save = save.lock_owned().await;
            spawn_blocking(move || save(totals)).await
        };
        let _ = timeout(LONGEST_SAVE, saving).await;
    }
}
