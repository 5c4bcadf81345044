//! A checkpoint's own files, on this machine's disk or on a web server.

use super::holes::Rows;
use super::web::{MOST_TEXT_BYTES, Upload, WebFile, WebFolder};
use positioned_io::ReadAt;
use same_file::Handle;
use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub enum Folder {
    Disk(PathBuf),
    Web(WebFolder),
}

#[derive(Debug)]
pub enum File {
    Disk { file: fs::File, length: u64, path: PathBuf },
    Web(Box<WebFile>),
}

impl Folder {
    /// A file of weights, of which nothing is read yet.
    pub fn open(&self, name: &str) -> Result<Arc<File>, String> {
        self.open_beside(name, None)
    }

    /// The same for one of a model's files, if our user has `named` one of them. That one may be a link to anywhere, and
    /// the others may then lie beside its target.
    pub fn open_beside(&self, name: &str, named: Option<&str>) -> Result<Arc<File>, String> {
        self.file(name, named).map(Arc::new).map_err(|error| format!("cannot read {name}: {error}"))
    }

    /// Whether there is a file of weights of that name.
    pub fn has(&self, name: &str) -> Result<bool, String> {
        Ok(if_found(name, self.file(name, None))?.is_some())
    }

    /// All of a small file, if there is one of that name.
    pub fn text(&self, name: &str) -> Result<Option<String>, String> {
        let read = match self {
            Folder::Disk(dir) => open_within(dir, name, None).and_then(|(file, length)| {
                if length >= MOST_TEXT_BYTES as u64 {
                    return Err(io::ErrorKind::FileTooLarge.into());
                }
                io::read_to_string(file.take(length))
            }),
            Folder::Web(folder) => folder.text(name),
        };
        if_found(name, read)
    }

    fn file(&self, name: &str, named: Option<&str>) -> io::Result<File> {
        match self {
            Folder::Disk(dir) => open_within(dir, name, named).map(|(file, length)| File::Disk {
                file,
                length,
                path: dir.join(name),
            }),
            Folder::Web(folder) => folder.open(name).map(|file| File::Web(file.into())),
        }
    }
}

/// For a file that the model's publisher names, and not our user. What is read of it goes to the whole swarm, so it
/// must not lead to the user's other files, on disk or on a server that has their token.
pub fn check_plain(name: &str) -> Result<(), String> {
    // URLs and Windows read much into other signs, and drop some dots and spaces.
    let is_plain = |part: &str| {
        part.contains(char::is_alphanumeric)
            && part.chars().all(|letter| letter.is_alphanumeric() || "-_.,+=@~()[] ".contains(letter))
    };
    if !name.trim_start_matches("./").split('/').all(is_plain) {
        return Err(format!("it names the file {name:?}, which is no plain path within it"));
    }
    Ok(())
}

fn if_found<T>(name: &str, read: io::Result<T>) -> Result<Option<T>, String> {
    match read {
        Ok(found) => Ok(Some(found)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(format!("cannot read {name}: {error}")),
    }
}

/// A file of `dir`, and its length. It refuses a symbolic link that leaves `dir`, as an archive or a clone may bring.
fn open_within(dir: &Path, name: &str, named: Option<&str>) -> io::Result<(fs::File, u64)> {
    let path = dir.join(name);
    // Opening a pipe would wait for ever.
    if !path.metadata()?.is_file() {
        return Err(io::Error::other("it is no ordinary file"));
    }
    let file = fs::File::open(&path)?;
    // A link may be changed at any time, so we ask where the open file is, if the system tells.
    let (file, target) = match place_of(&file) {
        Some(target) => (file, target),
        None => open_at_target(dir, &path)?,
    };
    let place = |name| {
        fs::File::open(dir.join(name))
            .ok()
            .as_ref()
            .and_then(place_of)
            .map_or_else(|| dir.join(name).canonicalize(), Ok)
    };
    let is_beside = |named| place(named).is_ok_and(|it| it.parent() == target.parent());
    if named == Some(name) || named.is_some_and(is_beside) || is_within(&place(".")?, &target) {
        return file.metadata().map(|metadata| (file, metadata.len()));
    }
    Err(io::Error::other(format!(
        "it is a link from the model's folder to {}, which lies outside it; to share that file, copy it in or make a hard link",
        target.display()
    )))
}

/// The file that `path` leads to, and where that is. Its way from `dir` is walked without following links, so a link
/// that is changed meanwhile gives an error and no other file.
#[cfg(unix)]
fn open_at_target(dir: &Path, path: &Path) -> io::Result<(fs::File, PathBuf)> {
    use rustix::fs::{Mode, OFlags, openat};

    let (dir, target) = (dir.canonicalize()?, path.canonicalize()?);
    let start = dir.ancestors().find(|folder| target.starts_with(folder)).expect("both begin at the root");
    let mut file = fs::File::open(start)?;
    for step in target.iter().skip(start.iter().count()) {
        file =
            openat(&file, step, OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?.into();
    }
    Ok((file, target))
}

#[cfg(not(unix))]
use open_and_ask as open_at_target;

/// Windows has no such walk, so a file is read only if the system tells where it is.
#[cfg(any(not(unix), all(test, target_os = "linux")))]
fn open_and_ask(_: &Path, path: &Path) -> io::Result<(fs::File, PathBuf)> {
    let file = fs::File::open(path)?;
    let target = place_of(&file).ok_or_else(|| io::Error::other("its drive does not tell where it is"))?;
    Ok((file, target))
}

#[cfg(target_os = "linux")]
fn place_of(file: &fs::File) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file))).ok()
}

/// In the form that `canonicalize` gives, which makes the same call.
#[cfg(windows)]
#[allow(unsafe_code, reason = "the standard library asks this only of a file that it opens itself")]
fn place_of(file: &fs::File) -> Option<PathBuf> {
    use std::os::windows::{ffi::OsStringExt, io::AsRawHandle};
    use windows_sys::Win32::Storage::FileSystem::{GetFinalPathNameByHandleW, VOLUME_NAME_DOS};

    // No path is longer.
    const ROOM: u32 = 1 << 15;
    let mut letters = vec![0; ROOM as usize];
    // SAFETY: the file is open, and there is room for as many letters as the call is told.
    let length = unsafe {
        GetFinalPathNameByHandleW(file.as_raw_handle(), letters.as_mut_ptr(), ROOM, VOLUME_NAME_DOS)
    };
    (1..ROOM).contains(&length).then(|| std::ffi::OsString::from_wide(&letters[..length as usize]).into())
}

#[cfg(not(any(target_os = "linux", windows)))]
fn place_of(_: &fs::File) -> Option<PathBuf> {
    None
}

/// In Hugging Face's cache every file of `models--NAME/snapshots/REVISION` is a link to a blob, of that model or of the
/// whole cache. Those count as within it.
fn is_within(dir: &Path, target: &Path) -> bool {
    let is_cached_model = |path: &&Path| {
        path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("models--"))
            && dir.starts_with(path.join("snapshots"))
    };
    let caches =
        dir.ancestors().find(is_cached_model).into_iter().flat_map(|model| model.ancestors().take(2));
    caches.map(|cache| cache.join("blobs")).chain([dir.into()]).any(|root| target.starts_with(root))
}

impl File {
    pub fn length(&self) -> u64 {
        match self {
            File::Disk { length, .. } => *length,
            File::Web(file) => file.length,
        }
    }

    /// Whether it is on this machine's disk, under the name that it was opened by. An open file outlives its deletion.
    pub fn is_in_place(&self) -> bool {
        let File::Disk { file, path, .. } = self else { return false };
        let is_same = || io::Result::Ok(Handle::from_path(path)? == Handle::from_file(file.try_clone()?)?);
        path.is_file() && is_same().unwrap_or(false)
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_of(Upload::Opened, bytes, offset)
    }

    fn read_of(&self, upload: Upload, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        match self {
            _ if offset.saturating_add(bytes.len() as u64) > self.length() => {
                Err(io::ErrorKind::UnexpectedEof.into())
            }
            File::Disk { file, .. } => file.read_exact_at(offset, bytes),
            File::Web(file) => file.read_exact_at(bytes, offset, upload),
        }
    }
}

/// Consecutive bytes of a part.
#[derive(Debug)]
pub enum Extent {
    File { file: Arc<File>, offset: u64, length: u64, rows: Option<Arc<Rows>> },
    Memory(Vec<u8>),
}

impl Extent {
    pub fn length(&self) -> u64 {
        match self {
            Extent::File { length, .. } => *length,
            Extent::Memory(bytes) => bytes.len() as u64,
        }
    }

    /// One of `count` equal pieces.
    pub fn share(&self, index: usize, count: usize) -> Extent {
        let length = self.length() / count as u64;
        let start = index as u64 * length;
        match self {
            Extent::File { file, offset, rows, .. } => {
                Extent::File { file: file.clone(), offset: offset + start, length, rows: rows.clone() }
            }
            Extent::Memory(bytes) => Extent::Memory(bytes[start as usize..][..length as usize].into()),
        }
    }
}

/// Fills `out` from `skip` bytes into the extents, which must reach that far.
pub fn gather(extents: &[Extent], upload: Upload, mut skip: u64, mut out: &mut [u8]) -> io::Result<()> {
    for extent in extents {
        let here = extent.length().saturating_sub(skip).min(out.len() as u64) as usize;
        let piece = out.split_off_mut(..here).expect("it is no longer than the rest");
        match extent {
            _ if here == 0 => {}
            Extent::File { file, offset, .. } => file.read_of(upload, piece, offset + skip)?,
            Extent::Memory(bytes) => piece.copy_from_slice(&bytes[skip as usize..][..here]),
        }
        skip = skip.saturating_sub(extent.length());
    }
    Ok(())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::{Duration, Instant};

    use rustix::fs::{CWD, RenameFlags, renameat_with};

    use super::*;

    /// It tests the way of the other systems. Only Linux can swap two names in one step.
    #[test]
    fn a_file_is_where_it_is_said_to_be_though_links_change_and_the_system_does_not_tell() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [dir, private] = folders.each_ref().map(|folder| folder.path().canonicalize().unwrap());
        for (folder, text) in [(&dir, "own"), (&private, "secret")] {
            fs::create_dir(folder.join("shards")).unwrap();
            fs::write(folder.join("shards/first"), text).unwrap();
        }
        for name in ["shards", "shards/first"] {
            let link = dir.join(format!("{}.link", name.replace('/', "-")));
            std::os::unix::fs::symlink(private.join(name), &link).unwrap();
            let swap = || renameat_with(CWD, &link, CWD, dir.join(name), RenameFlags::EXCHANGE).unwrap();
            let is_leaked = |(file, target): (fs::File, PathBuf)| {
                target.starts_with(&dir) && io::read_to_string(file).unwrap() == "secret"
            };
            let read = |_| open_at_target(&dir, &dir.join("shards/first")).ok();
            std::thread::scope(|scope| {
                let reader = scope.spawn(|| (0..20_000).filter_map(read).any(is_leaked));
                while !reader.is_finished() {
                    (0..2).for_each(|_| swap());
                }
                assert!(!reader.join().unwrap());
            });
        }
    }

    #[test]
    fn so_is_it_in_the_way_of_windows() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [dir, private] = folders.each_ref().map(|folder| folder.path().canonicalize().unwrap());
        let (path, link) = (dir.join("first"), dir.join("link"));
        fs::write(&path, "own").unwrap();
        fs::write(private.join("first"), "secret").unwrap();
        std::os::unix::fs::symlink(private.join("first"), &link).unwrap();
        let is_leaked = |(file, target): (fs::File, PathBuf)| {
            target.starts_with(&dir) && io::read_to_string(file).is_ok_and(|text| text == "secret")
        };
        // It ends once so many swaps have fallen between two reads, which takes longer on a loaded machine.
        let (end, mut swaps, mut last) = (Instant::now() + Duration::from_secs(120), 0, None);
        let read = || {
            let opened = open_and_ask(&dir, &path).ok();
            let target = opened.as_ref().map(|(_, target)| target.starts_with(&dir));
            swaps += usize::from(std::mem::replace(&mut last, target) != target);
            (swaps < 1000 && Instant::now() < end).then_some(opened)
        };
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| std::iter::from_fn(read).flatten().any(is_leaked));
            while !reader.is_finished() {
                renameat_with(CWD, &link, CWD, &path, RenameFlags::EXCHANGE).unwrap();
            }
            assert!(!reader.join().unwrap(), "a file outside the folder was read");
        });
    }
}
