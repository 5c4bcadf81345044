//! A response's tools. A model sees one flat list of functions, so one in a *namespace* gets that as a prefix to its name. A *custom*
//! tool, which takes free text, is a function with one argument.

use std::collections::BTreeMap;

use relay_chat::{Chat, Tool, ToolCall};
use serde_json::{Value, json};

use crate::api::custom_tool;
use crate::api::loaded_tools::LoadedTools;
use crate::error::ApiError;
use crate::schema::InputGrammar;

/// That of the tools which name none.
const DEFAULT_NAMESPACE: &str = "functions";
/// The type of the tool with which a model has its client look for more tools, and its name as a function.
pub const SEARCH: &str = "tool_search";

#[derive(Default)]
pub struct Tools {
    listed: Vec<Tool>,
    loaded: LoadedTools,
    origins: Origins,
}

/// What each function was given as, by its full name.
#[derive(Default)]
pub struct Origins {
    all: BTreeMap<String, Origin>,
    /// The grammars of custom tools.
    pub inputs: BTreeMap<String, InputGrammar>,
}

#[derive(PartialEq)]
struct Origin {
    kind: Kind,
    namespace: Option<String>,
    name: String,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Function,
    Custom,
    Search,
}

impl Tools {
    /// Adds tools for the template to list. A deferred one waits for the client's search, if the client has one.
    pub fn list(&mut self, given: Vec<Value>) -> Result<(), ApiError> {
        let has_search = given.iter().any(|tool| tool["type"] == SEARCH && !is_provider_s_search(tool));
        let tools = self.read(given)?.into_iter();
        self.listed
            .extend(tools.filter(|&(_, is_deferred)| !(is_deferred && has_search)).map(|(tool, _)| tool));
        Ok(())
    }

    /// Adds tools in the middle of the conversation, and gives the text that tells the model.
    pub fn load(&mut self, given: Vec<Value>) -> Result<String, ApiError> {
        Ok(Vec::from_iter(self.read(given)?.into_iter().map(|(tool, _)| self.loaded.load(tool))).join("\n"))
    }

    pub fn give_to(self, chat: &mut Chat) -> Origins {
        (chat.tools, chat.loaded_tools) = (self.listed, self.loaded.callable());
        self.origins
    }

    /// Each with whether it is deferred.
    fn read(&mut self, given: Vec<Value>) -> Result<Vec<(Tool, bool)>, ApiError> {
        let mut tools = Vec::new();
        for mut entry in given.into_iter().filter(|entry| !is_provider_s_search(entry)) {
            if entry["type"] != "namespace" {
                tools.push(self.read_one(entry, None)?);
                continue;
            }
            let (Value::String(namespace), Value::Array(members)) =
                (entry["name"].take(), entry["tools"].take())
            else {
                return Err(ApiError::bad_field("tools", "a namespace needs a name and a list of tools"));
            };
            // The model reads the namespace's description once, before that of its first function.
            let mut about = entry["description"].as_str().filter(|about| !about.is_empty());
            for member in members {
                if !member.is_object() {
                    return Err(ApiError::bad_field("tools", "a namespace holds only functions"));
                }
                let (mut tool, is_deferred) = self.read_one(member, Some(namespace.clone()))?;
                if let Some(about) = about.take() {
                    tool.description = format!("{about}\n\n{}", tool.description).trim_end().into();
                }
                tools.push((tool, is_deferred));
            }
        }
        Ok(tools)
    }

    fn read_one(&mut self, mut entry: Value, namespace: Option<String>) -> Result<(Tool, bool), ApiError> {
        let (kind, is_deferred) = match entry["type"].as_str() {
            Some("custom") => (Kind::Custom, entry["defer_loading"] == true),
            Some(SEARCH) => (Kind::Search, false),
            _ => (Kind::Function, entry["defer_loading"] == true),
        };
        let grammar = custom_tool::input_grammar(&entry).filter(|_| kind == Kind::Custom);
        match kind {
            Kind::Function => {}
            Kind::Custom => entry = custom_tool::as_function(&entry)?,
            Kind::Search => (entry["type"], entry["name"]) = ("function".into(), SEARCH.into()),
        }
        let mut tool = Tool::try_from(entry).map_err(|problem| ApiError::bad_field("tools", problem))?;
        let origin = Origin { kind, name: tool.name.clone(), namespace };
        let full = json!({"name": full_name(origin.namespace.as_deref(), &origin.name)});
        tool.name = Tool::try_from(full).map_err(|problem| ApiError::bad_field("tools", problem))?.name;
        if self.origins.all.get(&tool.name).is_some_and(|other| *other != origin) {
            let problem = format_args!("two different tools have the full name `{}`", tool.name);
            return Err(ApiError::bad_field("tools", problem));
        }
        self.origins.all.insert(tool.name.clone(), origin);
        self.origins.inputs.remove(&tool.name);
        self.origins.inputs.extend(grammar.map(|it| (tool.name.clone(), it)));
        Ok((tool, is_deferred))
    }
}

impl Origins {
    pub fn kind(&self, call: &ToolCall) -> Kind {
        self.all.get(&call.name).map_or(Kind::Function, |origin| origin.kind)
    }

    /// A call as an item of the type that its tool's calls have.
    pub fn item(&self, call: &ToolCall) -> Value {
        let origin = self.all.get(&call.name);
        let name = origin.map_or(&call.name, |origin| &origin.name);
        let mut item = match self.kind(call) {
            Kind::Function => json!({"type": "function_call", "name": name, "arguments": call.arguments}),
            Kind::Custom => {
                json!({"type": "custom_tool_call", "name": name, "input": custom_tool::input(call)})
            }
            Kind::Search => {
                let arguments = serde_json::from_str(&call.arguments).unwrap_or_else(|_| json!({}));
                json!({"type": "tool_search_call", "execution": "client", "arguments": arguments})
            }
        };
        item["call_id"] = call.id.as_str().into();
        if let Some(namespace) = origin.and_then(|origin| origin.namespace.as_deref()) {
            item["namespace"] = namespace.into();
        }
        item
    }
}

pub fn full_name(namespace: Option<&str>, name: &str) -> String {
    let namespace = namespace.filter(|&it| !it.is_empty() && it != DEFAULT_NAMESPACE);
    namespace.map_or_else(|| name.into(), |namespace| format!("{namespace}__{name}"))
}

/// Codex always offers a search of the provider's own copy of the web. Ours is empty, so the model is not told of it. Nor does it
/// need ours for tools, since it is then shown them all.
fn is_provider_s_search(tool: &Value) -> bool {
    tool["type"] == "web_search" && tool["external_web_access"] == false
        || tool["type"] == SEARCH && tool["execution"] != "client"
}
