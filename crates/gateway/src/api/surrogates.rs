//! Mends the halves of surrogate pairs in a JSON text.
//!
//! JavaScript makes one when it cuts a text through an emoji. JSON's grammar allows it, and a Rust string cannot hold it.

use std::borrow::Cow;

const ESCAPE_BYTES: usize = r"\u0000".len();

/// The same `json`, with U+FFFD for each half that lacks the other.
pub fn mend(json: &[u8]) -> Cow<'_, [u8]> {
    let unit_at = |at: usize| {
        let digits = json.get(at..at + ESCAPE_BYTES)?.strip_prefix(br"\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    let (mut mended, mut at) = (Cow::from(json), 0);
    while let Some(gap) = json.get(at..).and_then(|rest| rest.iter().position(|&byte| byte == b'\\')) {
        at += gap;
        at += match (unit_at(at), unit_at(at + ESCAPE_BYTES)) {
            (Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => 2 * ESCAPE_BYTES,
            (Some(0xd800..0xe000), _) => {
                mended.to_mut()[at..at + ESCAPE_BYTES].copy_from_slice(br"\ufffd");
                ESCAPE_BYTES
            }
            _ => 2,
        };
    }
    mended
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_half_that_lacks_the_other_is_replaced() {
        for (json, text) in [
            (r#""\ud83d\udc1f""#, "🐟"),
            (r#""a\ud83d""#, "a\u{fffd}"),
            (r#""\uDC1Fa""#, "\u{fffd}a"),
            (r#""\ud83d\ud83d\udc1f\udc1f\u0041""#, "\u{fffd}🐟\u{fffd}A"),
            (r#""\\ud83d\\\ud83d\n""#, "\\ud83d\\\u{fffd}\n"),
        ] {
            assert_eq!(serde_json::from_slice::<String>(&mend(json.as_bytes())).unwrap(), text);
        }
        assert_eq!(*mend(br"\ud8\"), *br"\ud8\");
    }
}
