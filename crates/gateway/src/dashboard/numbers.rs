//! The numbers of a list's items. Markdown keeps only the first and counts on from it, but a model may mean years or ranks.

use std::ops::Range;

use pulldown_cmark::{Event, Tag, TagEnd};

/// The least number that does not fit in a list's margin. The page makes room in lists whose items have their own numbers.
const WIDE: u32 = 100;

/// For each item among the `events` of `text`, the number that was written, unless it is narrow and counting on gives it.
pub fn of_items(text: &str, events: &[(Event<'_>, Range<usize>)]) -> Vec<Option<u32>> {
    let mut numbers = Vec::new();
    // Each open list's items, as their index in `numbers` and what was written.
    let mut lists: Vec<Vec<(usize, u32)>> = Vec::new();
    for (event, place) in events {
        match event {
            Event::Start(Tag::List(_)) => lists.push(Vec::new()),
            Event::Start(Tag::Item) => {
                let item = text[place.clone()].trim_start_matches(|it: char| it.is_whitespace() || it == '>');
                let written =
                    item.split(|it: char| !it.is_ascii_digit()).next().and_then(|it| it.parse().ok());
                if let (Some(list), Some(written)) = (lists.last_mut(), written) {
                    list.push((numbers.len(), written));
                }
                numbers.push(None);
            }
            Event::End(TagEnd::List(is_numbered)) => {
                let items = lists.pop().unwrap_or_default();
                // A writer who leaves the counting to Markdown numbers every item 1.
                if *is_numbered && items.iter().any(|(_, written)| *written != 1) {
                    let mut counted = items[0].1;
                    for (index, written) in items {
                        numbers[index] = (written != counted || written >= WIDE).then_some(written);
                        counted = written + 1;
                    }
                }
            }
            _ => {}
        }
    }
    numbers
}
