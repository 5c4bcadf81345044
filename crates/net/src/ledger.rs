//! What a peer has given over all its runs.
//!
//! Totals are saved before anybody is shown them, so that a peer that is killed comes back with no less than it last showed.
//! Prometheus would take a counter that fell by one for a counter that had begun again, and count all of it as new work.
//! While the disk is slow, the last that were saved are shown.

use std::ops::AddAssign;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// A disk that hangs must not make a peer look dead.
const LONGEST_SAVE: Duration = Duration::from_millis(500);
const LONGEST_LAST_SAVE: Duration = Duration::from_secs(5);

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
    /// The highest that `save` has returned from.
    saved: Arc<watch::Sender<Given>>,
}

impl Ledger {
    /// Counts on from `earlier`. `save` may block, and gets only totals that are higher than the last.
    pub fn new(earlier: Given, mut save: impl FnMut(Given) + Send + 'static) -> Ledger {
        let saved = Arc::new(watch::Sender::new(earlier));
        let latest = saved.clone();
        let save_if_higher = move |totals| {
            if totals > *latest.borrow() {
                save(totals);
                latest.send_replace(totals);
            }
        };
        Ledger { earlier, save: Some(Arc::new(Mutex::new(save_if_higher))), saved }
    }

    pub(crate) fn totals_with(&self, mut this_run: Given) -> Given {
        this_run += self.earlier;
        this_run
    }

    /// Gives what may be shown.
    pub(crate) async fn save(&self, totals: Given) -> Given {
        let Some(save) = self.save.clone() else { return totals };
        let _ = timeout(LONGEST_SAVE, Ledger::save_by(save, totals)).await;
        *self.saved.borrow()
    }

    /// For a peer that is stopping, which nobody could take for dead.
    pub(crate) async fn save_last(&self, totals: Given) {
        let Some(save) = self.save.clone() else { return };
        let _ = timeout(LONGEST_LAST_SAVE, Ledger::save_by(save, totals)).await;
    }

    async fn save_by(save: Arc<Mutex<Save>>, totals: Given) {
        let mut save = save.lock_owned().await;
        let _ = spawn_blocking(move || save(totals)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn totals_are_not_shown_until_a_slow_disk_has_them() {
        let given = |block_positions| Given { block_positions, given_bytes: 0 };
        let (finish, disk) = std::sync::mpsc::channel();
        let ledger = Ledger::new(given(5), move |_| disk.recv().unwrap());
        assert_eq!([ledger.save(given(6)).await, ledger.save(given(7)).await], [given(5); 2]);
        [(); 2].into_iter().for_each(|()| finish.send(()).unwrap());
        while ledger.save(given(7)).await != given(7) {}
    }
}
