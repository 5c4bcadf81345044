//! How old the stored responses are at least, whatever the date says.
//!
//! Only time on a monotonic clock counts: while a gateway runs, and on Linux also between two gateways if the machine stayed up.
//! The ages are saved in one file. A lower bound stays true, so that file may be stale, lost or written by several gateways,
//! and a response is then only kept for longer.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use relay_clock::Uptime;
use relay_disk::Readers;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::seal::{self, Opened};

const SEALED_AS: &str = "ages";

pub struct Ages {
    file: PathBuf,
    /// By the names of the responses' files.
    ages: BTreeMap<String, Duration>,
    updated: Instant,
}

#[derive(Default, Serialize, Deserialize)]
struct Saved {
    at: Option<Uptime>,
    ages_ms: BTreeMap<String, u64>,
}

impl Ages {
    pub fn new(file: PathBuf) -> Ages {
        Ages { file, ages: BTreeMap::new(), updated: Instant::now() }
    }

    pub fn at_least(&self, name: &str) -> Duration {
        self.ages.get(name).copied().unwrap_or_default()
    }

    /// `names` are the responses that there are. One that is seen for the first time is new.
    pub fn update(&mut self, names: Vec<String>, uptime: Option<Uptime>) {
        let now = Instant::now();
        let passed = now - std::mem::replace(&mut self.updated, now);
        let saved = self.read().unwrap_or_default();
        let since_saved =
            uptime.as_ref().zip(saved.at).map_or(Duration::ZERO, |(now, then)| now.since(&then));
        let age = |name: String| {
            let remembered = self.ages.get(&name).map(|&age| age.saturating_add(passed));
            let read =
                saved.ages_ms.get(&name).map(|&ms| Duration::from_millis(ms).saturating_add(since_saved));
            (name, remembered.max(read).unwrap_or_default())
        };
        self.ages = names.into_iter().map(age).collect();
        if !(self.ages.is_empty() && saved.ages_ms.is_empty()) {
            self.save(uptime);
        }
    }

    fn read(&self) -> Option<Saved> {
        let warn = |error: &_| tracing::warn!(file = %self.file.display(), %error, "the ages of stored responses begin again");
        let opened = seal::open(SEALED_AS, "at", &fs::read(&self.file).ok()?).inspect_err(warn).ok()?;
        let (Opened::Sealed(saved) | Opened::Unsealed(saved)) = opened;
        Some(saved)
    }

    fn save(&self, at: Option<Uptime>) {
        let ages_ms = self.ages.iter().map(|(name, age)| (name.clone(), age.as_millis() as u64)).collect();
        let text = seal::seal(SEALED_AS, &Saved { at, ages_ms });
        if let Err(error) = relay_disk::replace(&self.file, text.as_bytes(), Readers::Owner) {
            tracing::debug!(file = %self.file.display(), %error, "cannot save the ages of stored responses");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// The hours that `ages` gives its one response, when the machine has been up for `hours`.
    fn hours_at(ages: &mut Ages, boot: &str, hours: u32) -> u64 {
        ages.update(vec!["a".into()], Some(Uptime { boot: boot.into(), time: hours * HOUR }));
        ages.at_least("a").as_secs() / HOUR.as_secs()
    }

    #[test]
    fn the_time_between_two_gateways_counts_only_if_the_machine_stayed_up() {
        let folder = tempfile::tempdir().unwrap();
        let starts = [("first", 900), ("first", 905), ("second", 2000), ("second", 2001), ("third", 0)];
        let hours = starts.map(|(boot, up)| hours_at(&mut Ages::new(folder.path().join("ages")), boot, up));
        assert_eq!(hours, [0, 5, 5, 6, 6]);
        assert_eq!(Uptime::now().is_some(), cfg!(target_os = "linux"));
    }

    #[test]
    fn no_flipped_bit_makes_a_response_older_and_an_earlier_release_s_ages_count() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("ages");
        fs::write(&file, r#"{"at":null,"ages_ms":{"a":18000000}}"#).unwrap();
        assert_eq!(hours_at(&mut Ages::new(file.clone()), "first", 900), 5);
        let sound = fs::read(&file).unwrap();
        for bit in 0..8 * sound.len() {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(&file, bytes).unwrap();
            assert!(Ages::new(file.clone()).read().is_none(), "bit {bit}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn gateways_that_share_a_folder_count_each_hour_once() {
        let folder = tempfile::tempdir().unwrap();
        let mut gateways =
            ["one", "one", "another"].map(|boot| (Ages::new(folder.path().join("ages")), boot));
        for hour in 0..5 {
            for (ages, boot) in &mut gateways {
                assert_eq!(hours_at(ages, boot, hour), u64::from(hour));
            }
            tokio::time::sleep(HOUR).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_that_is_damaged_or_cannot_be_written_loses_only_the_time_before_the_start() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("damaged"), r#"{"ages_ms": {"a": 99999999999"#).unwrap();
        for file in ["damaged", "damaged/in-the-way"] {
            let mut ages = Ages::new(folder.path().join(file));
            assert_eq!(hours_at(&mut ages, "first", 900), 0);
            tokio::time::sleep(HOUR).await;
            assert_eq!(hours_at(&mut ages, "first", 901), 1);
        }
    }
}
