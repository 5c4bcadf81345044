//! The files in which a peer keeps what it has done for each member: one for each day, which is never deleted.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use data_encoding::HEXLOWER;
use relay_disk::Readers;
use relay_net::{Counts, Day, Meter, NodeOptions, SwarmKey};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::output::{Output, date};
use crate::swarm::key_hash;

#[derive(Clone)]
pub struct Daybook {
    pub meter: Meter,
    folder: PathBuf,
    /// Held while saving, so that older counts never replace newer.
    has_warned: Arc<Mutex<bool>>,
    output: Output,
}

#[derive(Serialize, Deserialize)]
struct Checked {
    members: Counts,
    check: String,
}

impl Daybook {
    /// `None` if the swarm has no members. A copy of `data` that gets a new identity, or joins another swarm, begins with nothing.
    pub fn open(data: &Path, node: &NodeOptions, output: Output) -> Option<Daybook> {
        let key = node.key.filter(|&key| SwarmKey::members(key).is_some())?;
        let folder =
            data.join(format!("use-{}-{}", key_hash(key), HEXLOWER.encode(&node.identity.id().0[..6])));
        let days = (Day::first_of_last(Meter::MOST_DAYS).0..=Day::today().0).map(Day);
        let days = days.filter_map(|day| Some((day, read(&file_of(&folder, day), output)?)));
        Some(Daybook { meter: Meter::new(days.collect()), folder, has_warned: Arc::default(), output })
    }

    /// Never ends.
    pub async fn save_every(self, rest: Duration) {
        loop {
            tokio::time::sleep(rest).await;
            self.clone().save().await;
        }
    }

    /// Nothing about it is a reason to stop the peer.
    pub async fn save(self) {
        let _ = spawn_blocking(move || {
            let mut has_warned = self.has_warned.lock().expect("no holder of the lock panics");
            self.meter.save_changes(|day, counts| {
                let json = serde_json::to_vec(&Checked { members: counts.clone(), check: check(counts) });
                let (file, json) = (file_of(&self.folder, day), json.expect("it is plain data"));
                let saved = relay_disk::create_folder(&self.folder, Readers::Owner)
                    .and_then(|()| relay_disk::replace(&file, &json, Readers::Owner));
                if let (false, Err(error)) = (std::mem::replace(&mut *has_warned, saved.is_err()), &saved) {
                    self.output.warn(format_args!("cannot keep members' use in {}: {error}", file.display()));
                }
                saved.is_ok()
            });
        })
        .await;
    }
}

fn file_of(folder: &Path, day: Day) -> PathBuf {
    folder.join(format!("{}.json", date(day.start())))
}

fn read(file: &Path, output: Output) -> Option<Counts> {
    let bytes = file.is_file().then(|| fs::read(file))?.unwrap_or_default();
    let whole = serde_json::from_slice(&bytes).ok().filter(|it: &Checked| it.check == check(&it.members));
    if whole.is_none() {
        output.warn(format_args!(
            "{} is damaged, so that day's use is counted from 0; it is kept as .old",
            file.display()
        ));
        let _ = relay_disk::keep_copy(file, &file.with_added_extension("old"))
            .and_then(|()| relay_disk::remove(file));
    }
    whole.map(|it| it.members)
}

fn check(counts: &Counts) -> String {
    blake3::hash(&postcard::to_stdvec(counts).expect("it is plain data")).to_hex()[..16].into()
}
