//! The rules for a whole turn: its thoughts, which nothing binds, and then an answer or calls.

use super::lark::{GrammarError, Markup, any_of, error};
use crate::chat::{CallFormat, Start, ThoughtFormat, atem, harmony, inkling};
use crate::{AnswerFormat, Chat};

pub const TEXT: &str = "TEXT: /(?s:.*)/\n";

/// Text that does not end by opening a quotation. A marker in one is only mentioned.
const UNQUOTED: &str = r#"/(?s:.*)([^`"']|[^\s(][`"'])/"#;

/// What may follow the thoughts.
pub struct Ending {
    /// Whether the answer is the rule `json`, and not free text.
    pub is_json: bool,
    /// The names of the tools that may be called. The rule `arguments_N` is defined for each.
    pub tools: Vec<String>,
    /// Whether one call may follow another.
    pub may_repeat: bool,
}

/// Defines `start`.
pub fn rules(
    chat: &Chat,
    format: &AnswerFormat,
    ending: &Ending,
    markup: Markup<'_>,
) -> Result<String, GrammarError> {
    if format.thoughts == ThoughtFormat::Harmony {
        return Ok(harmony_rules(chat, format, ending, markup) + TEXT);
    }
    if let Some(name) = ending
        .tools
        .iter()
        .find(|it| format.thoughts == ThoughtFormat::Atem && ["user", "self"].contains(&it.as_str()))
    {
        return Err(error(
            "tools",
            format_args!("this model has another use for the name `{name}`; rename that tool"),
        ));
    }
    if format.thoughts.has_messages() {
        return Ok(message_rules(chat, format, ending, markup) + TEXT);
    }
    let start = match (format.thoughts, format.start) {
        (ThoughtFormat::Tags(tags), Start::BeforeThoughts | Start::InThoughts) => {
            let start = match format.start {
                Start::InThoughts => "start: thinking\n".into(),
                // Being lazy, the opening wins over free text that starts alike.
                _ => format!(
                    "start: opening thinking | body\nopening[lazy]: {}\n",
                    markup.any_of(&tags.openings())
                ),
            };
            let start = match tags.waiver().filter(|_| format.start == Start::BeforeThoughts) {
                Some(waiver) => format!(
                    "{}waiver[lazy]: {}\n",
                    start.replacen("| body", "| waiver? body", 1),
                    markup.literal(waiver)
                ),
                None => start,
            };
            // Models sometimes leave out the closing tag. Where something must follow, `unclosed` decides what comes of that.
            let unclosed = if format.has_free_text { " | TEXT" } else { "" };
            format!(
                "{start}thinking: thoughts body{unclosed}\nthoughts[lazy]: TEXT {}\n",
                markup.literal(tags.close())
            )
        }
        _ => "start: body\n".into(),
    };
    Ok(start + &body_rules(chat, format, ending, markup)? + TEXT)
}

/// Defines `body`: all that follows thoughts in tags.
fn body_rules(
    chat: &Chat,
    format: &AnswerFormat,
    ending: &Ending,
    markup: Markup<'_>,
) -> Result<String, GrammarError> {
    // A blank line may follow thoughts. More would let a weak model write nothing else.
    let (gap, any_gap) = if format.start == Start::InAnswer { ("", "") } else { (r"/\n{1,2}/?", r"/\n*/") };
    // A line break would commit a model that means to begin a call with one.
    let blank = if format.calls.is_some() { "\" \"" } else { r"/[ \n]{1,3}/" };
    let json = ending.is_json.then(|| format!("answer: {gap} {blank}? json\n"));
    // Free text, in which no call begins.
    let words = |calls: &CallFormat| match calls.marker() {
        // A model that is denied the marker's token must not spell its call out instead.
        Some(_) => format!(
            "WORDS: TEXT & ~(TEXT ({} | {}) TEXT)\n",
            markup.any_of(&calls.markers()),
            any_of(&calls.openings())
        ),
        None => {
            let names = Vec::from_iter(chat.tools.iter().chain(&chat.loaded_tools).map(|tool| &tool.name));
            let ([before, after], names) =
                (calls.around_bare_name().map(|it| markup.any_of(&it)), any_of(&names));
            let tag = markup.literal(CallFormat::PYTHON_TAG);
            format!("WORDS: TEXT & ~({any_gap} {before} {names} {after} TEXT) & ~(TEXT {tag} TEXT)\n")
        }
    };
    let Some(calls) = &format.calls else {
        return Ok(match (json, &format.forbidden_calls) {
            (None, Some(calls)) => format!("body: WORDS\n{}", words(calls)),
            (json, _) => format!("body: answer\n{}", json.unwrap_or_default()),
        });
    };
    let openings = markup.any_of(&calls.openings());
    let open = format!("OPEN: {gap} {openings}\n");
    let body = match (json, calls.marker()) {
        (_, Some(_)) if chat.must_call() => format!("body: OPEN calls\n{open}"),
        (Some(json), Some(_)) => format!("body: answer | OPEN calls\n{open}{json}"),
        (Some(_), None) if !chat.must_call() => {
            let problem =
                "this model's tool calls are bare JSON, so it cannot choose between them and a JSON answer";
            return Err(error("response_format", problem));
        }
        (None, Some(marker)) => {
            let (marker, rest) =
                (markup.any_of(&calls.markers()), markup.literal(&calls.open[marker.len()..]));
            format!("body: TEXT | preamble {rest} calls\npreamble[lazy]: {UNQUOTED}? {marker}\n")
        }
        (_, None) => {
            let [before, after] = calls.around_bare_name().map(|it| markup.any_of(&it));
            let head = |(index, name): (_, &String)| {
                format!("HEAD_{index}: {gap} BEFORE_NAME {} AFTER_NAME\n", markup.literal(name))
            };
            let heads = String::from_iter(ending.tools.iter().enumerate().map(head));
            let first = each_tool(ending, |index, _| format!("HEAD_{index}"));
            let or_words = if chat.must_call() { "" } else { "WORDS | " };
            format!(
                "body: {or_words}({first}) after_call\nBEFORE_NAME: {before}\nAFTER_NAME: {after}\n{heads}{}",
                words(calls)
            )
        }
    };
    Ok(body + &calls_rules(calls, ending, markup))
}

/// Defines `calls`: all that follows the format's `open`.
fn calls_rules(format: &CallFormat, ending: &Ending, markup: Markup<'_>) -> String {
    let between = format.between.as_deref().filter(|_| ending.may_repeat);
    let more = between.map(|between| format!("({} call)*", markup.literal(between))).unwrap_or_default();
    // One terminal each, since a name may begin with another and its number.
    let header = |(index, name): (usize, &String)| {
        let number = if format.is_numbered { "/:[0-9]{1,6}/" } else { "" };
        let blank = if format.may_have_blank_line() { r#""\n"?"# } else { "" };
        format!(
            "HEADER_{index}: {} {number} {} {blank}\n",
            markup.literal(name),
            markup.literal(&format.middle)
        )
    };
    let headers: String = ending.tools.iter().enumerate().map(header).collect();
    // A line break that may part two calls does not commit the model to another.
    let after_close = between.and_then(|between| between.strip_prefix(&format.close)).unwrap_or_default();
    let close = match &after_close[..after_close.len() - after_close.trim_start().len()] {
        space if space.is_empty() || format.close.is_empty() => markup.literal(&format.close),
        space => markup.any_of(&[format.close.clone(), format.close.clone() + space]),
    };
    let id = if format.may_have_id { r#"/, ?"id": ?"[0-9A-Za-z_-]{1,64}"/?"# } else { "" };
    let blank = if format.marker().is_none() && between.is_none() { "BLANK?" } else { "" };
    let call = each_tool(ending, |index, _| format!("HEADER_{index}"));
    format!(
        "calls: call after_call\nafter_call: {more} {blank} {} \"\"\ncall: ({call}) {id}\n{headers}",
        close
    )
}

/// A choice of any tool's `header`, followed by its arguments.
fn each_tool(ending: &Ending, header: impl Fn(usize, &str) -> String) -> String {
    let calls = ending
        .tools
        .iter()
        .enumerate()
        .map(|(index, name)| format!("{} arguments_{index}", header(index, name)));
    calls.collect::<Vec<_>>().join(" | ")
}

/// Any number of thoughts and preambles, and then one answer or one call.
fn harmony_rules(chat: &Chat, format: &AnswerFormat, ending: &Ending, markup: Markup<'_>) -> String {
    let (answer, header) =
        (if ending.is_json { "BLANK? json" } else { "WORDS" }, markup.any_of(&harmony::ANSWERS));
    let (channel, end) = (markup.any_of(&harmony::CALL_CHANNELS), markup.any_of(&harmony::CALL_HEADER_ENDS));
    let call_header = |_, name: &str| {
        let recipient = markup.literal(&format!("{}{name}", harmony::RECIPIENT));
        format!("({channel} {recipient} {channel}? | {recipient} {channel}) {end}")
    };
    let next = markup.literal(harmony::NEXT_MESSAGE);
    let last = match each_tool(ending, call_header) {
        calls if chat.must_call() => calls,
        calls if calls.is_empty() => format!("{header} answer"),
        calls => format!("{header} answer | {calls}"),
    };
    let start = match format.start {
        Start::BeforeThoughts => "turn".into(),
        Start::InThoughts => "aside".into(),
        _ if chat.must_call() => format!("{next} turn"),
        _ => "answer".into(),
    };
    let asides = [harmony::THOUGHTS, harmony::PREAMBLE];
    let aside = markup.any_of(&asides[..if format.has_free_text { 2 } else { 1 }]);
    let or_last = if format.has_free_text { " | WORDS" } else { "" };
    format!(
        "start: {start}\nturn: {aside} aside | {last}\naside: message turn{or_last}\n\
         answer: {answer}\nmessage[lazy]: WORDS {next}\n\
         WORDS: TEXT & ~(TEXT {} TEXT)\n",
        markup.any_of(&harmony::CONTROLS)
    )
}

/// In ATEM and Inkling's markup: any number of messages to itself and to the user, and then calls or none. A JSON answer comes last too.
fn message_rules(chat: &Chat, format: &AnswerFormat, ending: &Ending, markup: Markup<'_>) -> String {
    let is_atem = format.thoughts == ThoughtFormat::Atem;
    let (next, thoughts, answers, controls, [before_name, after_name]): (_, _, &[_], &[_], _) = match is_atem
    {
        true => (
            atem::NEXT_MESSAGE,
            atem::THOUGHTS,
            &atem::ANSWERS,
            &atem::CONTROLS,
            [atem::RECIPIENT, harmony::MESSAGE],
        ),
        false => (
            inkling::END,
            inkling::THOUGHTS,
            &[inkling::ANSWER],
            &inkling::CONTROLS,
            [inkling::START, inkling::CALL],
        ),
    };
    let (next, to_user) = (markup.literal(next), markup.any_of(answers));
    let answer = if ending.is_json { "BLANK? json" } else { "aside" };
    let (mut turns, mut calls) = (vec![format!("{} aside", markup.literal(thoughts))], String::new());
    if !chat.must_call() {
        turns.push(format!("{to_user} answer"));
    }
    if let Some(CallFormat { open, middle, close, .. }) = &format.calls {
        let header =
            |_, name: &str| markup.literal(&[before_name, name, after_name, open, name, middle].concat());
        calls = format!("call: ({}) {}\n", each_tool(ending, header), markup.literal(close));
        let more = if ending.may_repeat { format!(" ({next} call)*") } else { String::new() };
        turns.push(format!("call{more} {}", if is_atem { "" } else { &next }));
    }
    let start = match format.start {
        Start::BeforeThoughts => "turn".into(),
        Start::InThoughts => "aside".into(),
        _ if chat.must_call() => format!("{next} turn"),
        _ => "answer".into(),
    };
    let or_last = match format.has_free_text {
        true if is_atem => " | WORDS",
        true => " | WORDS | message",
        false => "",
    };
    format!(
        "start: {start}\nturn: {}\n{calls}answer: {answer}\naside: message turn{or_last}\n\
         message[lazy]: WORDS {next}\nWORDS: TEXT & ~(TEXT {} TEXT)\n",
        turns.join(" | "),
        markup.any_of(controls)
    )
}
