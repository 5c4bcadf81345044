//! Results go to stdout, as text or as JSON events. Progress goes to stderr.

use std::fmt::{self, Display};
use std::io::{self, Write};
use std::mem::take;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, Mutex};
use std::time::SystemTime;

use clap::builder::BoolishValueParser;
use console::{Alignment, measure_text_width, pad_str};
use indicatif::HumanCount;
use relay_model::ModelInfo;
use relay_net::{Gap, Peer, peer_name};
use relay_protocol::{Cost, NodeId, Span};
use serde::Serialize;

use crate::comeback::comeback;
use crate::stderr;
use crate::swarm::Invitation;

static IS_NODE: AtomicBool = AtomicBool::new(false);
static HAS_DROPPED: AtomicBool = AtomicBool::new(false);
static UNWRITTEN: LazyLock<Mutex<Vec<u8>>> = LazyLock::new(|| take(&mut comeback().unwritten).into());

/// Where a command reports.
#[derive(Clone, Copy, clap::Args)]
#[command(next_help_heading = "Output")]
pub struct Output {
    /// Write one JSON object a line to stdout
    #[arg(long, global = true, env = "RELAY_JSON", value_parser = BoolishValueParser::new())]
    pub json: bool,
    /// Write no progress to stderr, only errors and the warning of unverified blocks
    #[arg(long, short, global = true, env = "RELAY_QUIET", value_parser = BoolishValueParser::new())]
    pub quiet: bool,
}

/// A line of `--json` output. Scripts rely on these: see docs/INTERFACE.md.
#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Listening {
        peer: String,
        address: String,
    },
    /// What `serve --invite` gives to friends, and `members add` to one member.
    Invitation {
        invitation: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        member: Option<String>,
    },
    /// A line of `members list`.
    Member {
        member: String,
        invited_ms: Option<u64>,
        removed_ms: Option<u64>,
    },
    /// `members remove` has told so many peers.
    Removed {
        member: String,
        told: usize,
    },
    /// `serve` waits to hear who has been removed.
    CatchingUp,
    /// A swarm on the local network. Private ones name no model.
    Nearby {
        model: Option<String>,
        addresses: Vec<String>,
    },
    Missing(Gap),
    /// Every block has a holder.
    Complete,
    /// Most peers have a feature that this build lacks.
    Outdated,
    /// That of `chat`'s next answer.
    Seed {
        seed: u64,
    },
    /// The oldest ones of `chat`'s conversation are not in its next prompt.
    LeftOut {
        exchanges: usize,
    },
    Loading {
        blocks: [u16; 2],
    },
    Serving {
        blocks: [u16; 2],
    },
    /// `serve` holds nothing, until `relay resume` or its `--hours`.
    Paused,
    /// `serve` cannot be dialed, and is now reached through this peer.
    Circuit {
        host: String,
    },
    /// What `serve` has made of its machine.
    Offer {
        span: u16,
        cache_positions: u32,
        memory_bytes: u64,
        device: String,
        measured: Cost,
    },
    Fetching {
        bytes: u64,
        total_bytes: u64,
    },
    /// Some of a part on disk is missing or damaged.
    Incomplete {
        part: String,
    },
    /// No peer has a part.
    Waiting {
        part: String,
    },
    Contribution {
        blocks: [u16; 2],
        hops: u16,
        block_positions: u64,
        given_bytes: u64,
    },
    /// `up` has started a peer's process.
    Started {
        peer: String,
        pid: u32,
    },
    /// `serve` answers Prometheus here.
    Metrics {
        http: String,
    },
    Ready {
        http: String,
    },
    Route {
        chain: Vec<(String, u16, u16)>,
    },
    /// The chain that confirms a verified session's route.
    Witness {
        chain: Vec<(String, u16, u16)>,
    },
    /// No second peer confirms these blocks. A later event names them too.
    Unverified {
        blocks: Vec<[u16; 2]>,
    },
    /// The session has dropped a peer for wrong arithmetic.
    Liar {
        peer: String,
    },
    /// So many of a long prompt's positions have passed every block, or so many of a batch's lines have been dealt with.
    Progress {
        done: u32,
        total: u32,
    },
    /// A line of a batch gets no answer.
    LineFailed {
        line: usize,
        custom_id: Option<String>,
        message: String,
    },
    Token {
        index: u32,
        id: u32,
        text: String,
        #[serde(skip_serializing_if = "String::is_empty")]
        reasoning_content: String,
    },
    Stalled {
        reason: &'static str,
        #[serde(skip_serializing_if = "Option::is_none")]
        blocks: Option<[u16; 2]>,
        /// `holder`, if that and not room is the capacity that is lacking.
        #[serde(skip_serializing_if = "Option::is_none")]
        lacks: Option<&'static str>,
    },
    /// So many positions of a lost KV cache have been rebuilt.
    Replaying {
        done: u32,
        total: u32,
        left_s: u64,
    },
    Resumed,
    Done {
        digest: String,
        /// What was held back from the last tokens, such as half a letter.
        #[serde(skip_serializing_if = "String::is_empty")]
        text: String,
        #[serde(skip_serializing_if = "String::is_empty")]
        reasoning_content: String,
        #[serde(flatten)]
        trips: Option<Trips>,
    },
    Error {
        code: Code,
        message: String,
    },
}

/// The kinds of failure that scripts tell apart.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    BadInput,
    Busy,
    NoHolder,
    Unreachable,
    Failed,
}

/// What a session with drafts has taken: trips through the chain, and rows, those of wrong drafts too.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Trips {
    pub trips: u32,
    pub rows: u32,
}

impl Event {
    pub fn listening(peer: &Peer) -> Event {
        Event::Listening { peer: peer_name(peer.address().0.id), address: peer.join_address().to_string() }
    }
}

impl Output {
    /// Writes `event` if the user asked for JSON.
    pub fn event(self, event: &Event) -> io::Result<()> {
        if self.json { json_line(event) } else { Ok(()) }
    }

    /// Writes a result for people, unless the user asked for JSON.
    pub fn text(self, text: impl Display) -> io::Result<()> {
        if self.json { Ok(()) } else { write_at_once(text) }
    }

    /// Tells of something that the user should fix, even under `--quiet`.
    pub fn warn(self, text: impl Display) {
        stderr::line(format_args!("warning: {}", harmless(text)));
    }

    /// Shows a model's thoughts as they come. They are no part of the result, so they go to stderr.
    pub fn thoughts(self, text: &str) {
        if !self.quiet && !self.json {
            let _ = write!(io::stderr(), "{}", console::style(text).for_stderr().dim());
        }
    }

    /// Tells of progress. That nobody listens is no reason to stop.
    pub fn note(self, text: impl Display) {
        if !self.quiet {
            stderr::line(text);
        }
    }
}

/// An error may quote the user, a file or another node. This gives away no invitation, and steers no terminal.
pub fn harmless(text: impl Display) -> String {
    Invitation::blank_out(&text.to_string()).replace(|c: char| !ModelInfo::is_printable(c) && c != '\n', " ")
}

/// Writes `value` to stdout at once.
pub fn json_line(value: &impl Serialize) -> io::Result<()> {
    write_at_once(format_args!("{}\n", relay_gateway::on_one_line(serde_json::to_string(value)?)))
}

fn write_at_once(text: impl Display) -> io::Result<()> {
    if !IS_NODE.load(Relaxed) {
        let mut stdout = io::stdout().lock();
        return write!(stdout, "{text}").and_then(|()| stdout.flush());
    }
    match write_whole(text.to_string().as_bytes()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            if !HAS_DROPPED.swap(true, Relaxed) {
                stderr::line(format_args!("warning: what cannot be written to stdout is dropped: {error}"));
            }
            Ok(())
        }
        written => written,
    }
}

/// What a node still owes to stdout. `None` while a write is under way, which a stopped terminal may hold up for good.
pub fn unwritten() -> Option<Vec<u8>> {
    UNWRITTEN.try_lock().ok().map(|bytes| bytes.clone())
}

/// What is left of a text that was cut short goes before the next, so that a log has only whole lines once its disk has room again.
fn write_whole(text: &[u8]) -> io::Result<()> {
    let (mut unwritten, mut stdout) =
        (UNWRITTEN.lock().expect("no holder of the lock panics"), io::stdout().lock());
    let mut drain = |bytes: &mut Vec<u8>| {
        while !bytes.is_empty() {
            // The standard library would keep the rest of a line in a buffer of its own, which a pause loses.
            #[cfg(unix)]
            let written = rustix::io::write(&stdout, bytes).map_err(io::Error::from);
            #[cfg(not(unix))]
            let written = stdout.write(bytes);
            match written {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => drop(bytes.drain(..written)),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        stdout.flush()
    };
    drain(&mut unwritten)?;
    unwritten.extend(text);
    drain(&mut unwritten)
}

/// For a node, whose work must not end at a line that a full disk or a closed terminal does not take. Whether that terminal stops it
/// is for the signal to say. Only a pipe whose reader has gone is still an error.
pub fn outlive_stdout() {
    IS_NODE.store(true, Relaxed);
}

/// Such as "1 token" or "1,024 tokens".
pub fn count(number: impl TryInto<u64>, noun: &str) -> String {
    let number = number.try_into().unwrap_or(u64::MAX);
    format!("{} {noun}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

/// Lines of cells in columns, of which the first `texts` are set to the left, and the rest to the right.
pub fn table<const COLUMNS: usize>(lines: &[[String; COLUMNS]], texts: usize) -> impl Display {
    let widest = |column: usize| lines.iter().map(|line| measure_text_width(&line[column])).max();
    let widths: Vec<_> = (0..COLUMNS).filter_map(widest).collect();
    fmt::from_fn(move |f| {
        for line in lines {
            for (column, cell) in line.iter().enumerate() {
                let side = if column < texts { Alignment::Left } else { Alignment::Right };
                write!(f, "  {}", pad_str(cell, widths[column], side, None))?;
            }
            writeln!(f)?;
        }
        Ok(())
    })
}

/// Its day in UTC, as in 2027-01-31.
pub fn date(time: SystemTime) -> String {
    humantime::format_rfc3339(time).to_string()[..10].to_owned()
}

/// A span as JSON writes it.
pub fn ends(span: Span) -> [u16; 2] {
    [span.start, span.end]
}

/// The end of a peer's name, for people: all names begin alike.
pub fn short_name(id: NodeId) -> String {
    let name = peer_name(id);
    name[name.len() - 6..].to_owned()
}
