//! The file in which a volunteer's totals outlast a restart.
//!
//! It changes every second, so it is overwritten in place and never synced. That takes no room on a full disk, and spares a
//! volunteer's flash. One short write is whole after a kill, and it lies within one sector, which a disk writes whole or not at all.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use relay_disk::Readers;
use relay_net::{Given, Ledger};
use serde::{Deserialize, Serialize};

use crate::output::Output;

const FILE: &str = "relay-totals.json";
/// The file is padded to this, so that its length never changes.
const FILE_BYTES: usize = 128;

#[derive(Serialize, Deserialize, PartialEq)]
struct Checked {
    #[serde(flatten)]
    totals: Given,
    check: String,
}

/// Nothing about it is a reason to stop the peer.
pub fn ledger(dir: &Path, output: Output) -> Ledger {
    let path = dir.join(FILE);
    let earlier = match load(&path, output) {
        Ok(earlier) => earlier,
        Err(error) => {
            let path = path.display();
            output.warn(format_args!(
                "cannot use {path}: {error}; this run's totals start at 0, and are not kept"
            ));
            return Ledger::default();
        }
    };
    let (mut saved, mut has_warned) = (earlier, false);
    Ledger::new(earlier, move |totals| match save(&path, saved, totals) {
        Ok(()) => (saved, has_warned) = (totals, false),
        Err(_) if std::mem::replace(&mut has_warned, true) => {}
        Err(error) => {
            output.warn(format_args!("cannot keep what this peer has given in {}: {error}", path.display()));
        }
    })
}

fn load(path: &Path, output: Output) -> io::Result<Given> {
    let bytes = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Given::default()),
        // A pipe would be waited for.
        Ok(found) if !found.is_file() => return Err(io::Error::other("it is not a file")),
        _ => fs::read(path)?,
    };
    if let Some(sound) = serde_json::from_slice(&bytes).ok().filter(|it: &Checked| *it == checked(it.totals))
    {
        return Ok(sound.totals);
    }
    relay_disk::keep_copy(path, &path.with_added_extension("old"))?;
    relay_disk::remove(path)?;
    output.warn(format_args!(
        "{} is damaged, so what this peer has given is counted from 0 again; the file is kept as {FILE}.old",
        path.display()
    ));
    Ok(Given::default())
}

fn save(path: &Path, saved: Given, totals: Given) -> io::Result<()> {
    match relay_disk::holds(path, &text(saved)) {
        true => File::options().write(true).open(path)?.write_all(&text(totals)),
        false => relay_disk::replace(path, &text(totals), Readers::Usual),
    }
}

fn text(totals: Given) -> Vec<u8> {
    let json = serde_json::to_string(&checked(totals)).expect("it is plain data");
    format!("{json:0$}\n", FILE_BYTES - 1).into()
}

fn checked(totals: Given) -> Checked {
    let hash =
        blake3::hash([totals.block_positions, totals.given_bytes].map(u64::to_le_bytes).as_flattened());
    Checked { totals, check: hash.to_hex()[..16].into() }
}
