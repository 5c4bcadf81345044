//! OpenAI's *custom* tools, which take free text. Open models know only functions, so they see one whose sole argument is that text.

use relay_model::ToolCall;
use serde_json::{Value, json};

use crate::error::ApiError;

const ARGUMENT: &str = "input";

/// The function that stands for a `tool`. Its grammar is shown to the model, and not enforced.
pub fn as_function(tool: &Value) -> Result<Value, ApiError> {
    let format = &tool["format"];
    let grammar = format.get("grammar").unwrap_or(format);
    let rule = match (format["type"].as_str(), grammar["syntax"].as_str().zip(grammar["definition"].as_str()))
    {
        (None | Some("text"), None) => String::new(),
        (Some("grammar"), Some((syntax, definition))) => {
            format!(" It must follow this {syntax} grammar:\n{definition}")
        }
        _ => {
            let advice =
                "a custom tool's `format` is `text`, or a `grammar` with its `syntax` and `definition`";
            return Err(ApiError::bad_field("tools", advice));
        }
    };
    let text =
        json!({"type": "string", "description": format!("The tool's whole input, as plain text.{rule}")});
    let parameters = json!({"type": "object", "properties": {ARGUMENT: text}, "required": [ARGUMENT]});
    Ok(
        json!({"type": "function", "name": tool["name"], "description": tool["description"], "parameters": parameters}),
    )
}

/// The arguments of a call whose text is `input`.
pub fn arguments(input: &Value) -> String {
    json!({ARGUMENT: input}).to_string()
}

/// The other way. A call that was cut short has no text, since a part of one might be run.
pub fn input(call: &ToolCall) -> String {
    let arguments: Value = serde_json::from_str(&call.arguments).unwrap_or_default();
    arguments[ARGUMENT].as_str().unwrap_or_default().into()
}
