//! Each API names efforts of thought in its own way, and so does each template. Some templates refuse a name that they do not know.
//! Many have only a switch, and some of those, such as DeepSeek's and Gemma 4's, think only if it is turned on.

use super::message::CallShape;
use super::{Chat, ChatMessage, ChatTemplate, template_variables};
use serde_json::{Map, Value};
use std::cmp::Reverse;

const VARIABLE: &str = "reasoning_effort";
const EFFORTS: [&str; 7] = ["none", "minimal", "low", "medium", "high", "xhigh", "max"];
/// The second is DeepSeek's name.
const SWITCHES: [&str; 2] = ["enable_thinking", "thinking"];

/// The chat's variables for `template`, with the nearest effort that this takes. Of two that are as near, that is the greater.
pub fn fitted_variables(chat: &Chat, template: &ChatTemplate) -> Map<String, Value> {
    let given = &with_switches(chat.chat_template_kwargs.clone());
    let wanted = given.get(VARIABLE).and_then(|wanted| EFFORTS.iter().position(|effort| wanted == effort));
    let Some(wanted) = wanted.filter(|_| template.source.contains(VARIABLE)) else { return given.clone() };
    let mut ranks = Vec::from_iter(0..EFFORTS.len());
    ranks.sort_by_key(|&rank| (rank.abs_diff(wanted), Reverse(rank)));
    let with_effort = |rank: usize| {
        let mut variables = given.clone();
        variables[VARIABLE] = EFFORTS[rank].into();
        variables
    };
    let is_taken = |variables: &Map<String, Value>| {
        let (mut variables, shape) = (variables.clone(), CallShape::default());
        variables.extend(template_variables(&[ChatMessage::new("user", "?")], &[], shape));
        variables.insert("add_generation_prompt".into(), true.into());
        template.render(variables, shape, chat.created).is_ok()
    };
    ranks.into_iter().map(with_effort).find(is_taken).unwrap_or_else(|| given.clone())
}

/// The effort `none` turns thoughts off and any other turns them on, unless the caller has set a switch.
fn with_switches(mut variables: Map<String, Value>) -> Map<String, Value> {
    let is_set = SWITCHES.iter().any(|&name| variables.contains_key(name));
    if let Some(effort) = variables.get(VARIABLE).and_then(Value::as_str).filter(|_| !is_set) {
        let is_wanted = effort != "none";
        variables.extend(SWITCHES.map(|name| (name.into(), is_wanted.into())));
    }
    variables
}
