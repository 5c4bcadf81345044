//! What it takes to read a request: the model, its names, and the means to compile schemas.

use std::sync::Arc;

use axum::http::StatusCode;
use relay_chat::GrammarCompiler;
use relay_model::Model;

use crate::access;
use crate::error::ApiError;
use crate::options::Options;
use crate::schema::SchemaChecker;

pub struct Served {
    pub model: Arc<Model>,
    aliases: Vec<String>,
    pub grammars: GrammarCompiler,
    pub schemas: SchemaChecker,
}

impl Served {
    pub fn new(model: Arc<Model>, options: &Options) -> Served {
        let (aliases, schemas) = (options.model_aliases.clone(), SchemaChecker::default());
        Served { grammars: GrammarCompiler::new(model.clone()), model, aliases, schemas }
    }

    pub fn is_called(&self, name: &str) -> bool {
        let ours = &self.model.info().name;
        // Ollama's clients add its default tag.
        name == ours || name.strip_suffix(":latest") == Some(ours)
    }

    pub fn check_name(&self, name: &str) -> Result<(), ApiError> {
        let ours = &self.model.info().name;
        if self.is_called(name) || name.is_empty() || access::lists(&self.aliases, name) {
            return Ok(());
        }
        let message = format!(
            "this swarm runs `{ours}`, not `{name}`; ask for a model in /v1/models, or give the gateway --model-alias"
        );
        Err(ApiError::new(StatusCode::NOT_FOUND, "model_not_found", message).of("model"))
    }
}
