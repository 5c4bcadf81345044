//! `relay lab`: run scenarios, and judge what happened.

mod check;
mod folder;
mod fuzz;
#[cfg(all(target_os = "linux", target_pointer_width = "64"))]
mod merge;
mod run;

use std::process::ExitCode;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a scenario, as real processes or in simulation, then check and score it
    Run(run::Args),
    /// Check and score a finished run again
    Check(check::Args),
    /// Merge what the hosts of one run wrote, then check and score it
    Merge(merge::Args),
    /// Simulate small random worlds under storms of faults, after which every session must finish
    Fuzz(fuzz::Args),
}

/// A broken promise is a result, not an error: the summary stays the last line, and the exit code is 1.
pub fn run(args: Args, output: Output) -> anyhow::Result<ExitCode> {
    let kept = match args.command {
        Command::Run(args) => run::run(args, output),
        Command::Check(args) => check::run(args, output),
        Command::Merge(args) => merge::run(args, output),
        Command::Fuzz(args) => fuzz::run(args, output),
    }?;
    Ok(if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
