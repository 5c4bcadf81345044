//! An answer's Markdown as HTML. Strangers' peers computed it, so it may neither run nor load anything.

use std::ops::Range;

use axum::response::{IntoResponse, Response};
use pulldown_cmark::{Alignment, CodeBlockKind, Event, Options, Parser, Tag, TagEnd, TextMergeStream, html};
use serde_json::json;

use super::{as_meant, line_marks, numbers};
use crate::api::{Answer, Fields};
use crate::error::ApiError;
use crate::session::Caller;

/// The page shows a longer text as it is.
const MOST_BYTES: usize = 64 << 10;
/// Links by reference and short rows of wide tables let a small text make many elements. With more, it is refused too.
const MOST_EVENTS: usize = 50_000;
/// Each element is searched for its marks, so the work grows with their nesting.
const MOST_DEPTH: i32 = 64;
/// Once some marks are shielded, the lines after them may be read anew. A text that has not settled by then is refused too.
const MOST_READINGS: usize = 8;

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
    let mut text = (text.len() <= MOST_BYTES).then(|| text.to_owned())?;
    let shield = line_marks::shield_for(&text);
    for _ in 0..MOST_READINGS {
        let parser = Parser::new_ext(&text, Options::ENABLE_TABLES | Options::ENABLE_STRIKETHROUGH);
        let events = Vec::from_iter(parser.into_offset_iter().take(MOST_EVENTS));
        if events.len() == MOST_EVENTS || depth(&events) > MOST_DEPTH {
            break;
        }
        match line_marks::shielded(&text, &events, shield) {
            Some(shielded) => text = shielded,
            None => return Some(write(&text, events).replace(shield, "")),
        }
    }
    None
}

fn depth(events: &[(Event<'_>, Range<usize>)]) -> i32 {
    let depths = events.iter().scan(0, |depth, (event, _)| {
        *depth += i32::from(matches!(event, Event::Start(_))) - i32::from(matches!(event, Event::End(_)));
        Some(*depth)
    });
    depths.max().unwrap_or(0)
}

fn write(text: &str, events: Vec<(Event<'_>, Range<usize>)>) -> String {
    let mut numbers = numbers::of_items(text, &events).into_iter();
    let numbered = |event| match event {
        Event::Start(Tag::Item) => {
            numbers.next().flatten().map_or(event, |it| Event::Html(format!("<li value=\"{it}\">").into()))
        }
        other => other,
    };
    let shown = as_meant::restore(text, events.into_iter());
    let mut html = String::new();
    html::push_html(&mut html, spaced(TextMergeStream::new(shown.into_iter().map(harmless))).map(numbered));
    html
}

/// Marks the texts whose blank space a browser would shorten.
fn spaced<'a>(events: impl Iterator<Item = Event<'a>>) -> impl Iterator<Item = Event<'a>> {
    let (mut begins_a_line, mut is_code) = (false, false);
    events.flat_map(move |event| {
        let is_spaced = matches!(&event, Event::Text(text)
            if !is_code && (text.contains("  ") || text.contains(['\t', '\n']) || begins_a_line && text.starts_with(' ')));
        begins_a_line = matches!(event, Event::HardBreak | Event::Start(Tag::Paragraph));
        is_code = matches!(event, Event::Start(Tag::CodeBlock(_)));
        let around = |html: &'static str| is_spaced.then(|| Event::InlineHtml(html.into()));
        [around("<span class=\"plain\">"), Some(event), around("</span>")].into_iter().flatten()
    })
}

/// HTML becomes text, a picture becomes a link, and a link leads to a web page or nowhere.
fn harmless(event: Event<'_>) -> Event<'_> {
    match event {
        Event::Html(text) | Event::InlineHtml(text) => Event::Text(text),
        Event::Start(
            Tag::Link { link_type, dest_url, title, id } | Tag::Image { link_type, dest_url, title, id },
        ) => Event::Start(Tag::Link {
            link_type,
            dest_url: if as_meant::is_web(&dest_url) { dest_url } else { "#".into() },
            title,
            id,
        }),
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
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_text_cannot_run_or_load_anything_or_grow_without_bound() {
        let html = to_html(
            "**a** <img src=x onerror=f()> ![b](https://a.example/p) [c](javascript:f()) <javascript:f()>",
        )
        .unwrap();
        let expected = r##"<strong>a</strong> &lt;img src=x onerror=f()&gt; <a href="https://a.example/p">b</a> [c](javascript:f()) &lt;javascript:f()&gt;"##;
        assert_eq!(html, format!("<p>{expected}</p>\n"));
        let table = format!("{}|\n{}|\n{}", "|a".repeat(1000), "|-".repeat(1000), "b|\n".repeat(1000));
        assert_eq!([to_html(&table), to_html(&"a".repeat(MOST_BYTES + 1))], [None, None]);
        assert_eq!(to_html(&">".repeat(20_000)), None);
        let links = format!("[a]: https://{}\n\n{}", "&".repeat(30_000), "[a] ".repeat(8000));
        assert!(to_html(&links).is_none_or(|html| html.len() < 2 << 20));
    }

    #[test]
    fn signs_that_are_no_markup_stay() {
        let texts = r"2*3*4 = 24
            a*b + c*d
            2**3**4
            'a'*3*'b' and 5%*2*(x) and n!*k*2
            (a+b)*c*(d+e)
            x***y***z
            __init__ and __FILE__ in __main__.py
            C:\Users\*.txt, C:\*, dir\*.md and C:\_old\.git
            \\server\share
            \(x^2\) and \[y\_1\] and ^\d+\.\d+$
            src/*.rs and tests/*.rs
            **/*.js or **/build/**
            COUNT(*) and SUM(*)
            .*foo.*
            int *p = a*b;
            f(*args, **kwargs)
            ~a~ and 1~2 or 3~4
            handlers[i](x)
            [1](2), [x](5) and 5!![a](b)
            α*β*γ
            ２*３*４
            2²*π*½ and é**2**è
            _private and other_
            [1]: https://a.example/one
            [Note]: unused";
        for text in texts.lines().map(str::trim) {
            assert_eq!(to_html(text).unwrap(), format!("<p>{text}</p>\n"));
        }
        for (text, part) in [
            ("x\n=\n5", "<p>x<br />\n=<br />\n5</p>"),
            ("7\n-\n5", "<p>7<br />\n-<br />\n5</p>"),
            ("> a\n>= 5", "<p>&gt; a<br />\n&gt;= 5</p>"),
            ("- >= 5\n- >$6", "<p>- &gt;= 5<br />\n- &gt;$6</p>"),
            ("&lt; is <", "&amp;lt; is &lt;"),
            ("make \\\nall", "make \\<br />\nall"),
            (
                "See [1].\n\n[1]: https://a.example\n[1]: again\n\nEnd",
                ">[1]</a>.</p>\n<p>[1]: https://a.example<br />\n[1]: again</p>",
            ),
            ("rows[0][1]\n\n[1]: a", "<p>rows[0][1]</p>"),
            ("- [1]: a\n- b\n\n> [2]: c", "<p>[1]: a</p>\n</li>"),
            ("> [2]: c\n\nd", "<p>[2]: c</p>\n</blockquote>"),
            ("|a|b|\n|-|-|\n|size|the |x| of it|", "<td>the|x| of it</td>"),
        ] {
            let html = to_html(text).unwrap();
            assert!(html.contains(part), "{html}");
        }
    }

    #[test]
    fn a_comparison_is_no_quotation() {
        assert_eq!(to_html(">= 5").unwrap(), "<p>&gt;= 5</p>\n");
        assert_eq!(to_html(">5\n>>= 1\n>-2").unwrap(), "<p>&gt;5<br />\n&gt;&gt;= 1<br />\n&gt;-2</p>\n");
    }

    #[test]
    fn items_keep_their_numbers() {
        for (text, expected) in [
            (
                "2024. a\n1999. b\n2000. c",
                r#"<ol start="2024"><li value="2024">a</li><li value="1999">b</li><li value="2000">c</li></ol>"#,
            ),
            ("2024) a\n2024) b", r#"<ol start="2024"><li value="2024">a</li><li value="2024">b</li></ol>"#),
            (
                "1. a\n   - 5. b\n     7. c\n 1. d\n3. e",
                r#"<ol><li>a<ul><li><ol start="5"><li>b</li><li value="7">c</li></ol></li></ul></li><li value="1">d</li><li value="3">e</li></ol>"#,
            ),
            (
                "> 3. a\n> 2. b",
                r#"<blockquote><ol start="3"><li>a</li><li value="2">b</li></ol></blockquote>"#,
            ),
        ] {
            assert_eq!(to_html(text).unwrap().replace('\n', ""), expected);
        }
    }

    #[test]
    fn ordinary_markdown_is_formatted_as_by_the_library_alone() {
        let texts = [
            "*Not so* **c** __Do this__ ***f*** ~~g~~ (**h**) **j:** **K**ey **`l`** **/api/users**, **2** * **3**",
            "这是**重点**和内容",
            "これは**大事**です。①**見出し** **중요**합니다 و**مهم** *Été indien* **жирный** _The Old Man_",
            "1. a\n1. b\n1. c\n\nTitle\n===\n\nPart\n---\n\n## 2\n\n>quoted\n\n> She said\n\n3. d\n4. e",
            "Steps:\n* **Mix** it\n* `bake`\n  - [ ] 2 hours\n\n> One\n>\n> - two\n\n~~~\n+ 1\n~~~",
            "# Title\n\n1. **One**: [a](https://a.example) <https://b.example>\n   - *Two more*\n\n> three\n\n---",
            "`a\\*b` `[1]: c`\n\n```sh\n[1]: d \\* &lt;\n```\n",
            "| a | b |\n|---|---|\n| c \\| d | **e** |\n|**f**|\n",
        ];
        for text in texts {
            let mut usual = String::new();
            html::push_html(
                &mut usual,
                Parser::new_ext(text, Options::ENABLE_TABLES | Options::ENABLE_STRIKETHROUGH),
            );
            assert_eq!(to_html(text).unwrap(), usual);
        }
    }

    /// The lines that a browser shows, but for empty ones.
    fn visible(text: &str) -> String {
        let html = to_html(text).unwrap();
        let (mut shown, mut is_kept) = (String::new(), false);
        for (tag, words) in html.split('<').filter_map(|it| it.split_once('>')) {
            is_kept =
                tag == "span class=\"plain\"" || tag.starts_with("code") || is_kept && !tag.starts_with('/');
            for letter in words.chars() {
                let is_dropped = letter == ' ' && (shown.is_empty() || shown.ends_with([' ', '\n']));
                shown.extend((is_kept || !is_dropped).then_some(letter));
            }
        }
        without_empty_lines(&shown.replace("&lt;", "<").replace("&gt;", ">").replace("&amp;", "&"))
    }

    fn without_empty_lines(text: &str) -> String {
        Vec::from_iter(text.lines().map(str::trim_end).filter(|line| !line.is_empty())).join("\n")
    }

    #[test]
    fn code_sums_and_drawings_with_no_fence_are_shown_as_written() {
        for text in [
            "x.replace('_', ' ').split('_')",
            "print('*' * 5 + '*' * 3)",
            "'-'*3*'x' and ['*', '+', '*']",
            r##""#"*i + "."*(n-i)"##,
            "'_'.join(a) + '_'",
            "int *a, *b; char* c",
            "^_^ and ^_^",
            r"grep 'a\|b' \*stars\*, snake\_case, \$5 and \# one",
            r#"s = "**a**" + f("__b c__")"#,
            "std::vector<std::string>",
            "a pattern *word* and 長さ*幅*高さ",
            "> 5",
            "- 5",
            "*\n**\n***\n****\n*****",
            "    *\n   * *\n  * * *\n *     *",
            "#\n##\n###",
            "  12\n+ 30\n----\n  42",
            "* * * * * /bin/x",
            ">>> 1+1\n2",
            "- old line\n+ new line",
            "007. Bond",
            "    f(x)\n~~~~^^^\nError",
            "# add them\ndef f(a):\n    # one\n    if a:\n        return 1\n\n    b = 2\n    if b:\n        return b\nf(1)",
        ] {
            assert_eq!(visible(text), without_empty_lines(text));
        }
        assert_eq!(to_html("not *so*").unwrap(), "<p>not <em>*so*</em></p>\n");
        assert!(visible("1. Run\n   if a:\n       b").ends_with("Run\nif a:\n    b"));
    }

    /// Texts of up to four lines, each of which is indented, and is one of `starts` and some `pieces`.
    fn random_texts(starts: &'static [&str], pieces: &'static [&str]) -> impl Iterator<Item = String> {
        let mut random = StdRng::seed_from_u64(0);
        let mut below = move |count: usize| random.random_range(0..count);
        (0..100_000).map(move |_| {
            let mut text = String::new();
            for _ in 0..=below(4) {
                text += ["", "", "", " ", "  ", "    ", "      "][below(7)];
                text += starts[below(starts.len())];
                (0..below(8)).for_each(|_| text += pieces[below(pieces.len())]);
                text += ["\n", "\n", "\n\n"][below(3)];
            }
            text
        })
    }

    #[test]
    fn with_no_word_to_stand_around_no_sign_and_no_blank_space_is_lost() {
        let signs = &[
            "*", "**", "_", "__", "~", "~~", "-", "+", "=", ">", "#", "|", "\\", "[", "]", "(", ")", "!",
            "<", "&", "'", "\"", ".", " ", " ", " ",
        ];
        // A rule and a fence need no word.
        let is_markup =
            |text: &str| text.lines().any(|it| it.trim() == "---") || text.matches("~~~").count() > 1;
        for text in random_texts(signs, signs).filter(|text| !is_markup(text)) {
            assert_eq!(visible(&text), without_empty_lines(&text), "{text:?}");
        }
    }

    #[test]
    fn nor_is_any_in_an_expression() {
        let pieces = &[
            "a", "2", "name", "é", "*", "**", "_", "__", "~~", " * 2", " = '", "', '", "+", "-", "f(", ")",
            "x[", "]", "\\", "a|", "<", ">", "&", "#", "\"", ".", "!", "/", ":",
        ];
        for text in random_texts(&["x", "f(", "+ 3", "- 2", ">>> x", "2x"], pieces) {
            assert_eq!(visible(&text), without_empty_lines(&text), "{text:?}");
        }
    }

    #[test]
    fn any_short_mix_of_marks_is_formatted_and_keeps_its_word() {
        let pieces =
            ["*", "__", "~", "\\", "[", "]", "]: ", "\n", "> ", "- ", "|", "|-|\n", " ", "é", ">=", "2. "];
        for number in 0..pieces.len().pow(5) {
            let text = String::from_iter(
                (0..5).map(|place| pieces[number / pieces.len().pow(place) % pieces.len()]),
            );
            assert!(to_html(&text).unwrap().matches('é').count() >= text.matches('é').count(), "{text:?}");
        }
    }
}
