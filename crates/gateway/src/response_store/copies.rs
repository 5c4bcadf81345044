//! Every file of the store is on the disk twice, so that one that is damaged costs no text, and keeps no deleted text there.
//!
//! A second copy has the same bytes, and lies among its owner's chunks. Readers fall back on it, and the store's
//! [upkeep](super::tidy) writes either anew from the other. Only a response's first file says whether the response exists.

use std::io;
use std::path::Path;

const SUFFIX: &str = ".copy";

/// The name of a file's second copy.
pub fn name(original: &str) -> String {
    format!("{original}{SUFFIX}")
}

/// The name of the file whose second copy is at `path`, if that is one.
pub fn original(path: &Path) -> Option<&str> {
    path.file_name()?.to_str()?.strip_suffix(SUFFIX)
}

/// Fails if the disk of `folder` has no room to spare. Copies that upkeep adds leave a tenth of it, or at most 256 MiB, for new responses
/// and for other programs.
#[cfg(unix)]
pub fn check_spare_room(folder: &Path) -> io::Result<()> {
    let Ok(disk) = rustix::fs::statvfs(folder) else { return Ok(()) };
    let [free, all] = [disk.f_bavail, disk.f_blocks].map(|blocks| blocks.saturating_mul(disk.f_frsize));
    if free < (all / 10).min(256 << 20) {
        return Err(io::Error::new(io::ErrorKind::StorageFull, "the disk is nearly full"));
    }
    Ok(())
}

#[cfg(not(unix))]
pub fn check_spare_room(_: &Path) -> io::Result<()> {
    Ok(())
}

pub fn warn_of_fallback(file: &Path) {
    tracing::warn!(file = %file.display(), "a stored file is damaged; its second copy serves until it is mended");
}
