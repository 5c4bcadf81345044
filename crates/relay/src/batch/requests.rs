//! The input file, in OpenAI's batch format.

use std::collections::{BTreeMap, HashMap};

use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::text_files::without_mark;

/// Those whose answers are JSON.
const URLS: [&str; 5] =
    ["/v1/chat/completions", "/v1/completions", "/v1/embeddings", "/v1/responses", "/v1/messages"];

pub struct Request {
    /// Counts from 1.
    pub line: usize,
    pub custom_id: String,
    /// Follows from all else that the line says, so an answer shows which request it is to.
    pub id: String,
    /// The `id` in the answers of earlier releases, which is blind to the order of keys and to the last digits of long numbers.
    loose_id: String,
    pub url: String,
    pub needs: Needs,
    /// As it was written, since a `Value` would round long numbers.
    pub body: Box<RawValue>,
}

/// What decides which holders a request needs.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Needs {
    /// Empty if it names none.
    pub model: String,
    pub verify: Option<bool>,
}

/// A line that gets no answer.
pub struct Failure {
    pub line: usize,
    pub custom_id: Option<String>,
    pub message: String,
    pub is_bad_input: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object with `custom_id`, `url` and `body`")]
struct Line {
    custom_id: String,
    method: Option<String>,
    url: String,
    body: Box<RawValue>,
}

impl Request {
    pub fn is_answered_by(&self, id: &str) -> bool {
        id == self.id || id == self.loose_id
    }

    pub fn failure(&self, message: impl ToString, is_bad_input: bool) -> Failure {
        Failure {
            line: self.line,
            custom_id: Some(self.custom_id.clone()),
            message: message.to_string(),
            is_bad_input,
        }
    }
}

/// Each line of `file` that is not blank.
pub fn read(file: &[u8]) -> impl Iterator<Item = Result<Request, Failure>> {
    let lines = without_mark(file).split(|&byte| byte == b'\n');
    let mut first_lines = HashMap::new();
    lines.zip(1..).filter(|(bytes, _)| !bytes.trim_ascii().is_empty()).map(move |(bytes, line)| {
        let request = parse(bytes, line).map_err(|message| Failure {
            line,
            custom_id: None,
            message,
            is_bad_input: true,
        })?;
        match *first_lines.entry(request.custom_id.clone()).or_insert(line) {
            first if first < line => {
                Err(request.failure(format!("line {first} has the same `custom_id`"), true))
            }
            _ => Ok(request),
        }
    })
}

fn parse(bytes: &[u8], line: usize) -> Result<Request, String> {
    let text = str::from_utf8(bytes).map_err(|_| "it is not UTF-8; save the file as that")?;
    let within_line = |error: serde_json::Error| error.to_string().replace("at line 1 column", "at column");
    let mut json: Value =
        serde_json::from_str(text).map_err(|error| format!("it is not JSON: {}", within_line(error)))?;
    let Line { custom_id, method, url, body } = serde_json::from_str(text).map_err(within_line)?;
    if method.is_some_and(|method| !method.eq_ignore_ascii_case("POST")) {
        return Err("`method` must be POST".into());
    } else if !URLS.contains(&url.as_str()) {
        return Err(format!("`url` must be one of {}", URLS.join(", ")));
    } else if !json["body"].is_object() {
        return Err("`body` must be an object".into());
    } else if json["body"]["stream"] == true {
        return Err("a batch cannot `stream`; leave that out".into());
    }
    json.sort_all_objects();
    let id_of =
        |json: Value| format!("batch_req_{}", &blake3::hash(json.to_string().as_bytes()).to_hex()[..32]);
    Ok(Request {
        line,
        id: id_of(json!([custom_id, url, exactly(&body).map_err(within_line)?])),
        loose_id: id_of(json!([custom_id, url, json["body"]])),
        needs: Needs {
            model: json["body"]["model"].as_str().unwrap_or_default().into(),
            verify: json["body"]["verify"].as_bool(),
        },
        custom_id,
        url,
        body,
    })
}

/// All of a body that a model may see. That includes the order of keys in a schema or a tool, and every digit.
fn exactly(body: &RawValue) -> serde_json::Result<Vec<Value>> {
    let field = |(name, text): (String, &RawValue)| {
        let mut value: Value = serde_json::from_str(text.get())?;
        if let ("messages" | "input", Some(messages)) = (name.as_str(), value.as_array_mut()) {
            messages.iter_mut().filter_map(Value::as_object_mut).for_each(|message| message.sort_keys());
        }
        let numbers = text.get().split(|letter: char| !letter.is_ascii_digit() && letter != '.');
        Ok(json!([name, value, Vec::from_iter(numbers.filter(|digits| digits.len() > f64::DIGITS as usize))]))
    };
    serde_json::from_str::<BTreeMap<_, _>>(body.get())?.into_iter().map(field).collect()
}
