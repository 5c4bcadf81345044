//! The folder for what must not be lost.

use std::path::PathBuf;
use std::{env, io};

/// Where things are kept that cannot be had again, unless the user names a place. It may not exist yet.
///
/// That is `relay` in `$XDG_STATE_HOME`, or else in `~/.local/state`, on macOS in `~/Library/Application Support`,
/// and on Windows in `%LOCALAPPDATA%`. Unlike a cache, it never falls back on a temporary folder.
pub fn state_dir() -> io::Result<PathBuf> {
    let named = |variable| env::var_os(variable).filter(|dir| !dir.is_empty()).map(PathBuf::from);
    let in_home = |folder| Some(env::home_dir().filter(|home| home.is_absolute())?.join(folder));
    let usual = || match env::consts::OS {
        "windows" => named("LOCALAPPDATA").or_else(|| in_home("AppData/Local")),
        "macos" => in_home("Library/Application Support"),
        _ => in_home(".local/state"),
    };
    let homeless = || io::Error::new(io::ErrorKind::NotFound, "there is no home folder; set XDG_STATE_HOME");
    Ok(named("XDG_STATE_HOME").or_else(usual).ok_or_else(homeless)?.join("relay"))
}
