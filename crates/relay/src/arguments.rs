//! Keeps the secrets among this process's arguments out of the process list.
//!
//! On Unix every user can read a process's arguments, and only its owner its environment. So the commands that we print
//! give secrets in variables. A process that gets one as an argument all the same starts again in place, with a variable's
//! name for that argument. The secret is then exposed for some milliseconds, and not for as long as the process runs.

use std::env;
use std::ffi::OsString;

/// The arguments as the user gave them.
pub fn as_typed() -> Vec<OsString> {
    let typed = |(index, shown): (usize, OsString)| {
        let name = variable(index);
        env::var_os(&name).filter(|_| shown == *name).unwrap_or(shown)
    };
    env::args_os().enumerate().map(typed).collect()
}

/// Replaces this process if it shows a secret, so call it first.
#[cfg(unix)]
pub fn hide_secrets() -> std::io::Result<()> {
    use std::os::unix::process::CommandExt;

    let mut shown: Vec<_> = env::args_os().collect();
    let secrets: Vec<_> = (1..shown.len())
        .filter(|&index| shown[index] != *variable(index))
        .filter(|&index| is_secret(&shown[index].to_string_lossy(), &shown[index - 1].to_string_lossy()))
        .collect();
    if secrets.is_empty() {
        return Ok(());
    }
    let mut command = std::process::Command::new(env::current_exe()?);
    for index in secrets {
        command.env(variable(index), std::mem::replace(&mut shown[index], variable(index).into()));
    }
    Err(command.arg0(&shown[0]).args(&shown[1..]).exec())
}

/// An API key, an invitation, or a URL with a password or a signature. Hiding too much changes no argument's meaning.
#[cfg(unix)]
fn is_secret(argument: &str, previous: &str) -> bool {
    previous == "--api-key"
        || argument.starts_with("--api-key=")
        || crate::swarm::Invitation::is_in(argument)
        || argument.contains("://") && argument.contains(['@', '?'])
}

fn variable(index: usize) -> String {
    format!("RELAY_SECRET_{index}")
}
