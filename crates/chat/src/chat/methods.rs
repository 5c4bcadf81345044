//! Python's methods of strings, lists and dictionaries, where minijinja has none or another.

use super::jinja::{invalid, lacking};
use minijinja::value::{Kwargs, Value, ValueKind, from_args};
use minijinja::{Error, ErrorKind, State};

/// All that Python has. Any other name is an error there too, and so the template's own.
const OF_STRINGS: &str = "capitalize casefold center count encode endswith expandtabs find format format_map index isalnum isalpha isascii \
    isdecimal isdigit isidentifier islower isnumeric isprintable isspace istitle isupper join ljust lower lstrip maketrans partition \
    removeprefix removesuffix replace rfind rindex rjust rpartition rsplit rstrip split splitlines startswith strip swapcase title translate \
    upper zfill";
const OF_LISTS: &str = "append clear copy count extend index insert pop remove reverse sort";
const OF_DICTIONARIES: &str = "clear copy fromkeys get items keys pop popitem setdefault update values";
const OF_NUMBERS: &str = "as_integer_ratio bit_count bit_length conjugate hex is_integer to_bytes";

pub fn is_space(letter: char) -> bool {
    letter.is_whitespace() || ('\x1c'..='\x1f').contains(&letter)
}

pub fn call(state: &mut State<'_, '_>, value: &Value, name: &str, args: &[Value]) -> Result<Value, Error> {
    let own = match (value.as_str(), value.kind(), name, args) {
        (Some(text), ..) => of_string(text, name, args).transpose(),
        (_, ValueKind::Seq | ValueKind::Map, "copy", []) => Some(Ok(value.clone())),
        (_, ValueKind::Seq, "index", [wanted]) => Some(
            value
                .try_iter()?
                .position(|it| it == *wanted)
                .map(Value::from)
                .ok_or_else(|| invalid("not in list")),
        ),
        _ => None,
    };
    let outcome =
        own.unwrap_or_else(|| minijinja_contrib::pycompat::unknown_method_callback(state, value, name, args));
    let of_python = match value.kind() {
        ValueKind::String => OF_STRINGS,
        ValueKind::Seq | ValueKind::Iterable => OF_LISTS,
        ValueKind::Map => OF_DICTIONARIES,
        ValueKind::Number => OF_NUMBERS,
        _ => "",
    };
    outcome.map_err(|error| match error.kind() {
        ErrorKind::UnknownMethod if of_python.split(' ').any(|it| it == name) => {
            lacking(format!("the method `{name}`"))
        }
        ErrorKind::TooManyArguments => lacking(format!("the method `{name}` with these arguments")),
        _ => error,
    })
}

/// `None` for those that are the library's.
fn of_string(text: &str, name: &str, args: &[Value]) -> Result<Option<Value>, Error> {
    Ok(Some(match (name, args) {
        ("strip", []) => text.trim_matches(is_space).into(),
        ("lstrip", []) => text.trim_start_matches(is_space).into(),
        ("rstrip", []) => text.trim_end_matches(is_space).into(),
        ("title", []) => title(text).into(),
        ("removeprefix", _) => text.strip_prefix(from_args::<(&str,)>(args)?.0).unwrap_or(text).into(),
        ("removesuffix", _) => text.strip_suffix(from_args::<(&str,)>(args)?.0).unwrap_or(text).into(),
        ("partition" | "rpartition", _) => {
            let (mark,): (&str,) = from_args(args)?;
            let (halves, whole) = match name {
                "partition" => (text.split_once(mark), (text, "", "")),
                _ => (text.rsplit_once(mark), ("", "", text)),
            };
            halves.map_or(whole, |(before, after)| (before, mark, after)).into()
        }
        ("index" | "rindex", _) => {
            let (wanted,): (&str,) = from_args(args)?;
            let at = if name == "index" { text.find(wanted) } else { text.rfind(wanted) };
            text[..at.ok_or_else(|| invalid("substring not found"))?].chars().count().into()
        }
        ("split" | "rsplit", _) => {
            let (mark, most, named): (Option<&str>, Option<i64>, Kwargs) = from_args(args)?;
            let (mark, most) = (mark.or(named.get("sep")?), most.or(named.get("maxsplit")?));
            named.assert_all_used()?;
            if mark == Some("") {
                return Err(invalid("empty separator"));
            }
            split(text, mark, most.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX), name == "rsplit")
                .into()
        }
        ("ljust" | "rjust" | "zfill", _) => {
            let (width, filler): (i16, Option<char>) = from_args(args)?;
            let filler = if name == "zfill" { '0' } else { filler.unwrap_or(' ') };
            let padding =
                filler.to_string().repeat((width.max(0) as usize).saturating_sub(text.chars().count()));
            let at = if name == "ljust" {
                text.len()
            } else {
                (name == "zfill" && text.starts_with(['+', '-'])).into()
            };
            [&text[..at], &padding, &text[at..]].concat().into()
        }
        _ => return Ok(None),
    }))
}

/// Cuts at `mark`, or else at runs of blank space, at `most` so many times.
fn split(text: &str, mark: Option<&str>, most: usize, is_from_end: bool) -> Vec<String> {
    let (mut rest, mut pieces) = (text, Vec::new());
    loop {
        if mark.is_none() {
            rest =
                if is_from_end { rest.trim_end_matches(is_space) } else { rest.trim_start_matches(is_space) };
        }
        let halves = match (mark, is_from_end) {
            (Some(mark), false) => rest.split_once(mark),
            (Some(mark), true) => rest.rsplit_once(mark).map(|(rest, piece)| (piece, rest)),
            (None, false) => rest.split_once(is_space),
            (None, true) => rest.rsplit_once(is_space).map(|(rest, piece)| (piece, rest)),
        };
        let Some((piece, after)) = halves.filter(|_| pieces.len() < most) else { break };
        pieces.push(piece.into());
        rest = after;
    }
    pieces.extend((mark.is_some() || !rest.is_empty()).then(|| rest.into()));
    if is_from_end {
        pieces.reverse();
    }
    pieces
}

/// A word begins after anything that has no case. Jinja's filter of this name has another rule.
fn title(text: &str) -> String {
    let (mut titled, mut is_in_word) = (String::new(), false);
    for letter in text.chars() {
        if is_in_word {
            titled.extend(letter.to_lowercase())
        } else {
            titled.extend(letter.to_uppercase())
        }
        is_in_word = letter.is_lowercase() || letter.is_uppercase();
    }
    titled
}
