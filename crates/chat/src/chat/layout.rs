//! Gets all of a conversation through a template.
//!
//! Many templates leave out what they did not expect, and raise no error: a second system message, a turn's second call,
//! the words before a call. So each conversation is first rendered with a mark on each of its parts. While one is
//! missing, the conversation is laid out in a plainer way. If none is left, it is refused.

use super::call_format::Support;
use super::message::CallShape;
use super::prefix::{disturbs, late_systems, without_late_systems};
use super::{
    CallFormat, Chat, ChatMessage, ChatTemplate, Nesting, ThoughtFormat, Tool, harmony, plainer,
    template_variables, typescript,
};
use crate::InputError;
use serde_json::{Map, Value};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// This and a number of seven digits begin the name of a call, to show where its preamble belongs.
const PLACE: &str = "80917263545463728190";
const MARK_DIGITS: usize = 7;

/// What the model must be shown. Thoughts are not among it: the template decides about those.
#[derive(Clone, Copy)]
enum Part {
    /// The text of the message with this index.
    Text(usize),
    Call,
    Tool,
    /// A speaker's name. Few templates have a place for one, so its loss is only reported.
    Name,
}

/// How a conversation is rewritten for its template. The default changes nothing.
#[derive(Clone, Default, PartialEq)]
struct Layout {
    system: System,
    /// The messages whose text the template drops because they have calls. We write it in before those.
    preambles: BTreeSet<usize>,
    /// Such a text becomes a turn of its own instead.
    has_preambles_apart: bool,
    has_one_call_per_turn: bool,
    /// The tools are listed in the system message.
    describes_tools: bool,
    /// Calls and results are written as text.
    spells_out: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum System {
    #[default]
    AsGiven,
    /// Only those that open the conversation stay what they are.
    NoneLate,
    /// And those are joined, as is each run of the user's messages.
    OnlyFirst,
    None,
}

pub(super) struct Renderer<'a> {
    pub chat: &'a Chat,
    pub template: &'a ChatTemplate,
    /// The chat's own, as the template takes them.
    pub variables: Map<String, Value>,
    pub thoughts: ThoughtFormat,
    pub calls: Option<&'a CallFormat>,
    /// Of the chat's [marks](stem_of_marks).
    pub stem: String,
    /// Whether the last rendering left out a speaker's name.
    pub lacks_names: Cell<bool>,
}

impl Renderer<'_> {
    /// The text of `messages` and the chat's tools, and the generation prompt if it `opens_turn`.
    pub fn render(&self, messages: &[ChatMessage], opens_turn: bool) -> Result<String, InputError> {
        let is_harmony = self.thoughts == ThoughtFormat::Harmony;
        // Its template names each result after the latest call.
        let joined =
            is_harmony.then(|| plainer::with_turns_joined(messages, |turn| !turn.tool_calls.is_empty()));
        let (messages, tools) = (joined.as_deref().unwrap_or(messages), &self.chat.tools);
        let support = self.calls.map(|calls| calls.support);
        let is_disturbed = late_systems(messages).next().is_some() && disturbs(self, messages[0].is_system());
        let first = Layout {
            system: if is_disturbed { System::NoneLate } else { System::AsGiven },
            describes_tools: matches!(support, Some(Support::None | Support::History(_))),
            spells_out: support == Some(Support::None),
            has_preambles_apart: is_harmony,
            ..Layout::default()
        };
        let is_refused =
            |outcome: &Result<String, InputError>| matches!(outcome, Err(InputError::Chat { .. }));
        let outcome = self.search(first.clone(), messages, tools, opens_turn);
        if !is_refused(&outcome) {
            return outcome;
        }
        // A template does not say what it objects to in a way that we can read, so each plainer form is tried in turn.
        let (plain, plain_tools) = (
            plainer::messages(messages),
            Vec::from_iter(tools.iter().map(if is_harmony { plainer::tool } else { Tool::clone })),
        );
        let single =
            Layout { has_one_call_per_turn: plain.iter().any(|it| it.tool_calls.len() > 1), ..first.clone() };
        let described =
            Layout { describes_tools: first.describes_tools || !tools.is_empty(), ..single.clone() };
        let mut layouts = vec![first, single, described];
        layouts.dedup();
        let untried = layouts.into_iter().skip((plain == messages && plain_tools == *tools).into());
        untried
            .map(|it| {
                let tools = if it.describes_tools { tools } else { &plain_tools };
                self.search(it, &plain, tools, opens_turn)
            })
            .find(|it| !is_refused(it))
            .unwrap_or(outcome)
    }

    /// The template's own text for `messages` and `tools`, whatever it loses.
    pub fn render_as_given(&self, messages: &[ChatMessage], tools: &[Tool]) -> Option<String> {
        self.render_as(&Layout::default(), messages, tools, true).ok()
    }

    /// The same as [`render`](Self::render) in the first layout, from this one on, that loses nothing.
    fn search(
        &self,
        mut layout: Layout,
        messages: &[ChatMessage],
        tools: &[Tool],
        opens_turn: bool,
    ) -> Result<String, InputError> {
        let stem = &self.stem;
        let (marked, marked_tools, parts) = mark(messages, tools, stem);
        let (mut first_refusal, mut has_lost, system) = (None, false, layout.system);
        // Each round takes one step of a few that are never taken back.
        loop {
            let (refusal, next) = match self.render_as(&layout, &marked, &marked_tools, opens_turn) {
                Ok(text) => {
                    let mut lost = unmarked(&text, &parts, stem);
                    self.lacks_names.set(lost.extract_if(.., |it| matches!(it, Part::Name)).count() > 0);
                    if layout.system == System::AsGiven {
                        lost.extend(moved_forward(&text, &parts, stem, messages));
                    }
                    lost.extend(behind_results(&text, &parts, stem, messages));
                    // A template that repeats a call's name must not be left with our number in it.
                    if !layout.has_preambles_apart && text.contains(PLACE) {
                        lost.extend(layout.preambles.iter().map(|&index| Part::Text(index)));
                    }
                    let Some(&first) = lost.first() else {
                        return self.render_as(&layout, messages, tools, opens_turn);
                    };
                    has_lost = true;
                    (leaves_out(first, messages), layout.showing(&lost, messages))
                }
                // Some templates refuse a system message, or a second one, or two turns of one speaker. Agents send all three.
                Err(objection @ InputError::Chat { .. }) => (objection, layout.with_fewer_systems(messages)),
                Err(error) => return Err(error),
            };
            let refusal = first_refusal.get_or_insert(refusal);
            let may_spell_out = has_lost && self.calls.is_some() && !layout.spells_out;
            let spelt_out =
                || Layout { system, spells_out: true, describes_tools: true, ..Layout::default() };
            layout = next.or_else(|| may_spell_out.then(spelt_out)).ok_or_else(|| refusal.clone())?;
        }
    }

    fn render_as(
        &self,
        layout: &Layout,
        messages: &[ChatMessage],
        mut tools: &[Tool],
        opens_turn: bool,
    ) -> Result<String, InputError> {
        let is_harmony = self.thoughts == ThoughtFormat::Harmony;
        let (mut messages, mut preambles) = (messages.to_vec(), BTreeMap::new());
        if layout.has_preambles_apart {
            messages = with_preambles_apart(messages, &layout.preambles, is_harmony);
        } else {
            for &index in &layout.preambles {
                let ChatMessage { content, tool_calls, .. } = &mut messages[index];
                tool_calls[0].name.insert_str(0, &format!("{PLACE}{index:0MARK_DIGITS$}"));
                preambles.insert(index, std::mem::take(content));
            }
        }
        if is_harmony {
            messages.iter_mut().for_each(harmony::merge_preamble);
            if layout.spells_out {
                messages = messages.into_iter().flat_map(harmony::with_thoughts_apart).collect();
            }
        }
        if layout.has_one_call_per_turn {
            messages = one_call_per_turn(messages);
        }
        let mut shape = CallShape::default();
        if let Some(calls) = self.calls {
            match calls.support {
                Support::History(wanted) | Support::Full(wanted) if !layout.spells_out => shape = wanted,
                _ => messages = calls.spell_out(messages),
            }
            if layout.describes_tools && !tools.is_empty() {
                calls.describe(tools, layout.spells_out, &mut messages);
                // A template that lists no tools may still ask for them. DeepSeek V4's then keeps all thoughts.
                if layout.spells_out || !matches!(calls.support, Support::History(_)) {
                    tools = &[];
                }
            }
        }
        if layout.system != System::AsGiven {
            messages = without_late_systems(messages);
        }
        if matches!(layout.system, System::OnlyFirst | System::None) {
            messages = alternating(&messages, layout.system == System::OnlyFirst);
        }
        let answers = messages.iter_mut().filter(|it| it.role == "assistant");
        let wedge = format!("{}{}", self.stem, "9".repeat(MARK_DIGITS));
        answers.for_each(|answer| self.thoughts.hide_mentions(&mut answer.content, &wedge));
        let mut variables = self.variables.clone();
        variables.extend(template_variables(&messages, tools, shape));
        self.thoughts.translate(&mut variables);
        if self.template.source.contains(typescript::VARIABLE) {
            variables["tools"].sort_all_objects();
            variables
                .extend(typescript::declare(tools).map(|text| (typescript::VARIABLE.into(), text.into())));
        }
        variables.insert("add_generation_prompt".into(), opens_turn.into());
        let text = self.template.render(variables, shape, self.chat.created)?.replace(&wedge, "");
        Ok(match self.calls.filter(|_| !layout.preambles.is_empty()) {
            None => text,
            Some(_) if is_harmony => harmony::restore_preambles(&text),
            Some(calls) => write_in(&text, preambles, calls),
        })
    }
}

impl Layout {
    /// The next one to try when these parts are `lost`.
    fn showing(&self, lost: &[Part], messages: &[ChatMessage]) -> Option<Layout> {
        let mut next = self.clone();
        for &part in lost {
            match part {
                Part::Text(index) if !messages[index].tool_calls.is_empty() && !self.spells_out => {
                    if self.preambles.is_empty() {
                        next.preambles.insert(index);
                    } else {
                        next.has_preambles_apart = true;
                    }
                }
                Part::Text(index) if messages[index].role != "tool" => {}
                Part::Text(_) | Part::Call => next.has_one_call_per_turn = true,
                Part::Tool => next.describes_tools = true,
                Part::Name => {}
            }
        }
        if next == *self { self.with_fewer_systems(messages) } else { Some(next) }
    }

    fn with_fewer_systems(&self, messages: &[ChatMessage]) -> Option<Layout> {
        let system = match self.system {
            System::AsGiven if late_systems(messages).next().is_some() => System::NoneLate,
            System::AsGiven | System::NoneLate => System::OnlyFirst,
            System::OnlyFirst => System::None,
            System::None => return None,
        };
        Some(Layout { system, ..self.clone() })
    }
}

/// A mark is this and a number of seven digits. Filters such as `upper`, `trim` and `tojson` leave digits alone. It is
/// a hash of the chat, so that no message can hold the mark of another and hide its loss.
pub(super) fn stem_of_marks(Chat { messages, tools, chat_template_kwargs, .. }: &Chat) -> String {
    let hash = blake3::hash(format!("{messages:?}{tools:?}{chat_template_kwargs:?}").as_bytes());
    format!("{:020}", u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes")))
}

/// Copies in which each part has its mark, and the parts in the order of their marks' numbers.
fn mark(messages: &[ChatMessage], tools: &[Tool], stem: &str) -> (Vec<ChatMessage>, Vec<Tool>, Vec<Part>) {
    let (mut messages, mut tools, mut parts) = (messages.to_vec(), tools.to_vec(), Vec::new());
    let mut add = |text: &mut String, part| {
        *text += &format!("{stem}{:0MARK_DIGITS$}", parts.len());
        parts.push(part);
    };
    for (index, message) in messages.iter_mut().enumerate() {
        if !message.content.trim().is_empty() || message.role == "tool" {
            add(&mut message.content, Part::Text(index));
            // A template may cut a switch such as `/think` off an instruction, and all that follows it.
            if message.is_system() || message.role == "user" {
                let own = message.content[message.content.len() - stem.len() - MARK_DIGITS..].to_owned();
                message.content.insert_str(0, &own);
            }
        }
        if message.role != "tool" {
            message.name.iter_mut().filter(|name| !name.is_empty()).for_each(|name| add(name, Part::Name));
        }
        message.tool_calls.iter_mut().for_each(|call| add(&mut call.name, Part::Call));
    }
    tools.iter_mut().for_each(|tool| add(&mut tool.name, Part::Tool));
    (messages, tools, parts)
}

/// The numbers of the marks in `text`, in their order there.
fn marks_in(text: &str, stem: &str) -> impl Iterator<Item = usize> {
    text.split(stem).skip(1).filter_map(|rest| rest.get(..MARK_DIGITS)?.parse().ok())
}

/// A late system message that `text` has before something that was said earlier. All after it would have to be computed again.
fn moved_forward(text: &str, parts: &[Part], stem: &str, messages: &[ChatMessage]) -> Option<Part> {
    let (late, mut latest) = (BTreeSet::from_iter(late_systems(messages)), None);
    for number in marks_in(text, stem) {
        let Some(&Part::Text(index)) = parts.get(number) else { continue };
        if late.contains(&index) {
            latest = latest.max(Some(index));
        } else if !messages[index].is_system() && latest > Some(index) {
            return latest.map(Part::Text);
        }
    }
    None
}

/// The words before a call that `text` has only after that call's result. Gemma 4's template then ends the turn, and opens no other.
fn behind_results(text: &str, parts: &[Part], stem: &str, messages: &[ChatMessage]) -> Vec<Part> {
    let (mut latest_result, mut seen, mut behind) = (None, BTreeSet::new(), Vec::new());
    for number in marks_in(text, stem).filter(|&number| seen.insert(number)) {
        let Some(&Part::Text(index)) = parts.get(number) else { continue };
        if messages[index].role == "tool" {
            latest_result = latest_result.max(Some(index));
        } else if !messages[index].tool_calls.is_empty() && latest_result > Some(index) {
            behind.push(Part::Text(index));
        }
    }
    behind
}

/// The parts whose marks are not in `text`.
fn unmarked(text: &str, parts: &[Part], stem: &str) -> Vec<Part> {
    let shown = BTreeSet::from_iter(marks_in(text, stem));
    parts.iter().enumerate().filter(|(number, _)| !shown.contains(number)).map(|(_, &part)| part).collect()
}

fn leaves_out(part: Part, messages: &[ChatMessage]) -> InputError {
    let part = match part {
        Part::Text(index) => format!("message {}, whose role is `{:.40}`", index + 1, messages[index].role),
        Part::Call => "a tool call".into(),
        Part::Tool => "a tool".into(),
        Part::Name => "a name".into(),
    };
    InputError::Chat { reason: format!("its template leaves out {part}") }
}

/// Puts each preamble before the opening of the call that has its place, as the model would have written it.
fn write_in(text: &str, mut preambles: BTreeMap<usize, String>, calls: &CallFormat) -> String {
    let mut pieces = text.split(PLACE);
    let mut written = pieces.next().unwrap_or_default().to_owned();
    let mut latest = None;
    for piece in pieces {
        let (number, rest) = piece.split_at_checked(MARK_DIGITS).unwrap_or_default();
        let Some(preamble) = number.parse().ok().and_then(|index| preambles.remove(&index)) else {
            // Gemma 4's template names the call again in its result, and cannot show the words as a turn of their own.
            let is_repeat = latest == Some(number) && matches!(calls.nesting, Some(Nesting::Quoted(_)));
            written.extend(if is_repeat { ["", rest] } else { [PLACE, piece] });
            continue;
        };
        if let Some(before) = written.strip_suffix(&calls.open) {
            latest = Some(number);
            let gap = if calls.marker().is_none() { "\n" } else { "" };
            written.insert_str(before.len(), &(preamble + gap));
        }
        written += rest;
    }
    written
}

fn with_preambles_apart(
    messages: Vec<ChatMessage>,
    indices: &BTreeSet<usize>,
    is_harmony: bool,
) -> Vec<ChatMessage> {
    let mut apart = Vec::new();
    for (index, mut message) in messages.into_iter().enumerate() {
        if indices.contains(&index) {
            let header = if is_harmony { harmony::PREAMBLE } else { "" };
            let text = [header, &std::mem::take(&mut message.content)].concat();
            let thoughts = std::mem::take(&mut message.thoughts);
            apart.push(ChatMessage { thoughts, ..ChatMessage::new(&message.role, text) });
        }
        apart.push(message);
    }
    apart
}

/// Makes a turn of each call, and puts its result right after it. Results that name no call are taken in order.
fn one_call_per_turn(messages: Vec<ChatMessage>) -> Vec<ChatMessage> {
    let (mut rest, mut turns) = (messages.into_iter().peekable(), Vec::new());
    while let Some(mut message) = rest.next() {
        if message.tool_calls.len() < 2 {
            turns.push(message);
            continue;
        }
        let (calls, role) = (std::mem::take(&mut message.tool_calls), message.role.clone());
        let (mut named, mut unnamed) = (BTreeMap::new(), VecDeque::new());
        let ids: BTreeSet<String> = calls.iter().map(|call| call.id.clone()).collect();
        while let Some(result) = rest.next_if(|next| next.role == "tool") {
            match result.tool_call_id.clone().filter(|id| ids.contains(id)) {
                Some(id) => named.entry(id).or_insert_with(Vec::new).push(result),
                None => unnamed.push_back(result),
            }
        }
        for call in calls {
            let results = named.remove(&call.id).unwrap_or_else(|| Vec::from_iter(unnamed.pop_front()));
            // The first keeps the turn's text and thoughts.
            let turn = std::mem::replace(&mut message, ChatMessage::new(&role, ""));
            turns.push(ChatMessage { tool_calls: vec![call], ..turn });
            turns.extend(results);
        }
        turns.extend(unnamed);
    }
    turns
}

/// Joins each run of system or user messages. A system message becomes the user's, unless it may open the conversation.
fn alternating(messages: &[ChatMessage], has_system: bool) -> Vec<ChatMessage> {
    let opening = messages.iter().take_while(|it| has_system && it.is_system()).count();
    let mut joined: Vec<ChatMessage> = Vec::new();
    for (index, message) in messages.iter().enumerate() {
        if !message.is_system() && message.role != "user" {
            joined.push(message.clone());
            continue;
        }
        let role = if index < opening { "system" } else { "user" };
        match joined.last_mut().filter(|last| last.role == role) {
            Some(last) => last.content += &format!("\n\n{}", message.content),
            None => joined.push(ChatMessage { role: role.into(), ..message.clone() }),
        }
    }
    joined
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::{Value, json};

    const TOOLS: &str = "{% for t in tools %}({{ t.function.name }}{{ t.function.description }}){% endfor %}";
    const CALLS: &str = "{% for c in m.tool_calls %}<c>{{ c.function | tojson }}</c>{% endfor %}";

    fn turns(filter: &str, turn: &str) -> String {
        format!("{{% for m in messages {filter} %}}[{{{{ m.role }}}}]{turn}<end>{{% endfor %}}")
    }

    fn prompt(source: &str, messages: Value) -> Result<String, InputError> {
        let chat = json!({"messages": messages, "tools": [{"name": "shell"}]});
        let template = ChatTemplate::new(Some(source), "", "", vec!["<end>".into()]);
        Ok(serde_json::from_value::<Chat>(chat).unwrap().prompt_text(&template, &Default::default())?.0)
    }

    fn said(role: &str, content: &str) -> Value {
        json!({"role": role, "content": content})
    }

    /// An agent's conversation. The results of its two calls come in the other order.
    fn agent() -> Value {
        let call =
            |id: &str| json!({"id": id, "function": {"name": format!("tool_{id}"), "arguments": "{}"}});
        let result =
            |id: &str| json!({"role": "tool", "tool_call_id": id, "content": format!("Result {id}.")});
        json!([
            said("system", "First rule."), said("developer", "Second rule."), said("user", "Question."),
            {"role": "assistant", "content": "Preamble.", "tool_calls": [call("a"), call("b")]},
            result("b"), result("a"), said("developer", "Late rule."), said("user", "Question."),
        ])
    }

    #[test]
    fn whatever_a_template_would_leave_out_is_shown_in_another_way() {
        let whole = format!("{{{{ m.content }}}}{CALLS}");
        let others = turns("if m.role != 'system'", &whole);
        let systems = "messages | selectattr('role', 'eq', 'system') | map(attribute='content') | list";
        let templates = [
            format!("{TOOLS}{{{{ ({systems})[0] }}}}{others}"),
            format!("{{{{ ({systems})[-1] }}}}{others}"),
            format!("{TOOLS}{others}"),
            format!("{{% if messages | length < 3 %}}{{{{ tools }}}}{{% endif %}}{}", turns("", &whole)),
            TOOLS.to_owned() + &turns("", &whole.replace("m.tool_calls", "(m.tool_calls or [])[:1]")),
            TOOLS.to_owned() + &turns("", &format!("{{{{ m.content if not m.tool_calls }}}}{CALLS}")),
            TOOLS.to_owned() + &turns("if m.role != 'tool'", &whole),
        ];
        for source in templates {
            let text = prompt(&source, agent()).unwrap();
            let parts =
                "First rule.,Second rule.,Late rule.,Preamble.,tool_a,tool_b,Result a.,Result b.,shell";
            assert!(parts.split(',').all(|part| text.matches(part).count() == 1), "{source}\n{text}");
            let has_mark = text.as_bytes().windows(MARK_DIGITS).any(|run| run.iter().all(u8::is_ascii_digit));
            assert!(text.matches("Question.").count() == 2 && !has_mark, "{source}\n{text}");
        }
    }

    #[test]
    fn a_template_that_shows_everything_gets_the_conversation_with_its_results_in_order() {
        let source = TOOLS.to_owned() + &turns("", &format!("{{{{ m.content }}}}{CALLS}"));
        let text = prompt(&source, agent()).unwrap();
        assert!(text.starts_with("(shell)[system]First rule.<end>[system]Second rule.<end>"), "{text}");
        assert!(
            text.contains("</c><end>[tool]Result a.<end>[tool]Result b.<end>[system]Late rule."),
            "{text}"
        );
    }

    #[test]
    fn the_words_before_a_call_stay_in_its_turn() {
        let source =
            TOOLS.to_owned() + &turns("", &format!("{{{{ m.content if not m.tool_calls }}}}{CALLS}"));
        let text = prompt(&source, agent()).unwrap();
        assert!(text.contains(r#"[assistant]Preamble.<c>{"name": "tool_a""#), "{text}");
    }

    #[test]
    fn harmony_gets_each_call_with_its_result_and_a_preamble_in_its_channel() {
        let turn = "{% if m.tool_calls %}{# <|channel|>analysis<|message|> #}{{ m.tool_calls[0].function.name }}\
                    {% elif m.role == 'assistant' %}<|channel|>final<|message|>{{ m.content }}\
                    {% else %}{{ m.content }}{% endif %}";
        let text = prompt(&(TOOLS.to_owned() + &turns("", turn)), agent()).unwrap();
        let expected = "[assistant]<|channel|>commentary<|message|>Preamble.<end>\
                        [assistant]tool_a<end>[tool]Result a.<end>[assistant]tool_b<end>[tool]Result b.<end>";
        assert!(text.contains(expected), "{text}");
    }

    #[test]
    fn a_message_that_holds_the_marks_of_another_chat_hides_no_loss() {
        let chat = |question: &str| {
            json!([said("system", "First rule."), said("system", "Second rule."), said("user", question)])
        };
        let telltale =
            prompt("{{ raise_exception(messages[1].content) }}", chat("")).unwrap_err().to_string();
        let source = turns("if m.role != 'system' or m is sameas messages[0]", "{{ m.content }}");
        let mark = telltale.split_once("Second rule.").unwrap().1;
        let text = prompt(&source, chat(mark)).unwrap();
        assert!(text.contains("Second rule."), "{text}");
    }

    #[test]
    fn arguments_that_are_no_object_are_shown_as_text() {
        let source = turns("", &format!("{{{{ m.content }}}}{CALLS}"));
        for (arguments, shown) in [
            (json!(r#"{"city": "Os"#), r#"{"invalid_arguments": "{\"city\": \"Os"}"#),
            (json!([1, 2]), r#"{"invalid_arguments": "[1,2]"}"#),
            (json!(""), "{}"),
        ] {
            let call = json!({"function": {"name": "f", "arguments": arguments}});
            let text = prompt(&source, json!([{"role": "assistant", "tool_calls": [call]}])).unwrap();
            assert!(text.contains(&format!(r#"{{"name": "f", "arguments": {shown}}}"#)), "{text}");
        }
    }

    #[test]
    fn what_cannot_be_shown_is_refused_by_name() {
        let source = turns("if m.role != 'critic'", "{{ m.content }}");
        let refusal = prompt(&source, json!([said("user", "a"), said("critic", "a")])).unwrap_err();
        assert!(refusal.to_string().ends_with("leaves out message 2, whose role is `critic`"), "{refusal}");
    }

    #[test]
    fn a_calls_numbers_reach_the_prompt_as_they_were_written() {
        let numbers = ["94001118992231974228490", &"9".repeat(50), "1e999", "0.10000000000000000001"];
        let in_tags = "{% for c in m.tool_calls %}<f={{ c.function.name }}>{% for k, v in c.function.arguments | items %}\
                       <p={{ k }}>{{ v }}</p>{% endfor %}</f>{% endfor %}";
        let as_text = "{% for c in m.tool_calls %}<c>{{ c.function.name + ' ' + c.function.arguments }}</c>{% endfor %}";
        for (calls, number) in
            [CALLS, in_tags, as_text, ""].iter().flat_map(|it| numbers.map(|number| (it, number)))
        {
            let call = json!({"function": {"name": "f", "arguments": format!("{{\"n\":{number}}}")}});
            let source = turns("", &format!("{{{{ m.content }}}}{calls}"));
            let text = prompt(&source, json!([{"role": "assistant", "tool_calls": [call]}])).unwrap();
            assert!(text.contains(number), "{text}");
        }
    }
}
