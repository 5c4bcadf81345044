//! What the store does unasked: responses expire, older ones are migrated, damaged files are mended, and spare chunks go.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{fs, mem};

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::folder::Key;
use super::{Owner, ResponseStore};
use crate::response_ages::Ages;

/// As with OpenAI. Before that, only its owner removes a response.
pub const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
/// How often old responses are removed. A draft of this age was left by a crash.
pub const TIDY_EVERY: Duration = Duration::from_secs(3600);
/// The ages are saved at each tidying, and a gateway may be killed at any time. So until that is an hour, it rests only for a
/// quarter of the time that it has run, but for this long at least.
const SHORTEST_REST: Duration = Duration::from_secs(1);
/// How often every file is read, so that damage to one copy is mended before the other has some too.
pub const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);
/// A sweep reads all of its owner's responses. A request waits for that only if they take no more room than this.
pub const SWEPT_AT_ONCE_BYTES: u64 = 16 << 20;
/// Otherwise one sweep serves all deletions of this time.
pub const SWEEP_AFTER: Duration = Duration::from_secs(5);

impl ResponseStore {
    pub async fn keep_tidy(self, date: impl Fn() -> SystemTime) {
        tokio::join!(self.keep_expiring(date), self.keep_sweeping(), self.keep_mending());
    }

    /// Removes a response once it has had its time both by its [proven age](Ages) and by the date.
    async fn keep_expiring(&self, date: impl Fn() -> SystemTime) {
        let Some(mut ages) = self.ages_file.clone().map(Ages::new) else { return };
        let started = Instant::now();
        loop {
            let (store, now) = (self.clone(), date());
            let tidying = spawn_blocking(move || {
                if let Some(names) = store.names() {
                    ages.update(names, relay_clock::Uptime::now());
                }
                store.tidy(now, |name| ages.at_least(name));
                ages
            });
            let Ok(updated) = tidying.await else { return };
            ages = updated;
            sleep((started.elapsed() / 4).clamp(SHORTEST_REST, TIDY_EVERY)).await;
        }
    }

    async fn keep_sweeping(&self) {
        loop {
            self.sweep_is_due.notified().await;
            sleep(SWEEP_AFTER).await;
            let store = self.clone();
            let _ = spawn_blocking(move || store.sweep_all_due()).await;
        }
    }

    /// What is in the way, such as a full disk, may pass.
    async fn keep_mending(&self) {
        let attempt = |store: ResponseStore| spawn_blocking(move || store.mend_all());
        while let Ok(is_done) = attempt(self.clone()).await {
            sleep(if is_done { SCRUB_EVERY } else { TIDY_EVERY }).await;
        }
    }

    /// Gives every file today's form and two sound copies, and says whether none is left. It also sweeps up after a gateway that was killed.
    pub(super) fn mend_all(&self) -> bool {
        let Some(folder) = &self.folder else { return true };
        let migrate = |key| folder.mend(key).err().filter(|_| !folder.lacks(key)).map(|error| (key, error));
        let failures =
            Vec::from_iter(folder.list().unwrap_or_default().responses.into_iter().filter_map(migrate));
        for (key, error) in failures.iter().filter(|(_, error)| error.kind() == ErrorKind::InvalidData) {
            folder.warn_of(*key, error);
        }
        if let Some((key, error)) = failures.first() {
            let (count, first) = (failures.len(), folder.file(*key));
            tracing::warn!(count, first = %first.display(), %error, "some stored responses are left as they are");
        }
        let owners = folder.list().unwrap_or_default().owners_of_chunks;
        self.sweep(owners.iter().copied().collect());
        let frail = Vec::from_iter(owners.into_iter().filter_map(|owner| folder.mend_chunks(owner).err()));
        if let Some(error) = frail.first() {
            tracing::warn!(folder = %folder.path.display(), %error, "some stored text has no second copy yet");
        }
        *self.usage() = None;
        failures.is_empty() && frail.is_empty()
    }

    /// Those of the responses' files.
    pub(super) fn names(&self) -> Option<Vec<String>> {
        Some(self.folder.as_ref()?.list().ok()?.responses.into_iter().map(Key::file_name).collect())
    }

    /// Removes what has had its time, and has the rest counted anew.
    #[expect(clippy::disallowed_methods, reason = "the date only keeps a response beyond its proven age")]
    pub(super) fn tidy(&self, now: SystemTime, proven_age: impl Fn(&str) -> Duration) {
        let Some(folder) = &self.folder else { return };
        let listing = folder.list().unwrap_or_default();
        let remove_if_older = |path: &Path, time| {
            let saved = fs::metadata(path).and_then(|file| relay_clock::file_date(&file));
            saved.is_ok_and(|saved| now.duration_since(saved).is_ok_and(|age| age >= time))
                && fs::remove_file(path).is_ok()
        };
        for draft in listing.drafts {
            remove_if_older(&draft, TIDY_EVERY);
        }
        for key in listing.responses {
            if proven_age(&key.file_name()) >= KEPT_FOR && remove_if_older(&folder.file(key), KEPT_FOR) {
                self.unswept().insert(key.owner);
            }
        }
        self.sweep_all_due();
        *self.usage() = None;
    }

    /// Some of `owner`'s chunks may have become spare.
    pub(super) fn sweep_soon(&self, owner: Owner) {
        if self.with_quota(|quota| quota.used_by(owner)) <= SWEPT_AT_ONCE_BYTES {
            return self.sweep([owner].into());
        }
        self.unswept().insert(owner);
        self.sweep_is_due.notify_one();
    }

    fn sweep_all_due(&self) {
        let owners = mem::take(&mut *self.unswept());
        self.sweep(owners);
    }

    /// Those for whom it fails are tried again at the next tidying.
    pub(super) fn sweep(&self, mut owners: HashSet<Owner>) {
        let Some(folder) = &self.folder else { return };
        let warn =
            |error: &_| tracing::warn!(folder = %folder.path.display(), %error, "cannot remove spare chunks");
        for (owner, chunks) in folder.sweep(&owners).inspect_err(warn).unwrap_or_default() {
            self.give_room(owner, super::room_for_chunks(chunks));
            owners.remove(&owner);
        }
        self.unswept().extend(owners);
    }
}
