//! Finds where JSON ends, as it streams. It may have Python's quotes and words.

/// Each with JSON's.
pub const PYTHON_WORDS: [(&str, &str); 3] = [("None", "null"), ("True", "true"), ("False", "false")];

#[derive(Clone, Debug, Default)]
pub struct JsonScanner {
    depth: i32,
    /// The one that has opened the current string.
    quote: Option<u8>,
    is_escaped: bool,
}

impl JsonScanner {
    /// Takes more of an object, a list or a string. If that ends within `more`, it says after how many bytes.
    pub fn end_of_value(&mut self, more: &str) -> Option<usize> {
        let last = more.bytes().position(|byte| {
            self.scan(byte);
            self.depth == 0 && self.quote.is_none()
        });
        last.map(|at| at + 1)
    }

    /// Whether `text` begins a list or an object, and stops within one of its strings.
    pub fn is_in_inner_string(text: &str) -> bool {
        let mut scanner = JsonScanner::default();
        text.starts_with(['[', '{']) && scanner.end_of_value(text).is_none() && scanner.quote.is_some()
    }

    /// `text` with JSON's quotes and words in place of Python's.
    pub fn without_python(mut text: &str) -> String {
        let (mut scanner, mut json) = (JsonScanner::default(), String::new());
        while let Some(letter) = text.chars().next() {
            let (head, JsonScanner { quote, is_escaped, .. }) = (&text[..letter.len_utf8()], scanner.clone());
            if let Some((length, coded)) = python_escape(text).filter(|_| quote.is_some() && !is_escaped) {
                let quoted = serde_json::Value::from(coded.to_string()).to_string();
                json += &quoted[1..quoted.len() - 1];
                text = &text[length..];
                continue;
            }
            let (own, in_json) = match (quote, letter) {
                _ if is_escaped => (head, head),
                (None | Some(b'\''), '\'') => (head, "\""),
                (None, _) => {
                    PYTHON_WORDS.into_iter().find(|it| text.starts_with(it.0)).unwrap_or((head, head))
                }
                (Some(b'\''), '"') => (head, "\\\""),
                _ if text.starts_with("\\'") => ("\\'", "'"),
                _ => (head, head),
            };
            own.bytes().for_each(|byte| scanner.scan(byte));
            json += in_json;
            text = &text[own.len()..];
        }
        json
    }

    fn scan(&mut self, byte: u8) {
        match byte {
            _ if std::mem::take(&mut self.is_escaped) => {}
            b'\\' => self.is_escaped = true,
            b'"' | b'\'' if self.quote.is_none() => self.quote = Some(byte),
            _ if self.quote == Some(byte) => self.quote = None,
            b'{' | b'[' if self.quote.is_none() => self.depth += 1,
            b'}' | b']' if self.quote.is_none() => self.depth -= 1,
            _ => {}
        }
    }
}

/// The length and the letter of an escape that JSON lacks, if `text` begins with one.
fn python_escape(text: &str) -> Option<(usize, char)> {
    let (_, length) = [(r"\x", 4), (r"\U", 10)].into_iter().find(|(lead, _)| text.starts_with(lead))?;
    let digits = text.get(2..length).filter(|digits| digits.bytes().all(|it| it.is_ascii_hexdigit()))?;
    Some((length, char::from_u32(u32::from_str_radix(digits, 16).ok()?)?))
}
