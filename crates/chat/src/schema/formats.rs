//! The patterns that stand for a string's `format`.

use crate::sandbox::lock;
use regex::Regex;
use std::collections::BTreeMap;
use std::sync::Mutex;

const DAY_OF_ANY_YEAR: &str =
    "(0[1-9]|1[0-2])-(0[1-9]|1[0-9]|2[0-8])|(0[13-9]|1[0-2])-(29|30)|(0[13578]|1[02])-31";
/// Two digits, not both zeros.
const MULTIPLE_OF_FOUR: &str = "(0[48]|[2468][048]|[13579][26])";
/// The fraction has an end, or a model that knows no zone would write zeros for ever.
const TIME: &str =
    r"([01][0-9]|2[0-3]):[0-5][0-9]:([0-5][0-9]|60)(\.[0-9]{1,12})?([zZ]|[+-]([01][0-9]|2[0-3]):[0-5][0-9])";
const LABEL: &str = "[a-zA-Z0-9]([a-zA-Z0-9-]{0,61}[a-zA-Z0-9])?";
const OCTET: &str = "(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])";
const HEX: &str = "[0-9a-fA-F]";

/// Those of Pydantic and OpenAPI that any string has.
pub const IDLE: [&str; 5] = ["path", "file-path", "directory-path", "binary", "password"];

/// `None` for a format that is not enforced.
pub fn pattern(format: &str) -> Option<String> {
    let whole = match format {
        "date" => date(),
        "time" => TIME.into(),
        "date-time" => format!("{}[tT]{TIME}", date()),
        "duration" => duration(),
        "email" => email(),
        "hostname" => format!(r"{LABEL}(\.{LABEL})*"),
        "ipv4" => ipv4(),
        "ipv6" => ipv6(),
        "uuid" => format!("{HEX}{{8}}(-{HEX}{{4}}){{3}}-{HEX}{{12}}"),
        "uuid1" | "uuid3" | "uuid4" | "uuid5" => {
            format!("{HEX}{{8}}-{HEX}{{4}}-{}{HEX}{{3}}-[89abAB]{HEX}{{3}}-{HEX}{{12}}", &format[4..])
        }
        "uri" => uri(),
        _ => return None,
    };
    Some(format!("^({whole})$"))
}

/// Whether `text` has this `format`, or that is not enforced.
pub fn allows(format: &str, text: &str) -> bool {
    /// It has at most one for each format that is enforced.
    static COMPILED: Mutex<BTreeMap<String, Regex>> = Mutex::new(BTreeMap::new());
    let compile = |pattern: &String| Regex::new(pattern).expect("it is well formed");
    pattern(format).is_none_or(|it| lock(&COMPILED).entry(it).or_insert_with_key(compile).is_match(text))
}

/// From the year 1 on.
fn date() -> String {
    let year = "([1-9][0-9]{3}|0[1-9][0-9]{2}|00[1-9][0-9]|000[1-9])";
    format!("({year}-({DAY_OF_ANY_YEAR})|([0-9]{{2}}{MULTIPLE_OF_FOUR}|{MULTIPLE_OF_FOUR}00)-02-29)")
}

/// As in ISO 8601, any unit may be left out, and seconds may have a fraction.
fn duration() -> String {
    let some_of = |[a, b, c]: [&str; 3]| format!("({a}({b})?({c})?|{b}({c})?|{c})");
    let days = some_of(["[0-9]+Y", "[0-9]+M", "[0-9]+D"]);
    let time = some_of(["[0-9]+H", "[0-9]+M", r"[0-9]+(\.[0-9]{1,12})?S"]);
    format!("P({days}(T{time})?|T{time}|[0-9]+W)")
}

/// RFC 5321's mailbox.
fn email() -> String {
    let (atom, quoted) = ("[a-zA-Z0-9!#$%&'*+/=?^_`{|}~-]+", r#""([ !#-\[\]-~]|\\[ -~]){1,62}""#);
    format!(r"({atom}(\.{atom})*|{quoted})@({LABEL}(\.{LABEL})*|\[({}|IPv6:{})\])", ipv4(), ipv6())
}

fn ipv4() -> String {
    format!(r"{OCTET}(\.{OCTET}){{3}}")
}

/// Eight groups, of which the last two may be an IPv4 address. `::` stands for one or more.
fn ipv6() -> String {
    let (group, ipv4) = (format!("{HEX}{{1,4}}"), ipv4());
    let shortened = (0..8).map(|before: usize| {
        let mut ends = vec![String::new()];
        ends.extend(6usize.checked_sub(before).map(|most| format!("({group}:){{0,{most}}}{group}")));
        ends.extend(5usize.checked_sub(before).map(|most| format!("({group}:){{0,{most}}}{ipv4}")));
        format!("|{}::({})", vec![group.as_str(); before].join(":"), ends.join("|"))
    });
    format!("(({group}:){{6}}({group}:{group}|{ipv4}){})", String::from_iter(shortened))
}

/// RFC 3986's.
fn uri() -> String {
    let letter = |more: &str| format!("([a-zA-Z0-9._~!$&'()*+,;={more}-]|%{HEX}{{2}})");
    let host = format!(r"(\[({}|v{HEX}+\.[a-zA-Z0-9._~!$&'()*+,;=:-]+)\]|{}*)", ipv6(), letter(""));
    let (user, segment, path, query) = (letter(":"), letter(":@"), letter(":@/"), letter(":@/?"));
    format!(
        r"[a-zA-Z][a-zA-Z0-9+.-]*:(//({user}*@)?{host}(:[0-9]*)?(/{path}*)?|/?({segment}{path}*)?)(\?{query}*)?(#{query}*)?"
    )
}
