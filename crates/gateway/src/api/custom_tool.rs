//! OpenAI's *custom* tools, which take free text. Open models know only functions, so they see one whose sole argument is that text.

use relay_chat::{LarkGrammar, ToolCall};
use serde_json::{Value, json};

use crate::error::ApiError;
use crate::schema::InputGrammar;

const ARGUMENT: &str = "input";

/// The function that stands for a `tool`. Its grammar is shown to the model, and enforced if a regular expression can say it.
pub fn as_function(tool: &Value) -> Result<Value, ApiError> {
    let (format, grammar) = (&tool["format"], grammar(tool));
    let rule = match (format["type"].as_str(), grammar["syntax"].as_str().zip(grammar["definition"].as_str()))
    {
        (None | Some("text"), None) => String::new(),
        (Some("grammar"), Some((syntax @ ("lark" | "regex"), definition))) => {
            format!(" It must follow this {syntax} grammar:\n{definition}")
        }
        _ => {
            let advice = "a custom tool's `format` is `text`, or a `grammar` with a `definition` and the `syntax` `lark` or `regex`";
            return Err(ApiError::bad_field("tools", advice));
        }
    };
    let mut text =
        json!({"type": "string", "description": format!("The tool's whole input, as plain text.{rule}")});
    let of_lark = || LarkGrammar(definition(tool, "lark")?).as_regex().filter(|regex| is_cheap(regex));
    if let Some(regex) = definition(tool, "regex").map(String::from).or_else(of_lark) {
        text["pattern"] = as_pattern(&regex).into();
    }
    let parameters = json!({"type": "object", "properties": {ARGUMENT: text}, "required": [ARGUMENT]});
    Ok(
        json!({"type": "function", "name": tool["name"], "description": tool["description"], "parameters": parameters}),
    )
}

/// What each of a `tool`'s inputs is checked against.
pub fn input_grammar(tool: &Value) -> Option<InputGrammar> {
    let regex = definition(tool, "regex").map(|it| InputGrammar::Regex(it.into()));
    regex.or_else(|| Some(InputGrammar::Lark(definition(tool, "lark")?.into())))
}

/// The text of a `tool`'s grammar, if it has this `syntax`.
fn definition<'a>(tool: &'a Value, syntax: &str) -> Option<&'a str> {
    grammar(tool)["definition"].as_str().filter(|_| grammar(tool)["syntax"] == syntax)
}

fn grammar(tool: &Value) -> &Value {
    tool["format"].get("grammar").unwrap_or(&tool["format"])
}

/// A class of Unicode has hundreds of ranges, and each use is compiled anew. A grammar with many is only checked at the end.
fn is_cheap(regex: &str) -> bool {
    const MOST_CLASSES: usize = 4;
    [r"\w", r"\W", r"\d", r"\D", r"\p", r"\P"].iter().flat_map(|class| regex.matches(class)).count()
        <= MOST_CLASSES
}

/// A schema's pattern for the texts that a regex in Rust's syntax matches whole. There `\w` and `\d` reach beyond ASCII.
fn as_pattern(regex: &str) -> String {
    let classes =
        [(r"\w", r"[\pL\pM\p{Nd}_]"), (r"\W", r"[^\pL\pM\p{Nd}_]"), (r"\d", r"\p{Nd}"), (r"\D", r"\P{Nd}")];
    let widened =
        |part: &str| classes.iter().fold(part.to_owned(), |part, (short, long)| part.replace(short, long));
    format!("^(?:{})$", Vec::from_iter(regex.split(r"\\").map(widened)).join(r"\\"))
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
