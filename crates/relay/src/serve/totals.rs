//! The file in which a volunteer's totals outlast a restart.
//!
//! It changes every second, so it is overwritten in place, which takes no room on a full disk. One short write is whole after a kill,
//! and it lies within one sector, which a disk writes whole or not at all. A copy beside it stands in if it is damaged.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use data_encoding::HEXLOWER;
use relay_disk::Readers;
use relay_net::{Given, Identity, Ledger};
use serde::{Deserialize, Serialize};

use crate::output::Output;

const FILE: &str = "relay-totals.json";
const COPY: &str = "relay-totals.json.copy";
/// The file is padded to this, so that its length never changes.
const FILE_BYTES: usize = 128;

#[derive(Serialize, Deserialize, PartialEq)]
struct Checked {
    #[serde(flatten)]
    totals: Given,
    /// The start of the identity that has earned them. Earlier releases wrote none.
    peer: Option<String>,
    check: String,
}

/// Nothing about it is a reason to stop the peer.
pub fn ledger(dir: &Path, identity: &Identity, output: Output) -> Ledger {
    let (path, peer) = (dir.join(FILE), HEXLOWER.encode(&identity.id().0[..6]));
    let earlier = match load(&path, &peer, identity.is_reused(), output) {
        Ok(earlier) => earlier,
        Err(error) => {
            let path = path.display();
            output.warn(format_args!(
                "cannot use {path}: {error}; this run's totals start at 0, and are not kept"
            ));
            return Ledger::default();
        }
    };
    let mut has_warned = false;
    Ledger::new(earlier, move |totals| match save(&path, &peer, totals) {
        Ok(()) => has_warned = false,
        Err(_) if std::mem::replace(&mut has_warned, true) => {}
        Err(error) => {
            output.warn(format_args!("cannot keep what this peer has given in {}: {error}", path.display()));
        }
    })
}

fn load(path: &Path, peer: &str, has_run_before: bool, output: Output) -> io::Result<Given> {
    let copy = path.with_file_name(COPY);
    let found = match read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Given::default()),
        found => found?,
    };
    let is_damaged = found.is_none();
    let found = found.or_else(|| read(&copy).ok()?);
    if is_damaged {
        let remedy =
            if found.is_some() { format!("is taken from {COPY}") } else { "is counted from 0 again".into() };
        output.warn(format_args!(
            "{} is damaged, so what this peer has given {remedy}; the file is kept as {FILE}.old",
            path.display()
        ));
    }
    let is_own = |found: &Checked| found.peer.as_ref().map_or(has_run_before, |named| named == peer);
    let totals = found.filter(is_own).map(|it| it.totals);
    if is_damaged || totals.is_none() {
        relay_disk::keep_copy(path, &path.with_added_extension("old"))?;
    }
    let totals = totals.unwrap_or_default();
    // The next save tells of a failure.
    let _ = save(path, peer, totals);
    Ok(totals)
}

/// `None` if the file is damaged.
fn read(path: &Path) -> io::Result<Option<Checked>> {
    // A pipe would be waited for.
    if !fs::metadata(path)?.is_file() {
        return Err(io::Error::other("it is not a file"));
    }
    Ok(serde_json::from_slice(&fs::read(path)?)
        .ok()
        .filter(|it: &Checked| *it == checked(it.peer.as_deref(), it.totals)))
}

fn save(path: &Path, peer: &str, totals: Given) -> io::Result<()> {
    let text = text(peer, totals);
    // The copy is left for the system to write out, which spares a volunteer's flash.
    let copied = overwrite(&path.with_file_name(COPY), &text, |_| Ok(()));
    overwrite(path, &text, File::sync_data).and(copied)
}

fn overwrite(path: &Path, text: &[u8], finish: fn(&File) -> io::Result<()>) -> io::Result<()> {
    if !fs::symlink_metadata(path).is_ok_and(|it| it.is_file() && it.len() == text.len() as u64) {
        return relay_disk::replace(path, text, Readers::Usual);
    }
    let mut file = File::options().write(true).open(path)?;
    file.write_all(text)?;
    finish(&file)
}

fn text(peer: &str, totals: Given) -> Vec<u8> {
    let json = serde_json::to_string(&checked(Some(peer), totals)).expect("it is plain data");
    format!("{json:0$}\n", FILE_BYTES - 1).into()
}

fn checked(peer: Option<&str>, totals: Given) -> Checked {
    let numbers = [totals.block_positions, totals.given_bytes].map(u64::to_le_bytes);
    let hash = blake3::hash(&[numbers.as_flattened(), peer.unwrap_or_default().as_bytes()].concat());
    Checked { totals, peer: peer.map(Into::into), check: hash.to_hex()[..16].into() }
}
