//! JSON for readers who take it line by line.

/// The same `json`, without the three letters at which Python and others end a line, and which JSON allows in a string.
pub fn on_one_line(json: String) -> String {
    [('\u{85}', r"\u0085"), ('\u{2028}', r"\u2028"), ('\u{2029}', r"\u2029")].into_iter().fold(
        json,
        |json, (letter, escape)| if json.contains(letter) { json.replace(letter, escape) } else { json },
    )
}
