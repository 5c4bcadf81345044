//! `--draft`: what guesses a session's next tokens.

use std::str::FromStr;

use anyhow::Context;
use relay_chat::Drafter;
use relay_model::{Model, ModelError, ModelSpec};

use crate::output::Output;
use crate::swarm;

#[derive(clap::Args)]
pub struct DraftFlag {
    /// Guess tokens, so that one trip through the chain yields several; no answer changes. `lookup` guesses that a text repeats itself. A MODEL is a small one with the same vocabulary, named as for --model, and runs here [default: lookup]
    #[arg(long, env = "RELAY_DRAFT", value_name = "MODEL|lookup|none", hide_env_values = true)]
    draft: Option<Source>,
}

#[derive(Clone)]
enum Source {
    None,
    Lookup,
    Model(ModelSpec),
}

impl FromStr for Source {
    type Err = String;

    fn from_str(text: &str) -> Result<Source, String> {
        match text {
            "none" => Ok(Source::None),
            "lookup" => Ok(Source::Lookup),
            _ => text
                .parse()
                .map(Source::Model)
                .map_err(|error: ModelError| format!("{error}; or `lookup`, or `none`")),
        }
    }
}

impl DraftFlag {
    /// Whether the user has chosen a drafter, and so wants to hear what it has gained.
    pub fn is_named(&self) -> bool {
        self.draft.is_some()
    }

    /// The same for a further swarm, whose vocabulary a small model need not share.
    pub fn without_model(&self) -> DraftFlag {
        DraftFlag { draft: self.draft.clone().filter(|source| !matches!(source, Source::Model(_))) }
    }

    /// The drafter for the swarm's model, whose ends are loaded.
    pub fn load(&self, target: &Model, output: Output) -> anyhow::Result<Option<Drafter>> {
        match self.draft.as_ref().unwrap_or(&Source::Lookup) {
            Source::None => Ok(None),
            Source::Lookup => Ok(Some(Drafter::lookup(target))),
            Source::Model(spec) => {
                let model = swarm::open_model(spec, &swarm::default_weights_dir(), output);
                let drafter = model.and_then(|model| Ok(Drafter::small_model(target, model)?));
                drafter.map(Some).context("cannot use --draft")
            }
        }
    }
}
