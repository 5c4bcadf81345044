//! `relay`: run one huge model on many volunteers' computers. Each command has a module of its own.

mod export;
mod failure;
mod lab;
mod output;
mod reference;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use relay_lab::processes;

use crate::output::Output;

/// Run one huge model on many volunteers' computers.
#[derive(Parser)]
#[command(
    version,
    after_help = "Exit codes: 0 done, 2 bad usage or input, 3 busy, 4 no holder, 1 anything else."
)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(Subcommand)]
enum Command {
    /// Run sessions on this machine alone: what every swarm must equal
    Reference(reference::Args),
    /// Write the seeded model as a Hugging Face Llama folder
    Export(export::Args),
    /// Run scenarios of load and faults, and hold the swarm to its promises
    Lab(lab::Args),
    /// One of the processes that `relay lab run` starts
    #[command(name = processes::SUBCOMMAND, hide = true)]
    LabNode,
}

fn main() -> ExitCode {
    let Cli { command, output } = Cli::parse();
    let result = match command {
        Command::Reference(args) => reference::run(args),
        Command::Export(args) => export::run(args),
        Command::LabNode => processes::node_main().map_err(Into::into),
        Command::Lab(args) => {
            return lab::run(args, output).unwrap_or_else(|error| failure::report(&error, output));
        }
    };
    result.map_or_else(|error| failure::report(&error, output), |()| ExitCode::SUCCESS)
}
