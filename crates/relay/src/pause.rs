//! `relay pause` and `relay resume`, and the files through which they reach peers.
//!
//! A peer is paused while its user's state folder or its `--data` has a certain file, so a pause needs no port and outlasts a reboot.
//! A peer that starts or serves shares a lock in both, for which `relay pause` waits.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, ensure};
use relay_disk::Readers;
use relay_net::Identity;

use crate::failure::BadInput;
use crate::output::Output;

const PAUSED: &str = "relay-paused";
const SERVING: &str = "relay-serving";
/// Locked by the peers of `relay up`, which do not pause: their user has started them for the moment, and is waiting for them.
const GOING_ON: &str = "relay-up";

/// A peer hands its sessions over within 10 s, unless it is stopped or stuck.
const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// Only the peer that has this --data, as a service does [default: all of this user's peers]
    #[arg(long, env = "RELAY_DATA", value_name = "DIR")]
    data: Option<PathBuf>,
}

impl Args {
    fn switch(self) -> anyhow::Result<Switch> {
        let Some(dir) = self.data else { return Ok(Switch::of_user()?) };
        let is_known = Identity::is_kept_in(&dir) || dir.join(SERVING).exists();
        ensure!(is_known, BadInput(format!("{} is no peer's --data, or cannot be read", dir.display())));
        Ok(Switch(dir))
    }
}

pub fn pause(args: Args, output: Output) -> anyhow::Result<()> {
    let switch = args.switch()?;
    let is_serving = || switch.is_held(SERVING);
    let was_serving = is_serving();
    switch.pause().with_context(|| format!("cannot write to {}", switch.0.display()))?;
    let began = Instant::now();
    while is_serving() {
        ensure!(
            began.elapsed() < PATIENCE,
            "a peer has not paused yet, and will once it runs; is it stopped?"
        );
        thread::sleep(LOOK_EVERY);
    }
    ensure!(
        !switch.is_held(GOING_ON),
        "the peers of `relay up` go on until you stop that with Ctrl-C; no other will serve until `{}`",
        switch.resuming_command()
    );
    let done =
        if was_serving { "sessions are handed over, and the memory is free" } else { "no peer was serving" };
    output.note(format_args!("{done}; none will serve until `{}`", switch.resuming_command()));
    Ok(())
}

pub fn resume(args: Args, output: Output) -> anyhow::Result<()> {
    let switch = args.switch()?;
    let was_paused = switch.is_paused();
    if was_paused {
        relay_disk::remove(&switch.0.join(PAUSED))
            .with_context(|| format!("cannot write to {}", switch.0.display()))?;
    }
    output.note(if was_paused {
        "peers will serve again, within their --hours"
    } else {
        "nothing was paused here"
    });
    Ok(())
}

/// A folder in which peers can be paused.
#[derive(Clone)]
pub struct Switch(PathBuf);

impl Switch {
    /// Those of a peer with this `--data`.
    pub fn of_peer(data: Option<&Path>) -> Vec<Switch> {
        Switch::of_user().into_iter().chain(data.map(|dir| Switch(dir.into()))).collect()
    }

    fn of_user() -> io::Result<Switch> {
        relay_disk::state_dir().map(Switch)
    }

    pub fn is_paused(&self) -> bool {
        self.0.join(PAUSED).exists()
    }

    pub fn resuming_command(&self) -> String {
        if self.is_user_s() {
            "relay resume".into()
        } else {
            format!("relay resume --data {}", self.0.display())
        }
    }

    /// While this is open, `relay pause` waits.
    pub fn hold(&self) -> io::Result<File> {
        self.share_lock(SERVING)
    }

    /// While this is open, `relay pause` says that some of the user's peers go on.
    pub fn hold_for_up() -> io::Result<File> {
        Switch::of_user()?.share_lock(GOING_ON)
    }

    /// The file is empty, since a volunteer's disk is meant to fill.
    fn pause(&self) -> io::Result<()> {
        self.create_folder()?;
        relay_disk::replace(&self.0.join(PAUSED), b"", Readers::Usual)
    }

    fn is_held(&self, name: &str) -> bool {
        let file = self.0.join(name);
        file.exists()
            && relay_disk::open_lock(&file)
                .is_ok_and(|it| matches!(it.try_lock(), Err(TryLockError::WouldBlock)))
    }

    /// It waits for no longer than `relay pause` takes to look at the lock.
    fn share_lock(&self, name: &str) -> io::Result<File> {
        self.create_folder()?;
        let lock = relay_disk::open_lock(&self.0.join(name))?;
        lock.lock_shared()?;
        Ok(lock)
    }

    fn create_folder(&self) -> io::Result<()> {
        relay_disk::create_folder(&self.0, if self.is_user_s() { Readers::Owner } else { Readers::Usual })
    }

    fn is_user_s(&self) -> bool {
        Switch::of_user().is_ok_and(|user| user.0 == self.0)
    }
}
