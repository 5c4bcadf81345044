//! A file's name is part of its folder, and lasts only once the folder is synced.

use std::fs::DirBuilder;
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::Readers;

/// Makes a folder and those above it, as far as they are missing.
pub fn create_folder(path: &Path, readers: Readers) -> io::Result<()> {
    let is_missing = |folder: &&Path| !folder.as_os_str().is_empty() && !folder.is_dir();
    let missing: Vec<_> = path.ancestors().take_while(is_missing).collect();
    let mut builder = DirBuilder::new();
    if readers != Readers::Usual {
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    }
    builder.recursive(true).create(path)?;
    missing.into_iter().try_for_each(sync_parent)
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    sync_names(parent(path))
}

pub(crate) fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub(crate) fn sync_names(folder: &Path) -> io::Result<()> {
    match sync(folder) {
        // Some network file systems cannot sync a folder. Their server has the name by the time that it is given.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => Ok(()),
        result => result,
    }
}

#[cfg(unix)]
fn sync(folder: &Path) -> io::Result<()> {
    std::fs::File::open(folder)?.sync_all()
}

#[cfg(windows)]
fn sync(folder: &Path) -> io::Result<()> {
    use std::os::windows::fs::OpenOptionsExt;

    /// Without it, a folder cannot be opened.
    const FILE_FLAG_BACKUP_SEMANTICS: u32 = 0x0200_0000;
    let mut options = std::fs::File::options();
    // Only NTFS, and only with the right to change the folder, lets it be flushed.
    let _ = options.write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(folder).map(|it| it.sync_all());
    Ok(())
}
