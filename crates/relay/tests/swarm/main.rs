//! The built binary, as real processes on loopback, driven only as docs/INTERFACE.md allows.

mod bad_input;
mod commands;
mod families;
mod faults;
mod founders;
mod friends;
#[cfg(target_os = "linux")]
mod gpu;
mod harness;
mod hostile;
mod later;
mod liars;
mod members;
mod not_finite;
mod other_releases;
mod prefill;
mod private;
mod replaced_keys;
mod restarts;
mod saving;
mod secrets;
mod shards;
#[path = "../../../model/tests/checkpoints/tiny.rs"]
mod tiny;
mod totals;
mod volunteers;
mod web;
mod web_server;
