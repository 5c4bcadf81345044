//! Markdown's events, with the characters put back that it would swallow and that the model did not mean as markup.
//!
//! A model writes `2*3*4`, `__init__` and `C:\Users\*.txt` without escapes. Where a mark may be either, it is shown: a stray
//! asterisk can be read past, but 234 is another number.

use std::ops::Range;

use pulldown_cmark::{CodeBlockKind, Event, LinkType, Tag, TagEnd};

/// What a model may escape on purpose. A backslash before any other sign is LaTeX's, a pattern's or a path's.
const ESCAPED: [char; 7] = ['*', '_', '|', '#', '~', '`', '$'];

/// `events` are those of `text`, each with its place there.
pub fn restore<'a>(text: &'a str, events: impl Iterator<Item = (Event<'a>, Range<usize>)>) -> Vec<Event<'a>> {
    let mut reader = Reader { text, shown: Vec::new(), read: 0, open: Vec::new(), word: (0, false) };
    events.for_each(|(event, place)| reader.take(event, place));
    reader.show_definitions(text.len());
    reader.shown
}

struct Reader<'a> {
    text: &'a str,
    shown: Vec<Event<'a>>,
    /// How far the events so far account for the text.
    read: usize,
    open: Vec<Element>,
    /// Where the last word with a backslash ends, and whether it means its backslashes.
    word: (usize, bool),
}

#[derive(Clone, Copy, PartialEq)]
enum Element {
    Markup,
    /// Its content is as it was written.
    Code,
    /// Its marks are shown in its place. Those that begin it have so many bytes.
    Text(usize),
    /// A link such as `[1]`, whose brackets are shown within it.
    Citation,
    /// A paragraph that Markdown takes for a heading, since its last line is a sign such as `=`.
    Underlined,
}

impl<'a> Reader<'a> {
    fn take(&mut self, event: Event<'a>, place: Range<usize>) {
        let source = &self.text[place.clone()];
        if let Event::End(end) = event {
            return self.close(end, place);
        }
        if self.open.last() == Some(&Element::Code) {
            self.read = place.end;
            return self.shown.push(event);
        }
        self.show_definitions(place.start);
        let is_escaped = self.read < place.start && self.text[..place.start].ends_with('\\');
        self.read = place.end;
        match event {
            Event::Start(tag) => self.begin(tag, place),
            Event::Text(decoded) => {
                self.show_comparison(place.start);
                if is_escaped && self.means_backslash(place.start - 1) {
                    self.show("\\");
                }
                // HTML is shown as text, and so are its entities.
                self.shown.push(Event::Text(if source.starts_with('&') { source.into() } else { decoded }));
            }
            Event::HardBreak if source.starts_with('\\') => {
                self.shown.extend([Event::Text("\\".into()), event])
            }
            other => self.shown.push(other),
        }
    }

    fn begin(&mut self, tag: Tag<'a>, place: Range<usize>) {
        let is_in_a_word = self.before(place.start).is_some_and(|it| it.is_ascii_alphanumeric());
        let source = &self.text[place.clone()];
        let element = match &tag {
            Tag::CodeBlock(_) | Tag::HtmlBlock => Element::Code,
            Tag::Emphasis if !self.is_stressed(&place, 1) => Element::Text(1),
            Tag::Strong if !self.is_stressed(&place, 2) => Element::Text(2),
            Tag::Strikethrough if !self.text[place.start..].starts_with("~~") => Element::Text(1),
            Tag::Link { link_type: LinkType::Shortcut, .. } => Element::Citation,
            // As in `rows[0][1]`.
            Tag::Link { link_type: LinkType::Reference, .. } if is_in_a_word => Element::Text(1),
            // As in `handlers[i](x)` and `[1](2)`. Such a link would lead nowhere.
            Tag::Link { link_type: LinkType::Inline, dest_url, .. } if !is_web(dest_url) => Element::Text(1),
            Tag::Image { link_type: LinkType::Inline, dest_url, .. } if !is_web(dest_url) => Element::Text(2),
            Tag::BlockQuote(_)
                if [">", ">>"]
                    .iter()
                    .any(|it| source.trim_start().strip_prefix(it).is_some_and(is_compared)) =>
            {
                Element::Text(0)
            }
            Tag::Heading { .. } if source.trim_end().contains('\n') && last_word(source).len() < 3 => {
                Element::Underlined
            }
            _ => Element::Markup,
        };
        if let Tag::CodeBlock(CodeBlockKind::Fenced(heading)) = &tag
            && heading.contains(|it: char| !it.is_ascii_alphanumeric() && !"+#-".contains(it))
        {
            // It is more than a language's name.
            self.show_lines(
                self.text[place.clone()].lines().next().unwrap_or_default().trim_start_matches(['`', '~']),
            );
        }
        self.read = place.start;
        match element {
            Element::Text(bytes) => self.show_up_to(place.start + bytes),
            Element::Underlined => self.shown.push(Event::Start(Tag::Paragraph)),
            _ => self.shown.push(Event::Start(tag)),
        }
        if element == Element::Citation {
            self.show_up_to(place.start + 1);
        }
        self.open.push(element);
    }

    fn close(&mut self, mut tag: TagEnd, place: Range<usize>) {
        let (element, end) = (self.open.pop(), place.end);
        match (element, tag) {
            (Some(Element::Underlined), _) => {
                self.shown.push(Event::HardBreak);
                self.show(last_word(&self.text[place]));
                tag = TagEnd::Paragraph;
            }
            (Some(Element::Text(_) | Element::Citation), _) => self.show_up_to(end),
            (_, TagEnd::Item | TagEnd::BlockQuote(_) | TagEnd::List(_)) => self.show_definitions(end),
            // Cells beyond the table's width, as when one holds `|x|`, join the last.
            (_, TagEnd::TableRow) if !self.unread(end).trim().trim_matches('|').is_empty() => {
                let rest = self.unread(end).trim_end();
                let rest = rest.strip_suffix('|').unwrap_or(rest);
                self.shown.insert(self.shown.len() - 1, Event::Text(rest.into()));
            }
            _ => {}
        }
        if !matches!(element, Some(Element::Text(_))) {
            self.shown.push(Event::End(tag));
        }
        self.read = self.read.max(end);
    }

    /// Whether the marks of so many `bytes` at both ends of `place` stress words, and are no part of a formula, a pattern or a name.
    fn is_stressed(&self, place: &Range<usize>, bytes: usize) -> bool {
        let inner = &self.text[place.start + bytes..place.end - bytes];
        let before = self.before(place.start).unwrap_or(' ');
        // No power is written in Chinese, but a bold word may follow a number or a Latin name there.
        let is_bold_prose = bytes == 2 && inner.starts_with(|it: char| it.is_alphabetic() && !is_operand(it));
        // A quotation mark that follows a word closes a string.
        let earlier = self.text[..place.start].trim_end_matches(['*', '_']).chars().nth_back(1);
        let ends_a_value = "'\"%!".contains(before) && earlier.is_some_and(is_operand);
        let follows_an_operand =
            (is_operand(before) || ends_a_value || ")]}/\\".contains(before)) && !is_bold_prose;
        let is_code = match &self.text[place.start..][..bytes] {
            "__" => !inner.contains(char::is_whitespace),
            "**" => inner.starts_with('/') && inner.ends_with('/'),
            // As in `_private and other_`. A title or a sentence begins with a capital.
            "_" if inner.starts_with(|it: char| it.is_ascii_lowercase()) && inner.contains(' ') => true,
            _ => {
                before == '.'
                    || inner.starts_with([')', ']', '}', '.', ',', '/'])
                    || self.text[place.end..].starts_with(is_operand)
            }
        };
        !follows_an_operand && !is_code
    }

    /// The character before `at`, beyond the marks of any outer stress.
    fn before(&self, at: usize) -> Option<char> {
        self.text[..at].chars().rev().take(4).find(|it| !"*_".contains(*it))
    }

    /// A word means all its backslashes, or none.
    fn means_backslash(&mut self, at: usize) -> bool {
        if at >= self.word.0 {
            let start = self.text[..at].trim_end_matches(|it: char| !it.is_whitespace()).len();
            let word = self.text[start..].split(char::is_whitespace).next().unwrap_or_default();
            let is_pattern = |after: &str| {
                after.strip_prefix("*.").is_some_and(|it| it.starts_with(char::is_alphanumeric))
            };
            let is_meant =
                word.split('\\').skip(1).any(|after| !after.starts_with(ESCAPED) || is_pattern(after));
            self.word = (start + word.len(), is_meant || word.contains(":\\"));
        }
        self.word.1
    }

    /// Puts back the `>` of a line such as `>= 5`, if the line's text begins `at`.
    fn show_comparison(&mut self, at: usize) {
        let begins_a_line = matches!(
            self.shown.last(),
            Some(Event::Start(Tag::Paragraph) | Event::SoftBreak | Event::HardBreak)
        );
        if begins_a_line && is_compared(&self.text[at..]) {
            self.show(&self.text[self.text[..at].trim_end_matches('>').len()..at]);
        }
    }

    /// Lines such as `[1]: https://…` make no event.
    fn show_definitions(&mut self, end: usize) {
        let unread = self.unread(end);
        let Some(lines) = unread.find('[').map(|at| unread[at..].trim_end()).filter(|it| it.contains("]:"))
        else {
            return;
        };
        self.show_lines(lines);
        self.read = end;
    }

    fn show_lines(&mut self, lines: &'a str) {
        self.shown.push(Event::Start(Tag::Paragraph));
        self.shown
            .extend(lines.lines().flat_map(|line| [Event::HardBreak, Event::Text(line.into())]).skip(1));
        self.shown.push(Event::End(TagEnd::Paragraph));
    }

    fn unread(&self, end: usize) -> &'a str {
        self.text.get(self.read..end).unwrap_or_default()
    }

    fn show_up_to(&mut self, end: usize) {
        self.show(self.unread(end));
        self.read = end;
    }

    fn show(&mut self, text: &'a str) {
        if !text.is_empty() {
            self.shown.push(Event::Text(text.into()));
        }
    }
}

pub fn is_web(address: &str) -> bool {
    address.starts_with("https://") || address.starts_with("http://")
}

/// Digits, and the letters of alphabets that have capitals. In Chinese, Japanese or Arabic, stress may begin with no space before it.
fn is_operand(letter: char) -> bool {
    letter.is_numeric() || letter.is_lowercase() || letter.is_uppercase()
}

/// Whether a `>` right before `text` means "more than".
fn is_compared(text: &str) -> bool {
    let number = text.strip_prefix(['-', '+', '.', '$', '€', '£']).unwrap_or(text);
    text.starts_with('=') || number.starts_with(char::is_numeric)
}

fn last_word(text: &str) -> &str {
    text.split_whitespace().next_back().unwrap_or_default()
}
