//! An answer's Markdown as HTML. Strangers' peers computed it, so it may neither run nor load anything.

use axum::response::{IntoResponse, Response};
use pulldown_cmark::{Alignment, CodeBlockKind, Event, Options, Parser, Tag, TagEnd, html};
use serde_json::json;

use crate::api::{Answer, Fields};
use crate::error::ApiError;
use crate::session::Caller;

/// The page shows a longer text as it is.
const MOST_BYTES: usize = 64 << 10;
/// Links by reference and short rows of wide tables let a small text make many elements. With more, it is refused too.
const MOST_EVENTS: usize = 50_000;

pub async fn render(caller: Caller, mut fields: Fields) -> Result<Response, ApiError> {
    // `fields` holds the request's turn to be read, so it lasts until the work is done.
    let render = move |_: &_| {
        to_html(&fields.require::<String>("text")?)
            .ok_or_else(|| ApiError::bad_field("text", "it is too long to format"))
    };
    let html = caller.compute(render).await??;
    caller.charge.add(html.len())?;
    Ok(Answer::new(&json!({"html": html}), caller.charge).into_response())
}

fn to_html(text: &str) -> Option<String> {
    let parser = (text.len() <= MOST_BYTES)
        .then(|| Parser::new_ext(text, Options::ENABLE_TABLES | Options::ENABLE_STRIKETHROUGH))?;
    let events = Vec::from_iter(parser.take(MOST_EVENTS).map(harmless));
    (events.len() < MOST_EVENTS).then(|| {
        let mut html = String::new();
        html::push_html(&mut html, events.into_iter());
        html
    })
}

/// HTML becomes text, a picture becomes a link, and a link leads to a web page or nowhere.
fn harmless(event: Event<'_>) -> Event<'_> {
    match event {
        Event::Html(text) | Event::InlineHtml(text) => Event::Text(text),
        Event::Start(
            Tag::Link { link_type, dest_url, title, id } | Tag::Image { link_type, dest_url, title, id },
        ) => {
            let is_web = dest_url.starts_with("https://") || dest_url.starts_with("http://");
            Event::Start(Tag::Link {
                link_type,
                dest_url: if is_web { dest_url } else { "#".into() },
                title,
                id,
            })
        }
        Event::Start(Tag::HtmlBlock) => Event::Start(Tag::CodeBlock(CodeBlockKind::Indented)),
        Event::End(TagEnd::HtmlBlock) => Event::End(TagEnd::CodeBlock),
        // A model means its lines, as in a poem.
        Event::SoftBreak => Event::HardBreak,
        Event::End(TagEnd::Image) => Event::End(TagEnd::Link),
        // An alignment would be an inline style, which the page's policy forbids.
        Event::Start(Tag::Table(columns)) => Event::Start(Tag::Table(vec![Alignment::None; columns.len()])),
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_cannot_run_or_load_anything_or_grow_without_bound() {
        let html =
            to_html("**a** <img src=x onerror=f()> ![b](https://a.example/p) [c](javascript:f())").unwrap();
        let expected = r##"<strong>a</strong> &lt;img src=x onerror=f()&gt; <a href="https://a.example/p">b</a> <a href="#">c</a>"##;
        assert_eq!(html, format!("<p>{expected}</p>\n"));
        let table = format!("{}|\n{}|\n{}", "|a".repeat(1000), "|-".repeat(1000), "b|\n".repeat(1000));
        assert_eq!([to_html(&table), to_html(&"a".repeat(MOST_BYTES + 1))], [None, None]);
        let links = format!("[a]: https://{}\n\n{}", "&".repeat(30_000), "[a] ".repeat(8000));
        assert!(to_html(&links).is_none_or(|html| html.len() < 2 << 20));
    }
}
