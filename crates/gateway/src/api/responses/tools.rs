//! A response's tools. A model sees one flat list, so a function in a *namespace* gets that as a prefix to its name.

use std::collections::BTreeMap;

use relay_model::Tool;
use serde_json::Value;

use crate::error::ApiError;

/// The namespace and the own name of each function that is in one, by its full name.
pub type Namespaces = BTreeMap<String, (String, String)>;

pub fn read(listed: Vec<Value>) -> Result<(Vec<Tool>, Namespaces), ApiError> {
    let (mut tools, mut namespaces) = (Vec::new(), Namespaces::new());
    let parse = |tool: Value| Tool::try_from(tool).map_err(|problem| ApiError::bad_field("tools", problem));
    for mut entry in listed.into_iter().filter(|entry| !is_offline_search(entry)) {
        if entry["type"] != "namespace" {
            tools.push(parse(entry)?);
            continue;
        }
        let (Value::String(namespace), Value::Array(members)) = (entry["name"].take(), entry["tools"].take())
        else {
            return Err(ApiError::bad_field("tools", "a namespace needs a name and a list of tools"));
        };
        // The model reads the namespace's description once, before that of its first function.
        let mut about = entry["description"].as_str().filter(|about| !about.is_empty());
        for mut member in members {
            if !member.is_object() {
                return Err(ApiError::bad_field("tools", "a namespace holds only functions"));
            }
            let name = member["name"].as_str().unwrap_or_default().to_owned();
            member["name"] = full_name(Some(&namespace), &name).into();
            let mut tool = parse(member)?;
            if let Some(about) = about.take() {
                tool.description = format!("{about}\n\n{}", tool.description).trim_end().into();
            }
            namespaces.insert(tool.name.clone(), (namespace.clone(), name));
            tools.push(tool);
        }
    }
    if tools.iter().filter(|tool| namespaces.contains_key(&tool.name)).count() > namespaces.len() {
        return Err(ApiError::bad_field("tools", "a function in a namespace has the full name of another"));
    }
    Ok((tools, namespaces))
}

pub fn full_name(namespace: Option<&str>, name: &str) -> String {
    namespace.map_or_else(|| name.into(), |namespace| format!("{namespace}__{name}"))
}

/// Codex always offers a search of the provider's own copy of the web. Ours is empty, so the model is not told of it.
fn is_offline_search(tool: &Value) -> bool {
    tool["type"] == "web_search" && tool["external_web_access"] == false
}
