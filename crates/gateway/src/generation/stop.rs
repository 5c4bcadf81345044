//! Ends text at a stop string. What may turn out to begin one is held back, as it could not be taken back.

pub struct StopFilter {
    stops: Vec<String>,
    held: String,
    has_stopped: bool,
}

impl StopFilter {
    pub fn new(stops: Vec<String>) -> StopFilter {
        StopFilter { stops, held: String::new(), has_stopped: false }
    }

    pub fn has_stopped(&self) -> bool {
        self.has_stopped
    }

    /// The text that is now sure to come before any stop.
    pub fn push(&mut self, text: &str) -> String {
        if self.has_stopped {
            return String::new();
        }
        self.held.push_str(text);
        if let Some(at) = self.stops.iter().filter_map(|stop| self.held.find(stop)).min() {
            self.has_stopped = true;
            self.held.truncate(at);
            return self.finish();
        }
        let may_stop = |&at: &usize| self.stops.iter().any(|stop| stop.starts_with(&self.held[at..]));
        let sure = self.held.char_indices().map(|(at, _)| at).find(may_stop).unwrap_or(self.held.len());
        self.held.drain(..sure).collect()
    }

    /// What was still held back when the text ended.
    pub fn finish(&mut self) -> String {
        std::mem::take(&mut self.held)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filter(stops: &[&str]) -> StopFilter {
        StopFilter::new(stops.iter().map(ToString::to_string).collect())
    }

    #[test]
    fn only_what_may_begin_a_stop_is_held_back() {
        let mut text = filter(&["aab", "é!"]);
        assert_eq!(["xa", "a", "a", "cé", "?a"].map(|piece| text.push(piece)), ["x", "", "a", "aac", "é?"]);
        assert_eq!((text.finish().as_str(), text.has_stopped()), ("a", false));
    }

    #[test]
    fn the_earliest_stop_ends_the_text_even_within_a_token() {
        let mut text = filter(&["d", "bc"]);
        assert_eq!(["ab", "cde", "f"].map(|piece| text.push(piece)), ["a", "", ""]);
        assert_eq!((text.finish().as_str(), text.has_stopped()), ("", true));
    }
}
