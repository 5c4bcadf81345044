//! `relay key`: the secret of a private swarm.

use std::path::PathBuf;

use relay_net::SwarmKey;

use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The file to write, which must not exist
    file: PathBuf,
}

pub fn run(Args { file }: Args, output: Output) -> anyhow::Result<()> {
    SwarmKey::create(&file)?;
    let file = file.display();
    output.note(format_args!(
        "wrote {file}; copy it to each member, and give every command --swarm-key {file}"
    ));
    Ok(())
}
