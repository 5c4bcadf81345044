//! Files that hold keys.

use std::fs::OpenOptions;

/// For writing a file that only its owner can read. On Windows it inherits that from the user's folder.
pub fn secret_file() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.write(true);
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options
}
