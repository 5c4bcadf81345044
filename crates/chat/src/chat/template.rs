//! A checkpoint's Jinja template, and what it may cost. [`jinja`](super::jinja) runs it.

use super::jinja::{Jinja, Reply, Request};
use super::message::CallShape;
use crate::InputError;
use crate::sandbox::{Cost, Failure, Sandbox, lock};
use serde_json::{Map, Value};
use std::cell::{Cell, OnceCell};
use std::sync::Mutex;
use std::time::Duration;

/// Real templates take dozens of steps a turn. But gpt-oss's looks through all later messages at each call, which takes
/// three steps for each pair of messages. So the limits grow with the pairs, up to so many messages.
const MOST_STEPS: u64 = 5_000_000;
const STEPS_PER_PAIR: u64 = 5;
const MOST_MESSAGES_COUNTED: u32 = 9000;
/// The time is for all renderings that one prompt needs. Those are two to five, and each takes 200 ns for a pair.
const MOST: Cost = Cost { cpu: Duration::from_secs(3), bytes: 256_000_000 };
const CPU_PER_PAIR: Duration = Duration::from_nanos(1500);
/// In a hurry, no conversation gets more.
const MOST_CPU_IN_A_HURRY: Duration = Duration::from_secs(4);
/// From these sizes on, a conversation that costs too much is itself to blame, and not its template.
const MANY_MESSAGES: u32 = 100;
const MANY_BYTES: usize = 128 << 10;
/// A process that has grown larger is not kept for the next prompt.
const MOST_IDLE_BYTES: usize = 50_000_000;

static IDLE: Mutex<Vec<Sandbox<Jinja>>> = Mutex::new(Vec::new());

/// For models without a template: a script whose next line is the assistant's.
pub(super) const PLAIN: &str = "{% for message in messages %}{{ message.role }}: {{ message.content }}\n{% endfor %}\
                     {% if add_generation_prompt %}assistant:{% endif %}";

/// How a model expects a conversation to be written. Each prompt gets its own, since it counts what it has cost.
#[derive(Clone, Debug)]
pub struct ChatTemplate {
    /// In Jinja.
    pub source: String,
    /// The token that starts a text, spelt out. May be empty.
    pub bos_token: String,
    /// The token that ends a text, spelt out. May be empty.
    pub eos_token: String,
    /// All tokens that end a session, spelt out.
    pub(crate) end_tokens: Vec<String>,
    cpu_spent: Cell<Duration>,
    /// Why a rendering had no process. All later ones fail too, or a probe's failure would pass for the template's answer.
    no_process: OnceCell<String>,
    /// What a rendering needed and our Jinja lacks. That must not pass for the template's answer either.
    lack: OnceCell<String>,
    pub(super) is_hurried: bool,
    /// A rendering has failed that would have had more time if there were no hurry.
    pub(super) was_cut_short: Cell<bool>,
}

impl ChatTemplate {
    pub(crate) fn new(
        source: Option<&str>,
        bos_token: &str,
        eos_token: &str,
        end_tokens: Vec<String>,
    ) -> Self {
        let (source, bos_token, eos_token) =
            (source.unwrap_or(PLAIN).into(), bos_token.into(), eos_token.into());
        ChatTemplate {
            source,
            bos_token,
            eos_token,
            end_tokens,
            cpu_spent: Cell::default(),
            no_process: OnceCell::new(),
            lack: OnceCell::new(),
            is_hurried: false,
            was_cut_short: Cell::new(false),
        }
    }

    /// Fails once any rendering has needed what our Jinja lacks.
    pub(super) fn check(&self) -> Result<(), InputError> {
        self.lack.get().map_or(Ok(()), |lack| Err(cannot_run(lack)))
    }

    /// The text for these `variables` at `unix_seconds`. Their calls are in this `shape`.
    pub(super) fn render(
        &self,
        mut variables: Map<String, Value>,
        shape: CallShape,
        unix_seconds: u64,
    ) -> Result<String, InputError> {
        self.check()?;
        variables.insert("bos_token".into(), self.bos_token.as_str().into());
        variables.insert("eos_token".into(), self.eos_token.as_str().into());
        variables.entry("documents").or_insert(Value::Null);
        let messages = variables.get("messages").and_then(Value::as_array).map_or(0, Vec::len);
        let messages = messages.min(MOST_MESSAGES_COUNTED as usize) as u32;
        let (pairs, variables) = (messages * messages, Value::Object(variables).to_string());
        let is_long = messages >= MANY_MESSAGES || variables.len() >= MANY_BYTES;
        let request = Request {
            source: self.source.clone(),
            variables,
            parses_arguments: !shape.has_string_arguments,
            unix_seconds,
            fuel: MOST_STEPS + STEPS_PER_PAIR * u64::from(pairs),
        };
        let due = MOST.cpu + CPU_PER_PAIR * pairs;
        let cpu = if self.is_hurried { due.min(MOST_CPU_IN_A_HURRY) } else { due };
        let reply = self.run(request, cpu);
        if cpu < due && matches!(reply, Err(Failure::TooCostly(_))) {
            self.was_cut_short.set(true);
        }
        let reason = match reply {
            Ok(Reply::Text(text)) => return Ok(text),
            Ok(Reply::Objection(reason)) => return Err(InputError::Chat { reason }),
            Ok(Reply::Lack(lack)) => return Err(cannot_run(self.lack.get_or_init(|| lack))),
            Err(Failure::CannotStart(reason)) => {
                return Err(InputError::NoProcess { reason: self.no_process.get_or_init(|| reason).clone() });
            }
            Ok(Reply::TooLong) => "the model's template makes too much text of it",
            Ok(Reply::OutOfFuel) | Err(Failure::TooCostly(_)) => {
                "the model's template takes too much time or memory for it, or crashes"
            }
        };
        // No other way to render it is tried.
        self.cpu_spent.set(Duration::MAX);
        let reason = reason.into();
        Err(if is_long { InputError::TooMuchText { reason } } else { InputError::Chat { reason } })
    }

    fn run(&self, request: Request, cpu_for_all: Duration) -> Result<Reply, Failure> {
        if let Some(reason) = self.no_process.get() {
            return Err(Failure::CannotStart(reason.clone()));
        }
        let cpu = cpu_for_all.checked_sub(self.cpu_spent.get()).ok_or(Failure::TooCostly(MOST))?;
        let mut sandbox = lock(&IDLE).pop().unwrap_or_default();
        sandbox.has_ended();
        let reply = sandbox.call_sparingly(request, Cost { cpu, ..MOST })?;
        self.cpu_spent.set(self.cpu_spent.get() + sandbox.last_cost().cpu);
        if sandbox.last_cost().bytes <= MOST_IDLE_BYTES {
            lock(&IDLE).push(sandbox);
        }
        Ok(reply)
    }
}

fn cannot_run(lack: &str) -> InputError {
    InputError::Chat { reason: format!("its template cannot be run here: {lack}") }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    fn render(source: &str) -> String {
        let variables = Map::from_iter([("x".to_owned(), json!({"b": ["<é>", 1], "a": {}}))]);
        ChatTemplate::new(Some(source), "", "", Vec::new())
            .render(variables, CallShape::default(), 1_798_843_055)
            .unwrap()
    }

    #[test]
    fn json_is_written_as_python_writes_it() {
        assert_eq!(render("{{ x | tojson }}"), r#"{"b": ["<é>", 1], "a": {}}"#);
        assert_eq!(render("{{ x | tojson(separators=(',', ':')) }}"), r#"{"b":["<é>",1],"a":{}}"#);
        assert_eq!(render("{{ x.b | tojson(indent=1, ensure_ascii=False) }}"), "[\n \"<é>\",\n 1\n]");
    }

    #[test]
    fn the_date_is_the_requests_and_generation_tags_change_nothing() {
        let source = "{% generation %}{{ strftime_now('%d %b %Y %H:%M') }} {%- endgeneration -%}";
        assert_eq!(render(source), "01 Jan 2027 00:00");
    }
}
