//! A service's folder is also written by commands that run under `sudo`. What they leave there must stay the service's.

use std::fs::File;
use std::io;
use std::path::Path;

/// Gives `file`, which is new and bound for `place`, to that place's *keeper*: the owner of the file that is there now,
/// or else of the folder. Root keeps only what is nobody else's, and a folder that all share, such as `/tmp`, has no keeper.
#[cfg(unix)]
pub(crate) fn hand_over(file: &File, place: &Path) -> io::Result<()> {
    use std::os::unix::fs::{MetadataExt, fchown};

    const ROOT: u32 = 0;
    const STICKY: u32 = 0o1000;
    let (own, folder) = (file.metadata()?.uid(), crate::folder::parent(place).metadata()?);
    let replaced = place.symlink_metadata().ok().filter(|it| it.uid() != ROOT);
    let keeper = replaced.as_ref().unwrap_or(&folder);
    // Only root can give a file away, and a new file of another user's takes nothing from the keeper.
    if [own, ROOT].contains(&keeper.uid()) || folder.mode() & STICKY != 0 || own != ROOT && replaced.is_none()
    {
        return Ok(());
    }
    fchown(file, Some(keeper.uid()), Some(keeper.gid())).map_err(|error| {
        let advice = format!("it must stay user {}'s, so run this as that user: {error}", keeper.uid());
        io::Error::new(error.kind(), advice)
    })
}

/// A new file inherits its readers from the folder.
#[cfg(windows)]
pub(crate) fn hand_over(_: &File, _: &Path) -> io::Result<()> {
    Ok(())
}

/// Opens an empty file that is only there to be locked, by the folder's keeper and by root alike. It is made if need be.
pub fn open_lock(path: &Path) -> io::Result<File> {
    match File::options().read(true).append(true).create_new(true).open(path) {
        Ok(file) => {
            let _ = hand_over(&file, path);
            Ok(file)
        }
        // NFS gives an exclusive lock only on a file that is open for writing.
        Err(_) => File::options().read(true).append(true).open(path).or_else(|_| File::open(path)),
    }
}
