//! Each API names efforts of thought in its own way, and so does each template. Some templates refuse a name that they do not know, and
//! others take it for their default, which may be their greatest. Many have only a switch, and some of those, such as DeepSeek's and
//! Gemma 4's, think only if it is turned on. Others have no switch but the effort `none`.

use super::message::CallShape;
use super::{Chat, ChatMessage, ChatTemplate, ThoughtFormat, template_variables};
use crate::InputError;
use serde_json::{Map, Value};
use std::cmp::Reverse;

const VARIABLE: &str = "reasoning_effort";
const EFFORTS: [&str; 7] = ["none", "minimal", "low", "medium", "high", "xhigh", "max"];
const USUAL: &str = "medium";
/// No template has this one.
const NONSENSE: &str = "zq_effort";
/// The second is DeepSeek's name.
const SWITCHES: [&str; 2] = ["enable_thinking", "thinking"];

/// The chat's variables for `template`, with the nearest effort that this takes. Of two that are as near, that is the greater.
pub fn fitted_variables(chat: &Chat, template: &ChatTemplate) -> Result<Map<String, Value>, InputError> {
    let mut probe = Probe {
        template,
        variables: with_switches(chat.chat_template_kwargs.clone()),
        created: chat.created,
    };
    if !template.source.contains(VARIABLE) {
        return Ok(probe.variables);
    }
    let given = probe.variables.get(VARIABLE).and_then(Value::as_str);
    if let Some(wanted) = probe.effort_for_switch().or(given) {
        let effort = probe.nearest(wanted)?.into();
        probe.variables.insert(VARIABLE.into(), effort);
    }
    Ok(probe.variables)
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

struct Probe<'a> {
    template: &'a ChatTemplate,
    variables: Map<String, Value>,
    created: u64,
}

impl Probe<'_> {
    /// The effort that stands for the switch, in a template that has none.
    fn effort_for_switch(&self) -> Option<&'static str> {
        let is_on = SWITCHES.iter().find_map(|&name| self.variables.get(name)?.as_bool())?;
        if ThoughtFormat::of_template(self.template) == ThoughtFormat::Inkling {
            return (!is_on).then_some("none");
        }
        if is_on && self.variables.contains_key(VARIABLE) {
            return None;
        }
        // One that takes any word, as gpt-oss's does, does not tell whether its model can do without thoughts.
        let off = self.with_effort("none").filter(|_| self.with_effort(NONSENSE).is_none())?;
        let [on_text, off_text] = [true, false].map(|it| self.render(SWITCHES.map(|name| (name, it.into()))));
        let is_needed = on_text == off_text && (!is_on || on_text == Some(off));
        is_needed.then_some(if is_on { USUAL } else { "none" })
    }

    fn nearest<'e>(&self, wanted: &'e str) -> Result<&'e str, InputError> {
        let (fallback, text) = (self.with_effort(NONSENSE), self.with_effort(wanted));
        if text.is_some() && text != fallback {
            return Ok(wanted);
        }
        let taken = self.taken(fallback.as_deref());
        let Some(rank) = EFFORTS.iter().position(|&effort| effort == wanted) else {
            // Otherwise it has no effect, or the template says what is wrong with it.
            if text.is_none() || taken.is_empty() {
                return Ok(wanted);
            }
            let known = Vec::from_iter(taken.iter().map(|&rank| EFFORTS[rank])).join(", ");
            let reason = format!("its template has no `{VARIABLE}` of `{wanted:.40}`; give one of {known}");
            return Err(InputError::Chat { reason });
        };
        let nearest = taken.into_iter().min_by_key(|&other| (other.abs_diff(rank), Reverse(other)));
        Ok(nearest.map_or(wanted, |rank| EFFORTS[rank]))
    }

    /// The ranks of the efforts that it has. `fallback` is its text for one that it lacks. That stands for the effort which only it names,
    /// or else for the one that is nearest to the usual and has no text of its own.
    fn taken(&self, fallback: Option<&str>) -> Vec<usize> {
        let texts = (0..EFFORTS.len()).filter_map(|rank| Some((rank, self.with_effort(EFFORTS[rank])?)));
        let (alike, own): (Vec<_>, Vec<_>) = texts.partition(|(_, text)| Some(text.as_str()) == fallback);
        let Some((_, other)) = own.first() else { return Vec::new() };
        let count = |text: &str, effort: &str| {
            text.split(|it: char| !it.is_alphabetic())
                .filter(|word| word.eq_ignore_ascii_case(effort))
                .count()
        };
        let usual = EFFORTS.iter().position(|&effort| effort == USUAL).expect("it is listed");
        let default = alike.iter().min_by_key(|(rank, text)| {
            (count(text, EFFORTS[*rank]) <= count(other, EFFORTS[*rank]), rank.abs_diff(usual))
        });
        let mut ranks = Vec::from_iter(own.iter().chain(default).map(|&(rank, _)| rank));
        ranks.sort_unstable();
        ranks
    }

    fn with_effort(&self, effort: &str) -> Option<String> {
        self.render([(VARIABLE, effort.into())])
    }

    /// The prompt for one question, with these `changes` to the variables.
    fn render(&self, changes: impl IntoIterator<Item = (&'static str, Value)>) -> Option<String> {
        let (mut variables, shape) = (self.variables.clone(), CallShape::default());
        variables.extend(changes.into_iter().map(|(name, value)| (name.into(), value)));
        variables.extend(template_variables(&[ChatMessage::new("user", "?")], &[], shape));
        variables.insert("add_generation_prompt".into(), true.into());
        self.template.render(variables, shape, self.created).ok()
    }
}
