//! Text as users' editors save it.

/// Editors on Windows begin a file with this.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

pub fn without_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(text)
}
