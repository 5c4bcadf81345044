//! Peers whose arithmetic is wrong.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::fs;
use std::process::Command;

use tempfile::TempDir;

use crate::harness::{Process, Swarm, relay};

/// A library that makes its process round upwards, as some that were built for speed change how it rounds.
const ROUNDER: &str = "
    #include <fenv.h>
    __attribute__((constructor)) static void begin(void) { fesetround(FE_UPWARD); }
";

#[test]
fn a_machine_that_rounds_otherwise_never_serves() {
    let folder = TempDir::new().unwrap();
    let (source, library) = (folder.path().join("rounder.c"), folder.path().join("rounder.so"));
    fs::write(&source, ROUNDER).unwrap();
    let built =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).arg("-lm").status();
    assert!(built.unwrap().success());

    let swarm = Swarm::new();
    let serve = format!("serve --join {} --blocks 0..8", swarm.join);
    let mut peer = Process::start(relay(&serve).env("LD_PRELOAD", &library));
    peer.expect_error(1, &["arithmetic is wrong"]);
    assert!(!peer.lines.iter().any(|line| line.is("serving")));
}
