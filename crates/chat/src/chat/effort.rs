//! Each API names efforts of thought in its own way, and so does each template. Some templates refuse a name that they do not know.

use super::message::CallShape;
use super::{Chat, ChatMessage, ChatTemplate, template_variables};
use serde_json::{Map, Value};
use std::cmp::Reverse;

const VARIABLE: &str = "reasoning_effort";
const EFFORTS: [&str; 7] = ["none", "minimal", "low", "medium", "high", "xhigh", "max"];

/// The chat's variables for `template`, with the nearest effort that this takes. Of two that are as near, that is the greater.
pub fn fitted_variables(chat: &Chat, template: &ChatTemplate) -> Map<String, Value> {
    let given = &chat.chat_template_kwargs;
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
