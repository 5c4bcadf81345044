//! Finds where JSON ends, as it streams.

#[derive(Clone, Debug, Default)]
pub struct JsonScanner {
    depth: i32,
    in_string: bool,
    is_escaped: bool,
}

impl JsonScanner {
    /// Takes more of an object, a list or a string. If that ends within `more`, it says after how many bytes.
    pub fn end_of_value(&mut self, more: &str) -> Option<usize> {
        let last = more.bytes().position(|byte| {
            self.scan(byte);
            self.depth == 0 && !self.in_string
        });
        last.map(|at| at + 1)
    }

    /// Whether `text` begins a list or an object, and stops within one of its strings.
    pub fn is_in_inner_string(text: &str) -> bool {
        let mut scanner = JsonScanner::default();
        text.starts_with(['[', '{']) && scanner.end_of_value(text).is_none() && scanner.in_string
    }

    fn scan(&mut self, byte: u8) {
        match byte {
            _ if std::mem::take(&mut self.is_escaped) => {}
            b'\\' => self.is_escaped = true,
            b'"' => self.in_string = !self.in_string,
            b'{' | b'[' if !self.in_string => self.depth += 1,
            b'}' | b']' if !self.in_string => self.depth -= 1,
            _ => {}
        }
    }
}
