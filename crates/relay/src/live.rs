//! A session on a terminal: its text, and below that its chain, pace and repairs, redrawn as they change.

use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use console::{Term, measure_text_width, style};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle, TermLike};
use relay_protocol::{NodeId, Span};

use crate::output::count;
use crate::watch::Names;

const REDRAW_EVERY: Duration = Duration::from_millis(80);
/// What indicatif allows on stderr.
const MOST_HZ: u8 = 20;
/// More would push the text off the screen.
const NOTES_SHOWN: usize = 4;

/// Finished lines of text are written once. All below them is redrawn.
pub struct Live {
    screen: ProgressBar,
    names: Names,
    /// The last line of text, which is still growing.
    line: String,
    /// Whether that line is the model's thoughts, which are dim.
    is_thought: bool,
    chain: Vec<(NodeId, Span)>,
    /// The hops that repairs have brought in.
    replacements: Vec<(NodeId, Span)>,
    repairs: u32,
    notes: Vec<String>,
    stall: Option<String>,
    /// How far the prompt has come, which is shown until there is a pace.
    prefill: Option<String>,
    tokens: u32,
    /// When the first token came, and the latest.
    times: Option<(Instant, Instant)>,
}

impl Live {
    /// `None` unless both stdout and stderr are a terminal that can be redrawn.
    pub fn start(names: Names) -> Option<Live> {
        if ProgressDrawTarget::stderr().is_hidden() || !io::stdout().is_terminal() {
            return None;
        }
        let target =
            ProgressDrawTarget::term_like_with_hz(Box::new(Screen(Term::buffered_stderr())), MOST_HZ);
        let layout =
            ProgressStyle::with_template("{prefix}\n{spinner:.cyan} {msg}").expect("it is well formed");
        let screen =
            ProgressBar::with_draw_target(None, target).with_style(layout).with_message("finding a chain");
        screen.enable_steady_tick(REDRAW_EVERY);
        Some(Live {
            screen,
            names,
            line: String::new(),
            is_thought: false,
            chain: Vec::new(),
            replacements: Vec::new(),
            repairs: 0,
            notes: Vec::new(),
            stall: None,
            prefill: None,
            tokens: 0,
            times: None,
        })
    }

    pub fn route(&mut self, chain: &[(NodeId, Span)]) {
        if self.tokens > 0 {
            let new: Vec<_> = chain.iter().copied().filter(|hop| !self.chain.contains(hop)).collect();
            let moves: Vec<_> =
                new.iter().map(|&(peer, span)| format!("{} took over {span}", self.names.of(peer))).collect();
            let how =
                if moves.is_empty() { "replayed into the same peers".to_owned() } else { moves.join(", ") };
            self.notes.push(format!("repaired after token {}: {how}", self.tokens));
            self.replacements.retain(|hop| chain.contains(hop));
            self.replacements.extend(new);
            self.repairs += 1;
        }
        self.chain = chain.to_vec();
        self.redraw();
    }

    pub fn token(&mut self, text: &str) -> io::Result<()> {
        let now = Instant::now();
        self.times = Some((self.times.map_or(now, |(first, _)| first), now));
        self.tokens += 1;
        self.write(text, false)?;
        self.redraw();
        Ok(())
    }

    /// Adds the thoughts of the token that comes next.
    pub fn thoughts(&mut self, text: &str) -> io::Result<()> {
        self.write(text, true)
    }

    /// A blank line parts thoughts from text.
    fn write(&mut self, text: &str, is_thought: bool) -> io::Result<()> {
        if !text.is_empty() && is_thought != self.is_thought {
            if !self.line.is_empty() {
                self.write("\n\n", self.is_thought)?;
            }
            self.is_thought = is_thought;
        }
        self.line += &text.replace('\t', "    ");
        let columns = columns();
        while let Some(finished) = take_line(&mut self.line, columns) {
            self.screen.set_prefix("");
            self.screen.suspend(|| writeln!(io::stdout(), "{}", self.styled(&finished)))?;
        }
        Ok(())
    }

    fn styled(&self, line: &str) -> String {
        if self.is_thought { style(line).dim().italic().to_string() } else { line.to_owned() }
    }

    pub fn stall(&mut self, advice: Option<String>) {
        self.stall = advice;
        self.redraw();
    }

    pub fn prefill(&mut self, progress: String) {
        (self.prefill, self.stall) = (Some(progress), None);
        self.redraw();
    }

    pub fn note(&mut self, text: String) {
        self.notes.push(text);
        self.redraw();
    }

    /// Leaves the text and its `rest` on the screen, and how the session went: always, or only after a repair.
    pub fn finish(self, rest: &str, always_details: bool) -> io::Result<()> {
        self.screen.finish_and_clear();
        if self.tokens > 0 {
            writeln!(io::stdout(), "{}{rest}", self.styled(&self.line))?;
            if always_details || self.repairs > 0 {
                writeln!(io::stderr(), "\n{}", self.details(self.notes.len()))?;
            }
        }
        Ok(())
    }

    /// `None` before the second token.
    pub fn pace(&self) -> Option<String> {
        let (first, last) = self.times.filter(|_| self.tokens > 1)?;
        Some(format!("{:.1?} a token", (last - first) / (self.tokens - 1)))
    }

    fn redraw(&self) {
        let state = match &self.stall {
            Some(advice) => style(format!("stalled: {advice}")).yellow().for_stderr().to_string(),
            None => self.pace().or(self.prefill.clone()).unwrap_or_else(|| "no pace yet".to_owned()),
        };
        self.screen.set_prefix(format!("{}\n\n{}", self.styled(&self.line), self.details(NOTES_SHOWN)));
        self.screen.set_message(format!(
            "{}, {}, {state}",
            count(self.tokens, "token"),
            count(self.repairs, "repair")
        ));
    }

    /// The last `notes` notes, and the chain.
    fn details(&self, notes: usize) -> String {
        let notes = &self.notes[self.notes.len().saturating_sub(notes)..];
        let hops = self.chain.iter().map(|hop| {
            let name = style(self.names.of(hop.0)).for_stderr();
            let name = if self.replacements.contains(hop) { name.yellow() } else { name.cyan() };
            format!("{name} {}", hop.1)
        });
        let chain = format!("chain: {}", hops.collect::<Vec<_>>().join(" > "));
        let lines = notes.iter().map(|note| style(note).yellow().for_stderr().to_string());
        lines.chain([chain]).collect::<Vec<_>>().join("\n")
    }
}

/// A terminal whose cursor rests at the start of the last line. indicatif leaves it at the end, where the echo of a
/// key, such as `^C`, begins a new line. The next redraw would then start a line too low.
#[derive(Debug)]
struct Screen(Term);

impl TermLike for Screen {
    fn flush(&self) -> io::Result<()> {
        self.0.write_str("\r")?;
        self.0.flush()
    }

    fn width(&self) -> u16 {
        self.0.size().1
    }

    fn height(&self) -> u16 {
        self.0.size().0
    }

    fn move_cursor_up(&self, n: usize) -> io::Result<()> {
        self.0.move_cursor_up(n)
    }

    fn move_cursor_down(&self, n: usize) -> io::Result<()> {
        self.0.move_cursor_down(n)
    }

    fn move_cursor_right(&self, n: usize) -> io::Result<()> {
        self.0.move_cursor_right(n)
    }

    fn move_cursor_left(&self, n: usize) -> io::Result<()> {
        self.0.move_cursor_left(n)
    }

    fn write_line(&self, text: &str) -> io::Result<()> {
        self.0.write_line(text)
    }

    fn write_str(&self, text: &str) -> io::Result<()> {
        self.0.write_str(text)
    }

    fn clear_line(&self) -> io::Result<()> {
        self.0.clear_line()
    }
}

fn columns() -> usize {
    Term::stdout().size().1.into()
}

/// Takes the first line off `text` if it has ended, or has filled `columns`: then after a space, if it has one.
fn take_line(text: &mut String, columns: usize) -> Option<String> {
    let mut width = 0;
    let (at, c) = text.char_indices().find(|&(at, c)| {
        width += measure_text_width(c.encode_utf8(&mut [0; 4]));
        c == '\n' || at > 0 && width >= columns
    })?;
    let end = if c == '\n' { at + 1 } else { text[..at].rfind(' ').map_or(at, |space| space + 1) };
    Some(text.drain(..end).as_str().trim_end_matches('\n').to_owned())
}
