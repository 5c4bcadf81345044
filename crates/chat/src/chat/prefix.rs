//! Keeps a conversation's prompt a prefix of its next turn's, so that its KV cache serves again.

use super::layout::Renderer;
use super::{ChatMessage, Tool};

/// Claude Code begins its system prompt with this and some `key=value;` pairs, which differ between conversations.
const BILLING_LINE: &str = "x-anthropic-billing-header:";

/// Takes out what a system message says to a provider's accounts, and not to the model.
pub(super) fn drop_billing_lines(messages: &mut Vec<ChatMessage>) {
    messages.retain_mut(|message| {
        let is_billed = message.is_system() && message.content.contains(BILLING_LINE);
        if is_billed {
            message.content = message.content.split_inclusive('\n').map(after_billing).collect();
            message.content = message.content.trim_start_matches('\n').into();
        }
        !is_billed || !message.content.is_empty()
    });
}

/// A proxy may have joined the next text to the same `line`.
fn after_billing(line: &str) -> &str {
    let Some(mut rest) = line.strip_prefix(BILLING_LINE) else { return line };
    loop {
        rest = rest.trim_start();
        let pair = rest.split_inclusive([';', ' ']).next().filter(|word| word.contains('='));
        let Some(pair) = pair else { return rest };
        rest = &rest[pair.len()..];
    }
}

/// The indices of the system messages that do not open the conversation.
pub(super) fn late_systems(messages: &[ChatMessage]) -> impl Iterator<Item = usize> {
    let later = messages.iter().enumerate().skip_while(|(_, message)| message.is_system());
    later.filter(|(_, message)| message.is_system()).map(|(index, _)| index)
}

/// Whether one of those changes the prompt's start, or has the tools or the first effort written again. With Muse Glimmer's template it does
/// all three. A made-up conversation tells, so that all turns of the real one are laid out alike.
pub(super) fn disturbs(renderer: &Renderer<'_>, has_first_system: bool) -> bool {
    let turns = ["system", "user", "assistant", "system", "user"]
        .into_iter()
        .zip(0..)
        .skip((!has_first_system).into());
    let mut messages =
        Vec::from_iter(turns.map(|(role, number)| ChatMessage::new(role, format!("zq_{number}"))));
    let tool = |_| Tool::try_from(serde_json::json!({"name": "zq_tool"})).expect("it has a name");
    let tools = Vec::from_iter(renderer.chat.tools.first().map(tool));
    let outline = |messages: &[ChatMessage]| {
        let text = renderer.render_as_given(messages, &tools)?;
        let counts = ["zq_tool", renderer.thoughts.effort_label()].map(|it| text.matches(it).count());
        Some((text.split_once("zq_1")?.0.to_owned(), counts))
    };
    let with = outline(&messages);
    messages.remove(messages.len() - 2);
    with.zip(outline(&messages)).is_some_and(|(with, without)| with != without)
}

/// Makes each late system message the user's. One that follows a tool's result joins that instead, since many templates drop all
/// thoughts before the user's last turn.
pub(super) fn without_late_systems(messages: Vec<ChatMessage>) -> Vec<ChatMessage> {
    let mut kept: Vec<ChatMessage> = Vec::new();
    for message in messages {
        match kept.last_mut().filter(|last| message.is_system() && !last.is_system()) {
            None => kept.push(message),
            Some(last) if last.role == "tool" => last.content += &format!("\n\n{}", message.content),
            Some(_) => kept.push(ChatMessage { role: "user".into(), ..message }),
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use crate::{Chat, ChatTemplate};
    use serde_json::{Value, json};

    const TURN: &str = "[{{ m.role }}]{{ m.content }}{% for c in m.tool_calls %}<c>{{ c.function | tojson }}</c>{% endfor %}<end>";

    fn prompt(source: &str, chat: Value) -> String {
        let template = ChatTemplate::new(Some(source), "", "", vec!["<end>".into()]);
        serde_json::from_value::<Chat>(chat).unwrap().prompt_text(&template, &Default::default()).unwrap().0
    }

    fn each(filter: &str, turn: &str) -> String {
        format!("{{% for m in messages {filter} %}}{turn}{{% endfor %}}")
    }

    fn said(role: &str, content: &str) -> Value {
        json!({"role": role, "content": content})
    }

    #[test]
    fn a_billing_line_is_not_shown() {
        let shown = |role, text: &str| prompt(&each("", TURN), json!({"messages": [said(role, text)]}));
        let line = "x-anthropic-billing-header: cc_version=2.1.a11; cch=00000;";
        for gap in ["\n", "\n\n", " ", ""] {
            assert_eq!(shown("system", &format!("{line}{gap}Be brief.")), "[system]Be brief.<end>");
        }
        assert_eq!(shown("system", &format!("Be\n{line}\nbrief.")), "[system]Be\nbrief.<end>");
        assert!(shown("user", line).contains(line));
    }

    #[test]
    fn a_late_system_message_changes_nothing_before_it_whatever_the_template_does_with_one() {
        let is_late = "m.role == 'system' and not loop.first";
        let last_question = "{% set last = namespace(at=0) %}{% for m in messages %}\
                             {% if m.role == 'user' %}{% set last.at = loop.index %}{% endif %}{% endfor %}";
        let with_thoughts = format!("{{{{ m.reasoning_content if loop.index > last.at }}}}{TURN}");
        let templates = [
            each("", TURN),
            each("if m.role == 'system'", TURN) + &each("if m.role != 'system'", TURN),
            each("", &format!("{{% if {is_late} %}}{{{{ raise_exception('late') }}}}{{% endif %}}{TURN}")),
            last_question.to_owned()
                + &each("", &format!("{{% if not ({is_late}) %}}{with_thoughts}{{% endif %}}")),
        ];
        let messages = [
            said("system", "Rule."),
            said("user", "Context."),
            said("user", "Question."),
            said("system", "Late rule."),
            json!({"role": "assistant", "thinking": "Hm.", "tool_calls": [{"function": {"name": "f"}}]}),
            said("tool", "Result."),
            said("developer", "Later rule."),
        ];
        for source in templates {
            let up_to = |end: usize| {
                prompt(
                    &format!("{{{{ tools }}}}{source}"),
                    json!({"messages": messages[..end], "tools": [{"name": "f"}]}),
                )
            };
            for end in [3, 6] {
                let (before, after) = (up_to(end), up_to(end + 1));
                assert!(after.starts_with(before.trim_end_matches("<end>")), "{before}\n{after}");
                assert!(after.ends_with(" rule.<end>"), "{after}");
            }
        }
    }

    #[test]
    fn a_loaded_tool_can_be_called_and_is_not_listed() {
        let chat = json!({"messages": [said("user", "a")], "tools": [{"name": "find"}], "loaded_tools": [{"name": "fish"}]});
        let text = prompt(&format!("{{{{ tools }}}}{}", each("", TURN)), chat.clone());
        assert!(text.contains("find") && !text.contains("fish"), "{text}");
        assert_eq!(serde_json::from_value::<Chat>(chat).unwrap().callable_tools().count(), 2);
    }
}
