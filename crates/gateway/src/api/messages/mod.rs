//! Anthropic's `/v1/messages`.

use axum::Json;
use axum::response::Response;
use axum::response::sse::Event;
use relay_model::{Chat, ChatMessage, ResponseFormat, ThoughtBudget, Tool, ToolCall, ToolChoice};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::fields::says_nothing;
use super::output::{Change, Item, Output};
use super::reply::{Reply, add_proof, typed};
use super::{Fields, order};
use crate::error::ApiError;
use crate::generation::{Finish, Order, Piece, Usage};
use crate::served::Served;
use crate::session::Caller;

#[derive(Deserialize)]
struct Turn {
    role: String,
    content: Content,
    #[serde(flatten)]
    rest: Map<String, Value>,
}

/// What the other APIs' messages have beside their content.
const FOREIGN_KEYS: &str =
    "tool_calls tool_call_id function_call reasoning_content reasoning thinking images";

/// The other APIs read these too, but nothing is missing here without them.
const UNREAD_KEYS: [(&str, &str); 3] =
    [("messages", "name"), ("messages", "tool_name"), ("tools", "function")];

#[derive(Deserialize)]
#[serde(untagged, expecting = "content must be text, or blocks of text, thinking, tool_use and tool_result")]
enum Content {
    Text(String),
    Blocks(Vec<Block>),
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Block {
    Text { text: String },
    ToolUse { id: String, name: String, input: Value },
    ToolResult { tool_use_id: String, content: Option<Content>, is_error: Option<bool> },
    Thinking { thinking: String },
    RedactedThinking {},
}

#[derive(Deserialize)]
struct ToolSpec {
    name: String,
    description: Option<String>,
    input_schema: Value,
    strict: Option<bool>,
}

#[derive(Deserialize)]
struct ChoiceSpec {
    #[serde(flatten)]
    kind: ChoiceKind,
    disable_parallel_tool_use: Option<bool>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum ChoiceKind {
    None,
    Auto,
    Any,
    Tool { name: String },
}

impl Content {
    /// Its tool results as messages of their own, and then the rest as one message of `role`.
    fn into_messages(self, role: &str) -> Vec<ChatMessage> {
        let blocks = match self {
            Content::Text(text) => return vec![ChatMessage::new(role, text)],
            Content::Blocks(blocks) => blocks,
        };
        let (mut messages, mut texts, mut tool_calls) = (Vec::new(), Vec::new(), Vec::new());
        let mut thoughts = Vec::new();
        for block in blocks {
            match block {
                Block::Text { text } => texts.push(text),
                Block::ToolUse { id, name, input } => {
                    // An object has been quoted, so that none of its numbers is rounded.
                    let arguments = input.as_str().map_or_else(|| input.to_string(), Into::into);
                    tool_calls.push(ToolCall { id, name, arguments })
                }
                Block::ToolResult { tool_use_id, content, is_error } => {
                    let result = content.and_then(|content| content.into_messages("tool").pop());
                    let mut result = result.unwrap_or_else(|| ChatMessage::new("tool", ""));
                    // No template has a place for it.
                    if is_error == Some(true) {
                        result.content.insert_str(0, "Error: ");
                    }
                    messages.push(ChatMessage { tool_call_id: Some(tool_use_id), ..result });
                }
                Block::Thinking { thinking } => thoughts.push(thinking),
                Block::RedactedThinking {} => {}
            }
        }
        if messages.is_empty() || !texts.is_empty() || !tool_calls.is_empty() {
            let thoughts = thoughts.join("\n\n");
            messages.push(ChatMessage { thoughts, tool_calls, ..ChatMessage::new(role, texts.join("\n")) });
        }
        messages
    }
}

fn read_chat(fields: &mut Fields) -> Result<Chat, ApiError> {
    let mut chat = order::chat_settings(fields)?;
    for (field, key) in UNREAD_KEYS {
        let mut objects = fields.peek(field).and_then(Value::as_array).into_iter().flatten();
        if objects.any(|object| !says_nothing(&object[key])) {
            // Nobody takes it, so it is named as ignored.
            fields.put(&format!("{field}.{key}"), true.into());
        }
    }
    let system =
        fields.take::<Content>("system")?.into_iter().flat_map(|system| system.into_messages("system"));
    let turns = fields.require::<Vec<Turn>>("messages")?.into_iter();
    let is_given =
        |key: &&str| turns.as_slice().iter().any(|turn| !turn.rest.get(*key).is_none_or(says_nothing));
    if let Some(key) = FOREIGN_KEYS.split(' ').find(is_given) {
        return Err(ApiError::unsupported(format!("messages.{key}")));
    }
    chat.messages = system.chain(turns.flat_map(|turn| turn.content.into_messages(&turn.role))).collect();
    chat.continue_final_message |=
        chat.messages.last().is_some_and(|last| last.role == "assistant" && last.tool_calls.is_empty());

    for ToolSpec { name, description, input_schema, strict } in
        fields.take::<Vec<_>>("tools")?.unwrap_or_default()
    {
        let tool =
            json!({"name": name, "description": description, "parameters": input_schema, "strict": strict});
        chat.tools.push(Tool::try_from(tool).map_err(|problem| ApiError::bad_field("tools", problem))?);
    }
    if let Some(ChoiceSpec { kind, disable_parallel_tool_use }) = fields.take("tool_choice")? {
        chat.parallel_tool_calls &= disable_parallel_tool_use != Some(true);
        chat.tool_choice = match kind {
            ChoiceKind::None => ToolChoice::None,
            ChoiceKind::Auto => ToolChoice::Auto,
            ChoiceKind::Any => ToolChoice::Required,
            ChoiceKind::Tool { name } => ToolChoice::Named(name),
        };
    }
    chat.response_format =
        match (fields.take("output_format")?, fields.take_nested("output_config", "format")?) {
            (Some(format), Some(other)) if format != other => {
                return Err(ApiError::bad_field("output_format", "`output_config` names another format"));
            }
            (format, other) => format.or(other).unwrap_or(ResponseFormat::Text),
        };
    if let Some(effort) = fields.take_nested::<String>("output_config", "effort")? {
        chat.chat_template_kwargs.insert("reasoning_effort".into(), effort.into());
    }
    if fields.peek("thinking").is_some() {
        let is_wanted = match fields.take_nested::<String>("thinking", "type")?.as_deref() {
            Some("enabled" | "adaptive") => true,
            Some("disabled") => false,
            _ => {
                return Err(ApiError::bad_field(
                    "thinking",
                    "give the type `enabled`, `adaptive` or `disabled`",
                ));
            }
        };
        order::set_thinking(&mut chat, is_wanted);
    }
    Ok(chat)
}

pub async fn count_tokens(caller: Caller, fields: Fields) -> Result<Response, ApiError> {
    let ((prompt, _), ignored) = super::read(&caller, fields, |fields, served| {
        let chat = read_chat(fields)?;
        order::chat_prompt(fields, &served.model, (&chat, "messages"))
    })
    .await?;
    Ok(ignored.tell(Json(json!({"input_tokens": prompt.len()}))))
}

pub struct Message {
    id: String,
    model: String,
    created: u64,
    prompt_tokens: u32,
    output: Output,
}

impl Reply for Message {
    type Event = Event;
    const KEEPS_ANSWER: bool = true;
    const ARGUMENTS: Option<&str> = Some("input");

    fn read(fields: &mut Fields, served: &Served, id: u64) -> Result<(Order, Message), ApiError> {
        let (chat, limit) = (read_chat(fields)?, (fields.take("max_tokens")?, "max_tokens"));
        let stops = order::stops(fields, "stop_sequences")?;
        let mut order = Order { stops, ..order::for_chat(fields, served, (&chat, "messages"), limit)? };
        // A budget that cannot be overspent leaves the picking to the last peer, which is faster. A negative one is none.
        let budget =
            fields.take::<i64>("thinking.budget_tokens")?.and_then(|tokens| u32::try_from(tokens).ok());
        if let Some(tokens) = budget.filter(|&tokens| tokens < order.max_tokens) {
            order.thought_budget = ThoughtBudget::new(&served.model, &order.format, tokens)
                .map_err(|error| ApiError::of_text("thinking", error))?;
        }
        let message = Message {
            id: format!("msg_{id:016x}"),
            model: served.model.info().name.clone(),
            created: chat.created,
            prompt_tokens: order.prompts[0].len() as u32,
            output: Output::new(format!("toolu_{id:016x}")),
        };
        Ok((order, message))
    }

    fn whole(mut self, choices: Vec<Piece>) -> Value {
        choices.into_iter().for_each(|piece| drop(self.output.push(piece)));
        self.so_far()
    }

    fn begin(&mut self) -> Vec<Event> {
        vec![typed("message_start", json!({"message": self.so_far()}))]
    }

    fn piece(&mut self, _: usize, piece: Piece) -> Vec<Event> {
        let event = |change| match change {
            Change::Opened(index, item) => {
                let mut block = block(&item);
                if let Some(input) = block.get_mut("input") {
                    *input = json!({});
                }
                typed("content_block_start", json!({"index": index, "content_block": block}))
            }
            Change::MoreThoughts(index, more) => {
                let delta = json!({"type": "thinking_delta", "thinking": more});
                typed("content_block_delta", json!({"index": index, "delta": delta}))
            }
            Change::MoreText(index, text) => typed(
                "content_block_delta",
                json!({"index": index, "delta": {"type": "text_delta", "text": text}}),
            ),
            Change::MoreArguments(index, more) => {
                let delta = json!({"type": "input_json_delta", "partial_json": more});
                typed("content_block_delta", json!({"index": index, "delta": delta}))
            }
            Change::Closed(index, _) => typed("content_block_stop", json!({"index": index})),
        };
        self.output.push(piece).into_iter().map(event).collect()
    }

    fn end(&mut self) -> Vec<Event> {
        let message = self.so_far();
        let delta = json!({"stop_reason": message["stop_reason"], "stop_sequence": message["stop_sequence"]});
        let mut last = json!({"delta": delta, "usage": message["usage"]});
        add_proof(&mut last, &self.output.whole);
        vec![typed("message_delta", last), typed("message_stop", json!({}))]
    }

    fn failure(&mut self, error: &ApiError) -> Event {
        typed("error", error.anthropic_envelope())
    }
}

impl Message {
    fn so_far(&self) -> Value {
        let end = self.output.whole.end.as_ref();
        let (stop_reason, stop_sequence) = match end.map(|end| &end.finish) {
            None => (None, None),
            Some(Finish::Complete) => (Some("end_turn"), None),
            Some(Finish::Called) => (Some("tool_use"), None),
            Some(Finish::Stopped(stop)) => (Some("stop_sequence"), Some(stop)),
            Some(Finish::Length) => (Some("max_tokens"), None),
        };
        let Usage { cached, generated, .. } = end.map(|end| end.usage).unwrap_or_default();
        let mut message = json!({
            "id": self.id, "type": "message", "role": "assistant", "model": self.model, "created": self.created,
            "content": self.output.items.iter().map(block).collect::<Value>(),
            "stop_reason": stop_reason,
            "stop_sequence": stop_sequence,
            // Anthropic leaves the cached tokens out of `input_tokens`.
            "usage": {
                "input_tokens": self.prompt_tokens - cached, "cache_read_input_tokens": cached, "output_tokens": generated,
            },
        });
        if end.is_some() {
            add_proof(&mut message, &self.output.whole);
        }
        message
    }
}

fn block(item: &Item) -> Value {
    match item {
        // Clients demand a signature. Ours is empty, since thoughts that come back are taken as they are.
        Item::Thoughts(thoughts) => json!({"type": "thinking", "thinking": thoughts, "signature": ""}),
        Item::Text(text) => json!({"type": "text", "text": text}),
        Item::Call(call) => {
            json!({"type": "tool_use", "id": call.id, "name": call.name, "input": call.whole_arguments().unwrap_or("{}")})
        }
    }
}
