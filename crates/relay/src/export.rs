//! `relay export`: the seeded model, in a form that others can check.

use std::path::PathBuf;

use relay_model::{Model, ModelSpec};

use crate::flags::DEFAULT_MODEL;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write, which must hold no other model
    dir: PathBuf,
    /// The model to write
    #[arg(long, env = "RELAY_MODEL", default_value = DEFAULT_MODEL, hide_env_values = true)]
    model: ModelSpec,
}

pub fn run(args: Args, output: Output) -> anyhow::Result<()> {
    relay_model::export(&Model::open(&args.model)?, &args.dir)?;
    output.note(format_args!("wrote {} to {}", args.model, args.dir.display()));
    Ok(())
}
