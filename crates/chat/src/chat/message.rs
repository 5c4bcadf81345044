//! The parts of a conversation. They read OpenAI's JSON.

use super::json::Json;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

/// In bytes, for a tool and for a call.
pub(super) const LONGEST_NAME: usize = 128;

/// One turn of a conversation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "MessageJson")]
pub struct ChatMessage {
    /// Who speaks: usually `system`, `user`, `assistant` or `tool`.
    pub role: String,
    /// What they say.
    pub content: String,
    /// What the assistant thought first. The template decides whether the model sees it again.
    pub thoughts: String,
    /// The tools that the assistant calls.
    pub tool_calls: Vec<ToolCall>,
    /// The call whose result this is.
    pub tool_call_id: Option<String>,
    /// The speaker's or the tool's name.
    pub name: Option<String>,
}

#[derive(Deserialize)]
struct MessageJson {
    role: String,
    #[serde(default, deserialize_with = "text_of_content")]
    content: String,
    /// DeepSeek's, vLLM's and Ollama's names for the thoughts. Some clients send several.
    reasoning_content: Option<String>,
    reasoning: Option<Value>,
    thinking: Option<Value>,
    tool_calls: Option<Vec<ToolCall>>,
    tool_call_id: Option<String>,
    name: Option<String>,
    #[serde(flatten)]
    rest: serde_json::Map<String, Value>,
}

/// Fields of a message that the model would have to be shown, or that ask for it to be continued.
const UNSUPPORTED: &str = "function_call images videos audio files attachments refusal prefix partial tools";

impl TryFrom<MessageJson> for ChatMessage {
    type Error = String;

    fn try_from(json: MessageJson) -> Result<ChatMessage, String> {
        let says_nothing =
            |value: &Value| [Value::Null, json!(false), json!(""), json!([]), json!({})].contains(value);
        if let Some(field) =
            UNSUPPORTED.split(' ').find(|field| !json.rest.get(*field).is_none_or(says_nothing))
        {
            return Err(format!("a message's `{field}` is not supported"));
        }
        let MessageJson { role, content, tool_calls, tool_call_id, name, .. } = json;
        // Ollama's name for it.
        let name = json.rest.get("tool_name").and_then(Value::as_str).map(str::to_owned).or(name);
        let others =
            [json.reasoning, json.thinking].into_iter().filter_map(|it| Some(it?.as_str()?.to_owned()));
        let thoughts = json.reasoning_content.into_iter().chain(others).find(|text| !text.is_empty());
        let (thoughts, tool_calls) = (thoughts.unwrap_or_default(), tool_calls.unwrap_or_default());
        Ok(ChatMessage { role, content, thoughts, tool_calls, tool_call_id, name })
    }
}

/// How a template wants to be given a turn that has calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CallShape {
    /// The arguments as text rather than as an object.
    pub has_string_arguments: bool,
    pub has_null_content: bool,
    /// Ids such as `functions.NAME:0`. Kimi's templates write a call's id and not its name.
    pub has_named_ids: bool,
}

impl CallShape {
    /// What a template gets for the `id` that we gave a call of the tool `name`.
    fn id(self, id: &str, name: &str) -> String {
        let number = id.strip_prefix(ID_STEM).and_then(|digits| digits.parse::<usize>().ok()?.checked_sub(1));
        match number.filter(|_| self.has_named_ids) {
            Some(number) => format!("functions.{name}:{number}"),
            None => id.into(),
        }
    }
}

/// Our ids for calls are this and a number, from 1 on.
pub(super) const ID_STEM: &str = "call";

impl ChatMessage {
    /// A turn that is only text.
    pub fn new(role: impl Into<String>, content: impl Into<String>) -> ChatMessage {
        ChatMessage { role: role.into(), content: content.into(), ..ChatMessage::default() }
    }

    /// `developer` is OpenAI's newer name for the same thing, and few templates know it.
    pub(super) fn is_system(&self) -> bool {
        self.role == "system" || self.role == "developer"
    }

    /// Templates test whether a field is there, so empty ones are left out.
    pub(super) fn to_json(&self, shape: CallShape) -> Value {
        let role = if self.is_system() { "system" } else { &self.role };
        let mut json = json!({"role": role, "content": self.content});
        if !self.tool_calls.is_empty() {
            json["tool_calls"] = self.tool_calls.iter().map(|call| call.to_json(shape)).collect();
            if shape.has_null_content {
                json["content"] = Value::Null;
            }
        }
        if !self.thoughts.is_empty() {
            // gpt-oss's template reads the second, and most others the first.
            for field in ["reasoning_content", "thinking"] {
                json[field] = self.thoughts.as_str().into();
            }
        }
        let call_id =
            self.tool_call_id.as_ref().map(|id| shape.id(id, self.name.as_deref().unwrap_or_default()));
        for (field, value) in [("tool_call_id", &call_id), ("name", &self.name)] {
            if let Some(value) = value {
                json[field] = value.as_str().into();
            }
        }
        json
    }
}

/// The assistant's call of a tool.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(from = "CallJson")]
pub struct ToolCall {
    /// What its result refers to it by.
    pub id: String,
    /// The tool's.
    pub name: String,
    /// A JSON object, as text.
    pub arguments: String,
}

#[derive(Deserialize)]
struct CallJson {
    #[serde(default)]
    id: String,
    function: FunctionJson,
}

#[derive(Deserialize)]
struct FunctionJson {
    name: String,
    /// Text in OpenAI's API, and an object in transformers.
    #[serde(default)]
    arguments: Value,
}

impl From<CallJson> for ToolCall {
    fn from(CallJson { id, function: FunctionJson { name, arguments } }: CallJson) -> ToolCall {
        let arguments = match arguments {
            Value::String(text) => text,
            Value::Null => "{}".into(),
            object => object.to_string(),
        };
        ToolCall { id, name, arguments }
    }
}

impl ToolCall {
    /// Its arguments, unless they are no JSON object, as after a call that `max_tokens` cut short. They stay text,
    /// since a `Value` would round their numbers.
    pub fn whole_arguments(&self) -> Option<&str> {
        let json: &RawValue = serde_json::from_str(&self.arguments).ok()?;
        Some(json.get()).filter(|text| text.starts_with('{'))
    }

    /// As a prompt has them. Templates need an object, so anything else is put into one, as text. To refuse it would end
    /// the conversation of an agent whose call was once cut short.
    pub(super) fn spaced_arguments(&self) -> String {
        match self.whole_arguments().and_then(Json::parse) {
            Some(object) => object.spaced(),
            None if matches!(self.arguments.trim(), "" | "null") => "{}".into(),
            None => Json::from(json!({"invalid_arguments": self.arguments})).spaced(),
        }
    }

    /// The arguments are text here. Where a template wants an object, that is made as it runs.
    fn to_json(&self, shape: CallShape) -> Value {
        let (id, arguments) = (shape.id(&self.id, &self.name), self.spaced_arguments());
        json!({"id": id, "type": "function", "function": {"name": self.name, "arguments": arguments}})
    }
}

/// A function that the assistant may call.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Value")]
pub struct Tool {
    /// What it is called by.
    pub name: String,
    /// Tells the model what it is for.
    pub description: String,
    /// The JSON schema of its arguments.
    pub parameters: Value,
    /// Refuse a schema that cannot be enforced in full, rather than enforce what can be.
    pub strict: bool,
}

/// Chat requests nest a tool's fields under `function`, and the Responses API does not.
impl TryFrom<Value> for Tool {
    type Error = String;

    fn try_from(tool: Value) -> Result<Tool, String> {
        if !tool["type"].is_null() && tool["type"] != "function" {
            return Err(format!("only functions are supported, not tools of type {}", tool["type"]));
        }
        let function = tool.get("function").unwrap_or(&tool);
        let name = function["name"].as_str().unwrap_or_default();
        let is_allowed = |letter: char| letter.is_ascii_alphanumeric() || "_-.:/".contains(letter);
        if !(1..=LONGEST_NAME).contains(&name.len()) || !name.chars().all(is_allowed) {
            return Err("a tool needs a name of up to 128 letters, digits and `_-.:/`".into());
        }
        let parameters = match &function["parameters"] {
            Value::Null if !(function["input_schema"].is_null() && tool["parameters"].is_null()) => {
                return Err(format!(
                    "give the schema of `{name}` as `parameters` beside its name, not as `input_schema` or outside"
                ));
            }
            Value::Null => json!({"type": "object", "properties": {}}),
            schema @ Value::Object(_) => schema.clone(),
            _ => return Err(format!("the parameters of `{name}` must be a JSON schema")),
        };
        // Some clients put these beside `function`.
        let setting = |key| if function[key].is_null() { &tool[key] } else { &function[key] };
        let description = Option::deserialize(setting("description"))
            .map_err(|_| format!("the `description` of `{name}` must be text"))?;
        let strict = Option::deserialize(setting("strict"))
            .map_err(|_| format!("`strict` of `{name}` must be true or false"))?;
        Ok(Tool {
            name: name.into(),
            description: description.unwrap_or_default(),
            parameters,
            strict: strict == Some(true),
        })
    }
}

impl Tool {
    /// One line of JSON that tells a model of it.
    pub fn definition(&self) -> String {
        Json::from(self.to_json()).spaced()
    }

    pub(super) fn to_json(&self) -> Value {
        let Tool { name, description, parameters, .. } = self;
        json!({"type": "function", "function": {"name": name, "description": description, "parameters": parameters}})
    }
}

/// Whether the assistant must call a tool.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Value")]
pub enum ToolChoice {
    /// It must not.
    None,
    /// The model decides.
    Auto,
    /// It must call some tool.
    Required,
    /// It must call this one, once.
    Named(String),
}

impl TryFrom<Value> for ToolChoice {
    type Error = &'static str;

    fn try_from(choice: Value) -> Result<ToolChoice, Self::Error> {
        match (choice.as_str(), choice.get("function").unwrap_or(&choice)["name"].as_str()) {
            (Some("none"), _) => Ok(ToolChoice::None),
            (Some("auto"), _) => Ok(ToolChoice::Auto),
            (Some("required"), _) => Ok(ToolChoice::Required),
            (_, Some(name)) => Ok(ToolChoice::Named(name.into())),
            _ => Err("give `none`, `auto`, `required`, or one function by its name"),
        }
    }
}

/// The form of an answer.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Value")]
pub enum ResponseFormat {
    /// Any.
    Text,
    /// JSON that follows this schema.
    Json(Value),
}

/// Chat requests nest the schema under `json_schema`, and the Responses API and Anthropic's do not.
impl TryFrom<Value> for ResponseFormat {
    type Error = &'static str;

    fn try_from(format: Value) -> Result<ResponseFormat, Self::Error> {
        match (format["type"].as_str(), &format.get("json_schema").unwrap_or(&format)["schema"]) {
            (Some("text"), _) => Ok(ResponseFormat::Text),
            (Some("json_object"), Value::Null) => Ok(ResponseFormat::Json(json!({"type": "object"}))),
            (Some("json_object" | "json_schema"), schema @ Value::Object(_)) => {
                Ok(ResponseFormat::Json(schema.clone()))
            }
            _ => Err("give the type `text`, `json_object`, or `json_schema` with a schema"),
        }
    }
}

/// Content is text, null, or a list of parts that are text.
fn text_of_content<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "a message's content must be text")]
    enum Content {
        Text(String),
        Parts(Vec<Part>),
    }
    #[derive(Deserialize)]
    struct Part {
        text: String,
    }
    Ok(match Option::deserialize(deserializer)? {
        None => String::new(),
        Some(Content::Text(text)) => text,
        Some(Content::Parts(parts)) => parts.into_iter().map(|part| part.text).collect::<Vec<_>>().join("\n"),
    })
}
