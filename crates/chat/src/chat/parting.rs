//! Keeps what a chat says from being taken for its markup. Nothing in a request tells a pasted file from its caller's own words,
//! and programs put files into every kind of message. So only the template writes control tokens, and each spelling that it is
//! given gets a [wedge](crate::controls), as under transformers' `sanitize_control_tokens`.

use super::json::{self, Json};
use super::{Chat, ChatMessage, layout, thoughts};
use crate::Model;
use crate::controls::Controls;

/// transformers' name. With `false` among the template's variables, every spelling is its token.
const SWITCH: &str = "sanitize_control_tokens";

/// The default parts nothing.
#[derive(Default)]
pub(super) struct Parting<'a> {
    controls: Option<&'a Controls>,
    pub wedge: String,
}

impl<'a> Parting<'a> {
    pub fn new(chat: &Chat, model: &'a Model) -> Parting<'a> {
        let is_wanted = chat.chat_template_kwargs.get(SWITCH).is_none_or(|it| *it != false);
        Parting { controls: is_wanted.then(|| model.text().controls()), wedge: layout::stem_of_marks(chat) }
    }

    /// The copy of `chat` that its template gets. Only markup that a caller may write itself stays, none of which opens a turn: the tags of
    /// thoughts in an answer, and those of tools in a begun answer or in a chat that [spells out its calls](spells_out_calls).
    pub fn apply(&self, chat: &Chat) -> Chat {
        let mut chat = chat.clone();
        let Some(controls) = self.controls else { return chat };
        let part = |text: &mut String| *text = controls.part(text, &self.wedge, |_| true);
        let is_spelt_out = spells_out_calls(&chat.messages, controls);
        let begun = chat.messages.len().checked_sub(1).filter(|_| chat.continue_final_message);
        for (index, message) in chat.messages.iter_mut().enumerate() {
            let ChatMessage { role, content, thoughts, tool_calls, tool_call_id, name } = message;
            // Templates also call a result's role `ipython`, `function` or `observation`.
            let is_callers = matches!(role.as_str(), "system" | "developer" | "user" | "assistant");
            let is_markup = |spelling: &str| {
                role == "assistant" && thoughts::is_tag(spelling)
                    || is_tool_tag(spelling) && (is_spelt_out && is_callers || begun == Some(index))
            };
            *content = controls.part(content, &self.wedge, |spelling| !is_markup(spelling));
            [role, thoughts].into_iter().chain(tool_call_id).chain(name).for_each(part);
            for call in tool_calls {
                // JSON may have escaped a letter of the spelling, and the template may write the bare string.
                let arguments = Json::parse(&call.spaced_arguments()).expect("they have been made JSON");
                call.arguments = arguments.with_texts(&part).spaced();
                part(&mut call.name);
            }
        }
        for tool in &mut chat.tools {
            part(&mut tool.description);
            tool.parameters.as_object_mut().into_iter().for_each(|it| json::change_texts(it, &part));
        }
        json::change_texts(&mut chat.chat_template_kwargs, &part);
        chat
    }
}

fn is_tool_tag(spelling: &str) -> bool {
    spelling.contains("tool_")
}

/// Whether the caller runs tools by itself: an answer has a call as its text, and the user's next message begins as a result does.
/// No one text can bring that about.
fn spells_out_calls(messages: &[ChatMessage], controls: &Controls) -> bool {
    let first_tag = |message: &ChatMessage| {
        controls.find_in(message.content.trim_start()).find(|(_, it)| is_tool_tag(it)).map(|(at, _)| at)
    };
    messages.array_windows().any(|[answer, result]| {
        (answer.role == "assistant" && result.role == "user")
            && first_tag(answer).is_some()
            && first_tag(result) == Some(0)
    })
}
