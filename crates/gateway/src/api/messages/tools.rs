//! A message's tools. One that is *deferred* is hidden from the model until a block of the conversation refers to it.

use std::collections::{BTreeMap, BTreeSet};

use relay_chat::{Chat, Tool, ToolChoice};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::api::loaded_tools::LoadedTools;
use crate::error::ApiError;

#[derive(Default)]
pub struct Tools {
    listed: Vec<Tool>,
    deferred: BTreeMap<String, Tool>,
    loaded: LoadedTools,
    /// The names of listed ones that may be called no more.
    removed: BTreeSet<String>,
}

#[derive(Deserialize)]
pub struct ToolSpec {
    name: String,
    description: Option<String>,
    input_schema: Value,
    strict: Option<bool>,
    defer_loading: Option<bool>,
}

/// The tool that a system message adds or removes.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Change {
    ToolReference { name: String },
    ToolDefinition { definition: ToolSpec },
}

impl Tools {
    pub fn read(given: Vec<Value>) -> Result<Tools, ApiError> {
        // There is no such search here, so the model is shown all that it could have found.
        let is_search =
            |tool: &Value| tool["type"].as_str().is_some_and(|it| it.starts_with("tool_search_tool_"));
        let (shows_all, mut tools) = (given.iter().any(is_search), Tools::default());
        for spec in given.into_iter().filter(|tool| !is_search(tool)) {
            let spec = ToolSpec::deserialize(spec).map_err(|error| ApiError::bad_field("tools", error))?;
            if spec.defer_loading == Some(true) && !shows_all {
                tools.deferred.insert(spec.name.clone(), spec.into_tool()?);
            } else {
                tools.listed.push(spec.into_tool()?);
            }
        }
        Ok(tools)
    }

    /// Gives the text that tells the model. It has a definition only once, so that a short request cannot make a long prompt.
    pub fn add(&mut self, change: Change) -> Result<String, ApiError> {
        Ok(match change {
            Change::ToolDefinition { definition } => {
                self.removed.insert(definition.name.clone());
                self.loaded.load(definition.into_tool()?)
            }
            Change::ToolReference { name } => match self.deferred.remove(&name) {
                Some(tool) => self.loaded.load(tool),
                None => {
                    if !self.loaded.has(&name) {
                        self.removed.remove(&name);
                    }
                    self.loaded.load_again(&name)
                }
            },
        })
    }

    /// Likewise.
    pub fn remove(&mut self, change: Change) -> String {
        let (Change::ToolReference { name } | Change::ToolDefinition { definition: ToolSpec { name, .. } }) =
            change;
        self.removed.insert(name.clone());
        self.loaded.unload(&name)
    }

    pub fn give_to(mut self, chat: &mut Chat) {
        if let ToolChoice::Named(name) = &chat.tool_choice {
            self.listed.extend(self.deferred.remove(name));
        }
        chat.removed_tools = self.removed;
        (chat.tools, chat.loaded_tools) = (self.listed, self.loaded.callable());
    }
}

impl ToolSpec {
    fn into_tool(self) -> Result<Tool, ApiError> {
        let ToolSpec { name, description, input_schema, strict, .. } = self;
        let tool =
            json!({"name": name, "description": description, "parameters": input_schema, "strict": strict});
        Tool::try_from(tool).map_err(|problem| ApiError::bad_field("tools", problem))
    }
}
