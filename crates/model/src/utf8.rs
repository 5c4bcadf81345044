//! From tokens' bytes to text. A character may be split over several tokens.

/// Holds back the start of a character until its end has come.
#[derive(Clone, Default)]
pub struct Utf8Stream {
    pending: Vec<u8>,
}

impl Utf8Stream {
    /// The text that `bytes` complete. What can never be UTF-8 becomes U+FFFD.
    pub fn push(&mut self, bytes: &[u8]) -> String {
        self.pending.extend_from_slice(bytes);
        let tail = self.pending.utf8_chunks().last().map_or(&[][..], |chunk| chunk.invalid());
        let unfinished = str::from_utf8(tail).is_err_and(|error| error.error_len().is_none());
        let complete = self.pending.len() - if unfinished { tail.len() } else { 0 };
        String::from_utf8_lossy(self.pending.drain(..complete).as_slice()).into_owned()
    }

    /// What was still held back when the tokens ended.
    pub fn finish(&mut self) -> String {
        String::from_utf8_lossy(&std::mem::take(&mut self.pending)).into_owned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_split_character_comes_whole_and_a_broken_one_is_replaced() {
        let mut stream = Utf8Stream::default();
        let pieces =
            [&b"a\xf0\x9f"[..], b"\x90", b"\x9f\xff", b"\xc3", b"b\xc3"].map(|bytes| stream.push(bytes));
        assert_eq!(pieces, ["a", "", "🐟\u{fffd}", "", "\u{fffd}b"]);
        assert_eq!(stream.finish(), "\u{fffd}");
    }
}
