//! Tools that an agent adds in the middle of a conversation.
//!
//! Templates list tools at the start of the prompt, where one more would cost the whole KV cache. So such a tool's definition is
//! shown in the message that adds it.

use std::collections::BTreeMap;

use relay_chat::Tool;

/// By name, each with whether it may still be called. The methods that change it give the text that tells the model.
#[derive(Default)]
pub struct LoadedTools(BTreeMap<String, (Tool, bool)>);

impl LoadedTools {
    /// It takes the place of any earlier tool of its name.
    pub fn load(&mut self, tool: Tool) -> String {
        let text = format!("You can now call this function:\n{}", tool.definition());
        self.0.insert(tool.name.clone(), (tool, true));
        text
    }

    /// For a tool whose definition the model has seen.
    pub fn load_again(&mut self, name: &str) -> String {
        self.0.entry(name.into()).and_modify(|(_, is_callable)| *is_callable = true);
        format!("You can now call the function `{name}`.")
    }

    pub fn unload(&mut self, name: &str) -> String {
        self.0.entry(name.into()).and_modify(|(_, is_callable)| *is_callable = false);
        format!("You can no longer call the function `{name}`.")
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub fn callable(self) -> Vec<Tool> {
        self.0.into_values().filter_map(|(tool, is_callable)| is_callable.then_some(tool)).collect()
    }
}
