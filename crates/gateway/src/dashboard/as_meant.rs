//! Markdown's events, with the characters put back that it would swallow and that the model did not mean as markup.
//!
//! A model writes `2*3*4`, `__init__` and `C:\Users\*.txt` without escapes. So a mark is shown unless it is [clearly markup](super::stress):
//! a stray asterisk can be read past, but 234 is another number. Backslashes and indentation are always shown.

use std::ops::Range;

use pulldown_cmark::{CodeBlockKind, Event, LinkType, Tag, TagEnd};

use super::stress::{self, Stress};

/// `events` are those of `text`, each with its place there.
pub fn restore<'a>(text: &'a str, events: impl Iterator<Item = (Event<'a>, Range<usize>)>) -> Vec<Event<'a>> {
    let mut reader = Reader { text, shown: Vec::new(), read: 0, open: Vec::new(), margin: 0 };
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
    /// How much of the present paragraph's indentation is that of the lists and quotations around it.
    margin: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Element {
    Markup,
    /// Its content is as it was written.
    Code,
    /// The same, but Markdown takes one indentation off each line.
    Indented,
    Cell,
    /// Its marks are shown in its place. Those that begin it have so many bytes.
    Text(usize),
    /// Its marks are shown within it, as the brackets of the link `[1]` are.
    Marked(usize),
}

impl<'a> Reader<'a> {
    fn take(&mut self, event: Event<'a>, place: Range<usize>) {
        let source = &self.text[place.clone()];
        if let Event::End(end) = event {
            return self.close(end, place);
        }
        if matches!(self.open.last(), Some(Element::Code | Element::Indented)) {
            if self.open.last() == Some(&Element::Indented)
                && !source.starts_with('\n')
                && self.is_at_line_start()
            {
                self.show("    ");
            }
            self.read = place.end;
            return self.shown.push(event);
        }
        self.show_definitions(place.start);
        let is_escaped = self.read < place.start && self.text[..place.start].ends_with('\\');
        self.read = place.end;
        self.show_indentation(&event, place.start - usize::from(is_escaped));
        match event {
            Event::Start(tag) => self.begin(tag, place),
            Event::Text(decoded) => {
                if is_escaped && !(source.starts_with('|') && self.open.contains(&Element::Cell)) {
                    self.show("\\");
                }
                // HTML is shown as text, and so are its entities.
                self.shown.push(Event::Text(if source.starts_with('&') { source.into() } else { decoded }));
            }
            Event::HardBreak if source.starts_with('\\') => {
                self.shown.extend([Event::Text("\\".into()), event])
            }
            // These would lose the indentation of their further lines.
            Event::InlineHtml(_) | Event::Code(_) if source.contains('\n') => self.show(source),
            other => self.shown.push(other),
        }
    }

    fn begin(&mut self, tag: Tag<'a>, place: Range<usize>) {
        let is_in_a_word = self.text[..place.start].ends_with(|it: char| it.is_ascii_alphanumeric());
        let stressed =
            |bytes| match stress::judge(self.text, &place, bytes, self.open.contains(&Element::Cell)) {
                Stress::Clear => Element::Markup,
                Stress::Likely => Element::Marked(bytes),
                Stress::Unlikely => Element::Text(bytes),
            };
        let element = match &tag {
            Tag::CodeBlock(CodeBlockKind::Indented) => Element::Indented,
            Tag::CodeBlock(_) | Tag::HtmlBlock => Element::Code,
            Tag::TableCell => Element::Cell,
            Tag::Emphasis => stressed(1),
            Tag::Strong => stressed(2),
            Tag::Strikethrough => stressed(1 + usize::from(self.text[place.start..].starts_with("~~"))),
            Tag::Link { link_type: LinkType::Shortcut, .. } => Element::Marked(1),
            // As in `rows[0][1]`.
            Tag::Link { link_type: LinkType::Reference, .. } if is_in_a_word => Element::Text(1),
            // As in `handlers[i](x)`, `[1](2)` and `vector<std::string>`. Such a link would lead nowhere.
            Tag::Link { dest_url, .. } if !is_web(dest_url) => Element::Text(1),
            Tag::Image { dest_url, .. } if !is_web(dest_url) => Element::Text(2),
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
            _ => self.shown.push(Event::Start(tag)),
        }
        if let Element::Marked(bytes) = element {
            self.show_up_to(place.start + bytes);
        }
        self.open.push(element);
    }

    fn close(&mut self, tag: TagEnd, place: Range<usize>) {
        let (element, end) = (self.open.pop(), place.end);
        match (element, tag) {
            (Some(Element::Text(_) | Element::Marked(_)), _) => self.show_up_to(end),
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

    /// Puts back the blank space before a paragraph's line, if `event` begins one `at`.
    fn show_indentation(&mut self, event: &Event<'_>, at: usize) {
        let is_inline = match event {
            Event::Start(tag) => matches!(
                tag,
                Tag::Emphasis | Tag::Strong | Tag::Strikethrough | Tag::Link { .. } | Tag::Image { .. }
            ),
            _ => true,
        };
        let is_first = match self.shown.last() {
            Some(Event::SoftBreak | Event::HardBreak) => false,
            Some(Event::Start(Tag::Paragraph | Tag::Item)) if is_inline => true,
            _ => return,
        };
        let before = self.text[..at].rsplit(['\n', '\r']).next().unwrap_or_default();
        if is_first {
            self.margin = if self.open.len() > 1 || !before.trim().is_empty() { before.len() } else { 0 };
        }
        let blank = before.trim_end_matches([' ', '\t']).len();
        self.show(before.get(blank.max(self.margin)..).unwrap_or_default());
    }

    fn is_at_line_start(&self) -> bool {
        !matches!(self.shown.last(), Some(Event::Text(text)) if !text.ends_with('\n'))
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
