//! The files in which a peer keeps what it has done for each member: one for each day, which is never deleted.
//!
//! The date only names a file. None is replaced that has not been read.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use jiff::civil::Date;
use relay_disk::Readers;
use relay_net::{Counts, Day, Meter, NodeOptions, SwarmKey};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::output::{Output, date};
use crate::swarm::key_hash;

/// A volunteer's disk is meant to fill with weights. So a file keeps room for a day of a thousand members, and goes when that is needed.
const ROOM_FILE: &str = "room";
const ROOM_BYTES: usize = 128 << 10;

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
    /// `None` if the swarm has no members. A `data` that gets a new identity, joins another swarm or passes to another member begins with nothing.
    pub fn open(data: &Path, node: &NodeOptions, output: Output) -> Option<Daybook> {
        let (key, member) = (node.key?, node.key.and_then(SwarmKey::members)?.own_name());
        let peer = blake3::hash(&[&node.identity.id().0, member.to_string().as_bytes()].concat());
        let folder = data.join(format!("use-{}-{}", key_hash(key), &peer.to_hex()[..12]));
        let _ = relay_disk::create_folder(&folder, Readers::Owner).and_then(|()| keep_room(&folder));
        let days = saved_days(&folder).into_iter().rev().take(Meter::KEPT_DAYS);
        // One that cannot be read now is tried again before it is saved.
        let days = days.filter_map(|day| Some((day, read(&file_of(&folder, day), output).ok()?)));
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
            let failure = Cell::new(None);
            let failed = |day, error| failure.set(Some((day, error)));
            self.meter.save_changes(
                |day| read(&file_of(&self.folder, day), self.output).map_err(|error| failed(day, error)).ok(),
                |day, counts| self.write(day, counts).map_err(|error| failed(day, error)).is_ok(),
            );
            let failure = failure.take();
            if let (false, Some((day, error))) =
                (std::mem::replace(&mut *has_warned, failure.is_some()), failure)
            {
                let file = file_of(&self.folder, day);
                self.output.warn(format_args!("cannot keep members' use in {}: {error}", file.display()));
            }
        })
        .await;
    }

    fn write(&self, day: Day, counts: &Counts) -> io::Result<()> {
        let json = serde_json::to_vec(&Checked { members: counts.clone(), check: check(counts) })?;
        relay_disk::create_folder(&self.folder, Readers::Owner)?;
        let save = || relay_disk::replace(&file_of(&self.folder, day), &json, Readers::Owner);
        match save() {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
            {
                relay_disk::remove(&self.folder.join(ROOM_FILE)).map_err(|_| error).and_then(|()| save())
            }
            saved => saved.inspect(|()| _ = keep_room(&self.folder)),
        }
    }
}

fn keep_room(folder: &Path) -> io::Result<()> {
    let file = folder.join(ROOM_FILE);
    if file.exists() { Ok(()) } else { relay_disk::create(&file, &vec![b' '; ROOM_BYTES], Readers::Owner) }
}

/// The earliest first.
fn saved_days(folder: &Path) -> BTreeSet<Day> {
    let day_of = |file: fs::DirEntry| {
        let date: Date = file.file_name().to_str()?.strip_suffix(".json")?.parse().ok()?;
        u16::try_from(date.duration_since(Date::constant(1970, 1, 1)).as_hours() / 24).ok().map(Day)
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(day_of).collect()
}

fn file_of(folder: &Path, day: Day) -> PathBuf {
    folder.join(format!("{}.json", date(day.start())))
}

/// After an error the file must stay as it is.
fn read(file: &Path, output: Output) -> io::Result<Counts> {
    let bytes = match fs::metadata(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Counts::new()),
        // A pipe would be waited for.
        Ok(found) if !found.is_file() => return Err(io::Error::other("it is not a file")),
        _ => fs::read(file)?,
    };
    let whole = serde_json::from_slice(&bytes).ok().filter(|it: &Checked| it.check == check(&it.members));
    if whole.is_none() {
        relay_disk::keep_copy(file, &file.with_added_extension("old"))?;
        relay_disk::remove(file)?;
        output.warn(format_args!(
            "{} is damaged, so that day's use is counted from 0; it is kept as .old",
            file.display()
        ));
    }
    Ok(whole.map(|it| it.members).unwrap_or_default())
}

fn check(counts: &Counts) -> String {
    blake3::hash(&postcard::to_stdvec(counts).expect("it is plain data")).to_hex()[..16].into()
}
