//! A stand-in for NVIDIA's driver, so that tests run the binary and the PTX that are shipped, on a machine with no GPU.
//!
//! It interprets PTX a warp at a time, and is stricter than a GPU. It checks the bounds and the alignment of every access, and
//! fills fresh memory with NaNs, as it does the place of a copy that has not been awaited.
//! It knows no float arithmetic but IEEE's, rounded to nearest: it refuses approximations, flushed
//! subnormals, and a `mul` or an `add` that a driver would be free to fuse. It knows nothing of a driver's compiler, or of time.
//!
//! To use it, link [`library`] as `libcuda.so.1` in a folder on `LD_LIBRARY_PATH`. It reads two variables:
//!
//! - `EMULATOR_MEMORY`: the device's bytes of memory. Several numbers, with commas between, make several devices.
//! - `EMULATOR_FAULT`: a file that says, at any time, what is wrong with the device: `absent`, `lost`, `full` or `inexact`.
//!   Its compiler may be wrong too: `flushes floats`, `flushes halves`, `cuts loops` or `cuts attention`. With `lost on 1`, say, only that
//!   device has the fault. If it is `integrated`, it shares the memory of a machine whose cache of files leaves none free.

mod arithmetic;
mod copies;
mod driver;
mod memory;
mod ptx;
mod warp;

use std::env::{self, consts};
use std::path::PathBuf;

/// Where Cargo puts this crate as a dynamic library, for a test that depends on it.
pub fn library() -> PathBuf {
    let test = env::current_exe().expect("a test is a file");
    test.with_file_name(format!("{}relay_emulator{}", consts::DLL_PREFIX, consts::DLL_SUFFIX))
}
