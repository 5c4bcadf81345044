//! `relay pause` and `relay resume`, and the files through which they reach peers.
//!
//! A peer is paused while its user's state folder or its `--data` has a certain file, so a pause needs no port and outlasts a reboot.
//! A peer that serves shares a lock in both, for which `relay pause` waits.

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
        let is_known = Identity::is_kept_in(&dir);
        ensure!(is_known, BadInput(format!("{} is no peer's --data, or cannot be read", dir.display())));
        Ok(Switch(dir))
    }
}

pub fn pause(args: Args, output: Output) -> anyhow::Result<()> {
    let switch = args.switch()?;
    let lock = switch.open_lock().ok();
    let is_serving = || {
        lock.as_ref().is_some_and(|it| {
            matches!(
                it.try_lock().and_then(|()| it.unlock().map_err(TryLockError::Error)),
                Err(TryLockError::WouldBlock)
            )
        })
    };
    let was_serving = is_serving();
    let paused =
        relay_disk::replace(&switch.0.join(PAUSED), b"`relay resume` deletes this.\n", Readers::Usual);
    paused.with_context(|| format!("cannot write to {}", switch.0.display()))?;
    let began = Instant::now();
    while is_serving() {
        ensure!(
            began.elapsed() < PATIENCE,
            "a peer has not paused yet, and will once it runs; is it stopped?"
        );
        thread::sleep(LOOK_EVERY);
    }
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
        match Switch::of_user() {
            Ok(user) if user.0 == self.0 => "relay resume".into(),
            _ => format!("relay resume --data {}", self.0.display()),
        }
    }

    /// While this is open, `relay pause` waits.
    pub fn hold(&self) -> io::Result<File> {
        let lock = self.open_lock()?;
        lock.try_lock_shared()?;
        Ok(lock)
    }

    /// It may be another user's, who runs the peer or has paused it.
    fn open_lock(&self) -> io::Result<File> {
        relay_disk::create_folder(&self.0, Readers::Owner)?;
        relay_disk::open_lock(&self.0.join(SERVING))
    }
}
