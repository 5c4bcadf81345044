//! `relay export`: the seeded model, in a form that others can check.

use std::path::PathBuf;

use relay_model::{Model, ModelSpec};

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write
    dir: PathBuf,
    /// The model to write
    #[arg(long, env = "RELAY_MODEL", default_value = "seeded:96")]
    model: ModelSpec,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    relay_model::export(&Model::open(&args.model)?, &args.dir)?;
    eprintln!("wrote {} to {}", args.model, args.dir.display());
    Ok(())
}
