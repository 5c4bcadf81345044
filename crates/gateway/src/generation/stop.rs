//! Ends text at a stop string. What may turn out to begin one is held back, as it could not be taken back.

pub struct StopFilter {
    stops: Vec<String>,
    held: String,
    /// The index of the stop string that ended the text.
    found: Option<usize>,
}

impl StopFilter {
    pub fn new(stops: Vec<String>) -> StopFilter {
        StopFilter { stops, held: String::new(), found: None }
    }

    /// The stop string that ended the text, if one has.
    pub fn found(&self) -> Option<&str> {
        self.found.map(|index| self.stops[index].as_str())
    }

    /// The text that is now sure to come before any stop.
    pub fn push(&mut self, text: &str) -> String {
        if self.found.is_some() {
            return String::new();
        }
        self.held.push_str(text);
        let matches =
            self.stops.iter().enumerate().filter_map(|(index, stop)| Some((self.held.find(stop)?, index)));
        if let Some((at, index)) = matches.min() {
            self.found = Some(index);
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
        assert_eq!((text.finish().as_str(), text.found()), ("a", None));
    }

    #[test]
    fn the_earliest_stop_ends_the_text_even_within_a_token() {
        let mut text = filter(&["d", "bc"]);
        assert_eq!(["ab", "cde", "f"].map(|piece| text.push(piece)), ["a", "", ""]);
        assert_eq!((text.finish().as_str(), text.found()), ("", Some("bc")));
    }
}
