//! Ends text at a stop string. What may turn out to begin one is held back, as it could not be taken back.

use std::collections::VecDeque;

pub struct StopFilter {
    stops: Vec<String>,
    held: VecDeque<Unit>,
    /// The index of the stop string that ended the text.
    found: Option<usize>,
}

enum Unit {
    Letter(char),
    /// A control token's spelling. It is no text, so a stop string either has all of it or reaches across it.
    Control(String),
}

#[derive(PartialEq)]
enum Match {
    None,
    SoFar,
    Whole,
}

/// So many control tokens in a row are held, which is as many as a stop string can have. It bounds the search.
const MOST_CONTROLS: usize = 128;

impl StopFilter {
    pub fn new(stops: Vec<String>) -> StopFilter {
        StopFilter { stops, held: VecDeque::new(), found: None }
    }

    /// The stop string that ended the text, if one has.
    pub fn found(&self) -> Option<&str> {
        self.found.map(|index| self.stops[index].as_str())
    }

    /// The text that is now sure to come before any stop.
    pub fn push(&mut self, text: &str) -> String {
        self.add(text.chars().map(Unit::Letter))
    }

    /// The same after a control token.
    pub fn push_control(&mut self, spelling: &str) -> String {
        let run = self.held.iter().rev().take_while(|it| matches!(it, Unit::Control(_))).count();
        let matters = run < MOST_CONTROLS && self.stops.iter().any(|stop| stop.contains(spelling));
        self.add(matters.then(|| Unit::Control(spelling.into())))
    }

    /// What was still held back when the text ended.
    pub fn finish(&mut self) -> String {
        self.release(self.held.len())
    }

    fn add(&mut self, units: impl IntoIterator<Item = Unit>) -> String {
        if self.found.is_some() {
            return String::new();
        }
        self.held.extend(units);
        if let Some((at, index)) = self.first(Match::Whole) {
            self.found = Some(index);
            self.held.truncate(at);
            return self.finish();
        }
        self.release(self.first(Match::SoFar).map_or(self.held.len(), |(at, _)| at))
    }

    /// The first place at which a stop string matches in this way, and that string's index.
    fn first(&self, wanted: Match) -> Option<(usize, usize)> {
        let stop_at = |at| self.stops.iter().position(|stop| self.compare(at, stop) == wanted);
        (0..self.held.len()).find_map(|at| Some((at, stop_at(at)?)))
    }

    fn compare(&self, at: usize, mut stop: &str) -> Match {
        for (index, unit) in self.held.range(at..).enumerate() {
            let rest = match unit {
                Unit::Letter(letter) => stop.strip_prefix(*letter),
                Unit::Control(spelling) => stop.strip_prefix(spelling).or((index > 0).then_some(stop)),
            };
            match rest {
                None => return Match::None,
                Some("") => return Match::Whole,
                Some(rest) => stop = rest,
            }
        }
        Match::SoFar
    }

    fn release(&mut self, count: usize) -> String {
        let letter = |unit| if let Unit::Letter(letter) = unit { Some(letter) } else { None };
        self.held.drain(..count).filter_map(letter).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filter(stops: &[&str]) -> StopFilter {
        StopFilter::new(stops.iter().map(ToString::to_string).collect())
    }

    #[test]
    fn a_stop_has_all_of_a_control_token_or_reaches_across_it() {
        let written = |stop| {
            let mut text = filter(&[stop]);
            [text.push("ab"), text.push_control("<end>"), text.push("cd"), text.finish()].concat()
        };
        let stops = ["<end>", "b<end>c", "<end>c", "bc", "end", "b<e", "<end>x"];
        assert_eq!(stops.map(written), ["ab", "a", "ab", "a", "abcd", "abcd", "abcd"]);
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
