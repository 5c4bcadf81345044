//! `relay completions`: a script that completes commands and flags.

use std::io::{self, Write};

use clap_complete::Shell;

#[derive(clap::Args)]
#[command(after_help = "For bash or zsh, put this in its startup file: source <(relay completions SHELL)")]
pub struct Args {
    /// Which shell the script is for
    shell: Shell,
}

pub fn run(args: Args, mut cli: clap::Command) -> anyhow::Result<()> {
    // Writing straight to a closed pipe would make clap_complete panic.
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut cli, "relay", &mut script);
    Ok(io::stdout().write_all(&script)?)
}
