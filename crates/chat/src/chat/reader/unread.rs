//! The text of an answer that has come and cannot be given out yet, since it may turn out to be markup.

#[derive(Clone, Debug, Default)]
pub struct Unread(String);

impl Unread {
    pub fn push(&mut self, more: &str) {
        self.0 += more;
    }

    pub fn take_all(&mut self) -> String {
        std::mem::take(&mut self.0)
    }

    /// Whether one of `markers` comes next. `None` if it is too early to tell.
    pub fn is_at(&self, markers: &[impl AsRef<str>]) -> Option<bool> {
        let is_there = markers.iter().any(|marker| self.0.starts_with(marker.as_ref()));
        let may_come = markers.iter().any(|marker| marker.as_ref().starts_with(&self.0));
        (is_there || !may_come).then_some(is_there)
    }

    /// Drops one of `markers` if it comes next, and gives its index.
    pub fn skip(&mut self, markers: &[impl AsRef<str>]) -> Option<usize> {
        let index = markers.iter().position(|marker| self.0.starts_with(marker.as_ref()))?;
        self.0.drain(..markers[index].as_ref().len());
        Some(index)
    }

    /// Drops one of each of the `parts` if they come next in turn, and gives their indices. The outer `None` says that it is too early to tell.
    pub fn skip_in_turn(&mut self, parts: &[&[String]]) -> Option<Option<Vec<usize>>> {
        let (mut ways, mut is_early) = (vec![(self.0.as_str(), Vec::new())], false);
        for texts in parts {
            for (rest, taken) in std::mem::take(&mut ways) {
                for (index, text) in texts.iter().enumerate() {
                    is_early |= text.starts_with(rest);
                    ways.extend(rest.strip_prefix(text).map(|rest| (rest, [&taken[..], &[index]].concat())));
                }
            }
        }
        let Some((rest, taken)) = ways.pop() else { return (!is_early).then_some(None) };
        self.0.drain(..self.0.len() - rest.len());
        Some(Some(taken))
    }

    /// Drops line breaks. `None` until something else has come.
    pub fn skip_line_breaks(&mut self) -> Option<()> {
        self.0.drain(..self.0.len() - self.0.trim_start_matches('\n').len());
        (!self.0.is_empty()).then_some(())
    }

    /// Takes all that comes before the first of `markers`, but only once that has come.
    pub fn take_whole(&mut self, markers: &[&str]) -> Option<String> {
        let at = markers.iter().filter_map(|marker| self.0.find(marker)).min()?;
        Some(self.0.drain(..at).collect())
    }

    /// Moves into `text` what is sure to come before any of `markers`. `None` until one of them is next.
    pub fn move_until(&mut self, markers: &[&str], text: &mut String) -> Option<()> {
        text.extend(self.0.drain(..self.first_possible(markers)));
        self.is_at(markers)?.then_some(())
    }

    /// The same, but the blank space before a marker counts as markup, and is dropped.
    pub fn move_until_blank_and(&mut self, markers: &[&str], text: &mut String) -> Option<()> {
        let at = self.first_possible(markers);
        let end = self.0[..at].trim_end().len();
        text.extend(self.0.drain(..end));
        let is_there = markers.iter().any(|marker| self.0[at - end..].starts_with(marker));
        is_there.then(|| drop(self.0.drain(..at - end)))
    }

    /// The same, but it stops short of the blank space and the marker, which may yet turn out to be text.
    pub fn move_short_of(&mut self, markers: &[&str], text: &mut String) {
        text.extend(self.0.drain(..self.0[..self.first_possible(markers)].trim_end().len()));
    }

    pub fn has_any(&self, markers: &[&str]) -> bool {
        markers.iter().any(|marker| self.0.contains(marker))
    }

    /// Moves JSON into `text`. `None` until `find_end` gives the length of what is left of it.
    pub fn move_json(
        &mut self,
        find_end: impl FnOnce(&str) -> Option<usize>,
        text: &mut String,
    ) -> Option<()> {
        let end = find_end(&self.0);
        text.extend(self.0.drain(..end.unwrap_or(self.0.len())));
        end.map(drop)
    }

    fn first_possible(&self, markers: &[&str]) -> usize {
        let may_begin = |rest: &str| markers.iter().any(|it| rest.starts_with(it) || it.starts_with(rest));
        self.0.char_indices().map(|(at, _)| at).find(|&at| may_begin(&self.0[at..])).unwrap_or(self.0.len())
    }
}
