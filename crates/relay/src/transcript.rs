//! Shows a session as it runs: tokens on stdout, thoughts, routes and stalls on stderr, or all as JSON events.

use std::fmt::Display;
use std::io::{self, IsTerminal};
use std::sync::Arc;

use anyhow::Context;
use console::style;
use futures::StreamExt;
use relay_chat::{AnswerFormat, AnswerReader, ChatMessage, Parts};
use relay_model::{Generated, Model};
use relay_net::{Client, NetError, Session, peer_name};
use relay_protocol::{GenerateError, NodeId, Request, SessionEvent, Span, Stall};

use crate::live::Live;
use crate::output::{Event, Output, Trips, count, ends};
use crate::watch::{Names, Watch};

/// How tokens are written for people.
#[derive(Clone, Copy, PartialEq)]
pub enum Show {
    Text,
    /// Text in a conversation, where the chain is not left on the screen after each answer.
    Answer,
    Ids,
}

pub struct Transcript {
    session: Session,
    client: Client,
    model: Arc<Model>,
    watch: Watch,
    show: Show,
    output: Output,
    reader: AnswerReader,
    /// All that has been shown.
    answer: Parts,
    on_terminal: bool,
    /// On a terminal this takes the place of notes, until the session ends.
    live: Option<Live>,
    /// Whether tokens have been written since the last line break of ours.
    mid_line: bool,
    /// The same for thoughts.
    mid_thought: bool,
    chain: Vec<(NodeId, Span)>,
    unverified: Vec<Span>,
    generated: Generated,
    /// `None` without drafts.
    trips: Option<Trips>,
    /// Otherwise only people are told of them, and only if a draft was sent.
    pub always_tells_trips: bool,
    max_tokens: u32,
}

impl Transcript {
    pub fn start(
        client: &Client,
        watch: &Watch,
        request: Request,
        format: AnswerFormat,
        show: Show,
        output: Output,
    ) -> Transcript {
        Transcript {
            max_tokens: request.max_tokens,
            session: client.generate(request),
            client: client.clone(),
            model: client.model().clone(),
            watch: watch.clone(),
            show,
            output,
            reader: AnswerReader::new(format),
            answer: Parts::default(),
            on_terminal: io::stdout().is_terminal(),
            live: if output.json || output.quiet { None } else { Live::start(watch.names().clone()) },
            mid_line: false,
            mid_thought: false,
            chain: Vec::new(),
            unverified: Vec::new(),
            generated: Generated::default(),
            trips: None,
            always_tells_trips: false,
        }
    }

    /// Shows the session up to its token number `count`, and returns the chain that is then in force.
    pub async fn until_token(&mut self, count: usize) -> anyhow::Result<&[(NodeId, Span)]> {
        while self.generated.tokens.len() < count && self.show_next().await? {}
        Ok(&self.chain)
    }

    /// Shows the rest. Cancelling it loses no token.
    pub async fn until_end(&mut self) -> anyhow::Result<()> {
        while self.show_next().await? {}
        Ok(())
    }

    /// Ends the display early. Dropping the transcript then cancels the session.
    pub fn interrupt(&mut self) -> io::Result<()> {
        self.end_tokens().map(drop)
    }

    /// All that was delivered.
    pub fn generated(&self) -> &Generated {
        &self.generated
    }

    /// The same as the assistant's turn.
    pub fn into_message(self) -> ChatMessage {
        ChatMessage { thoughts: self.answer.thoughts, ..ChatMessage::new("assistant", self.answer.text) }
    }

    pub fn tell_if_cut_short(&self) {
        let (tokens, end_tokens) = (&self.generated.tokens, &self.model.info().end_tokens);
        if tokens.len() == self.max_tokens as usize
            && tokens.last().is_some_and(|last| !end_tokens.contains(last))
        {
            self.output.note(format_args!(
                "cut short at {}; --max-tokens allows more",
                count(self.max_tokens, "token")
            ));
        }
    }

    /// Tells of progress, on a line of its own where that shares a screen with the tokens.
    pub fn note(&mut self, text: impl Display) -> io::Result<()> {
        if let Some(live) = &mut self.live {
            live.note(text.to_string());
            return Ok(());
        }
        self.end_thought();
        if self.on_terminal || self.show == Show::Ids {
            self.end_line()?;
        }
        self.output.note(text);
        Ok(())
    }

    /// Says whether more is to come.
    async fn show_next(&mut self) -> anyhow::Result<bool> {
        match self.session.next().await.ok_or(NetError::Stopped)? {
            SessionEvent::Route(chain) => {
                self.learn_names(&chain).await;
                self.on_route(chain)?;
            }
            SessionEvent::Witness(chain) => {
                self.learn_names(&chain).await;
                self.output.event(&Event::Witness { chain: named(&chain) })?;
                let peers =
                    if chain.is_empty() { "none yet".into() } else { spelt(&chain, self.watch.names()) };
                self.note(format_args!("witness: {peers}"))?;
            }
            SessionEvent::Unverified(spans) => self.on_unverified(&spans)?,
            SessionEvent::Liar(peer) => {
                self.output.event(&Event::Liar { peer: peer_name(peer) })?;
                self.note(format_args!("dropped {}: its arithmetic is wrong", self.watch.names().of(peer)))?;
            }
            SessionEvent::Progress { done, total } => {
                self.output.event(&Event::Progress { done, total })?;
                let text = format!("prefill: {done} of {total} prompt tokens");
                match &mut self.live {
                    Some(live) => live.prefill(text),
                    None => self.note(text)?,
                }
            }
            SessionEvent::Token { index, id, .. } => self.on_token(index, id)?,
            SessionEvent::Trip { rows, .. } => {
                let all = self.trips.get_or_insert_default();
                (all.trips, all.rows) = (all.trips + 1, all.rows + rows);
            }
            SessionEvent::Cached { .. } | SessionEvent::Activations { .. } => {}
            SessionEvent::Stalled(stall) => self.on_stall(stall)?,
            SessionEvent::Replaying { done, total, left } => {
                let left_s = left.as_secs();
                self.output.event(&Event::Replaying { done, total, left_s })?;
                let text = format!("replaying: {done} of {total} positions, about {left_s} s left");
                match &mut self.live {
                    Some(live) => live.stall(Some(text)),
                    None => self.note(text)?,
                }
            }
            SessionEvent::Resumed => {
                self.output.event(&Event::Resumed)?;
                match &mut self.live {
                    Some(live) => live.stall(None),
                    None => self.note("resumed")?,
                }
            }
            SessionEvent::Done(digest) => {
                self.generated.digest = digest;
                let pace = self.live.as_ref().and_then(Live::pace).map(|pace| format!(", {pace}"));
                let Parts { text, thoughts: reasoning_content, .. } = self.end_tokens()?;
                let trips = self.trips.filter(|_| self.always_tells_trips);
                self.output.event(&Event::Done {
                    digest: digest.to_string(),
                    text,
                    reasoning_content,
                    trips,
                })?;
                let trips = trips.or(self.trips.filter(|all| all.rows > all.trips));
                let tokens = count(self.generated.tokens.len(), "token");
                let a_trip = |all: Trips| self.generated.tokens.len() as f32 / all.trips as f32;
                let a_trip = trips.map(|all| format!(", {:.1} a trip", a_trip(all))).unwrap_or_default();
                let summary = format!("done: {tokens}{a_trip}{}, digest {digest}", pace.unwrap_or_default());
                self.note(style(summary).for_stderr().dim())?;
                return Ok(false);
            }
            SessionEvent::Failed(error) => {
                self.end_tokens()?;
                let may_be_its_price =
                    matches!(error, GenerateError::NoWitness { .. } | GenerateError::TooLarge { .. });
                if may_be_its_price && self.client.verifies() {
                    return Err(error).context("while verifying, which --no-verify turns off");
                }
                return Err(error.into());
            }
        }
        Ok(true)
    }

    /// Scripts are given ids, and do not wait for names.
    async fn learn_names(&mut self, chain: &[(NodeId, Span)]) {
        if !self.output.json && !self.output.quiet {
            self.watch.learn_names(chain.iter().map(|hop| hop.0)).await;
        }
    }

    fn on_route(&mut self, chain: Vec<(NodeId, Span)>) -> io::Result<()> {
        self.output.event(&Event::Route { chain: named(&chain) })?;
        self.chain = chain;
        match &mut self.live {
            Some(live) => live.route(&self.chain),
            None => self.note(format_args!("route: {}", spelt(&self.chain, self.watch.names())))?,
        }
        Ok(())
    }

    fn on_unverified(&mut self, spans: &[Span]) -> io::Result<()> {
        self.output.event(&Event::Unverified { blocks: spans.iter().copied().map(ends).collect() })?;
        self.unverified = spans.to_vec();
        self.note(format_args!("unverified: no second peer confirms blocks {}", listed(spans)))
    }

    fn on_token(&mut self, index: u32, id: u32) -> io::Result<()> {
        self.generated.tokens.push(id);
        let parts = self.reader.push(&self.model, id);
        let shown = match self.show {
            Show::Ids => format!("{}{id}", if self.mid_line { " " } else { "" }),
            _ if self.on_terminal => harmless(&parts.text),
            _ => parts.text.clone(),
        };
        self.show_thoughts(&parts.thoughts)?;
        match &mut self.live {
            Some(live) => live.token(&shown)?,
            None => self.show_text(&shown)?,
        }
        self.mid_line |= !shown.is_empty();
        self.answer.append(parts.clone());
        self.output.event(&Event::Token { index, id, text: parts.text, reasoning_content: parts.thoughts })
    }

    fn show_thoughts(&mut self, thoughts: &str) -> io::Result<()> {
        match &mut self.live {
            _ if thoughts.is_empty() => {}
            Some(live) => live.thoughts(&harmless(thoughts))?,
            None => {
                self.output.thoughts(&harmless(thoughts));
                self.mid_thought = true;
            }
        }
        Ok(())
    }

    fn show_text(&mut self, text: &str) -> io::Result<()> {
        if !text.is_empty() {
            self.end_thought();
            self.mid_line = true;
        }
        self.output.text(text)
    }

    fn on_stall(&mut self, stall: Stall) -> io::Result<()> {
        let (reason, blocks, advice) = match stall {
            Stall::Repairing => ("repairing", None, "repairing the chain".to_owned()),
            Stall::NoHolder(span) => (
                "no_holder",
                Some(span),
                format!("waiting for someone to run `relay serve --blocks {span} --join …`"),
            ),
            Stall::Capacity(span) => ("capacity", Some(span), format!("waiting for room in blocks {span}")),
            Stall::NoWitness(span) => (
                "capacity",
                Some(span),
                format!(
                    "verifying needs one more holder: waiting for someone to run `relay serve --blocks {span} --join …`"
                ),
            ),
        };
        let lacks = matches!(stall, Stall::NoWitness(_)).then_some("holder");
        self.output.event(&Event::Stalled { reason, blocks: blocks.map(ends), lacks })?;
        match &mut self.live {
            Some(live) => live.stall(Some(advice)),
            None => self.note(format_args!("stalled: {advice}"))?,
        }
        Ok(())
    }

    /// Notes may be hidden or wiped off the screen, so the warning comes after the answer. Returns what was held back.
    fn end_tokens(&mut self) -> io::Result<Parts> {
        let rest = if self.show != Show::Ids { self.reader.finish() } else { Parts::default() };
        self.show_rest(&rest)?;
        let unverified = std::mem::take(&mut self.unverified);
        if !unverified.is_empty() && !self.generated.tokens.is_empty() {
            let blocks = listed(&unverified);
            self.output.warn(format_args!(
                "blocks {blocks} were not verified, so one peer could have changed this answer"
            ));
        }
        Ok(rest)
    }

    fn show_rest(&mut self, rest: &Parts) -> io::Result<()> {
        self.show_thoughts(&rest.thoughts)?;
        self.answer.append(rest.clone());
        if let Some(live) = self.live.take() {
            self.mid_line = false;
            return live.finish(&rest.text, self.show != Show::Answer);
        }
        self.show_text(&rest.text)?;
        self.end_thought();
        // An answer with no text still has its line.
        self.mid_line |=
            self.show != Show::Ids && self.answer.text.is_empty() && !self.generated.tokens.is_empty();
        self.end_line()
    }

    fn end_thought(&mut self) {
        if std::mem::take(&mut self.mid_thought) {
            self.output.thoughts("\n");
        }
    }

    fn end_line(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.mid_line) { self.output.text('\n') } else { Ok(()) }
    }
}

/// Strangers' peers computed `text`: it must not get to steer the terminal.
fn harmless(text: &str) -> String {
    text.replace(|c: char| c.is_control() && c != '\n' && c != '\t', "\u{fffd}")
}

fn listed(spans: &[Span]) -> String {
    spans.iter().map(Span::to_string).collect::<Vec<_>>().join(", ")
}

fn named(chain: &[(NodeId, Span)]) -> Vec<(String, u16, u16)> {
    chain.iter().map(|&(peer, span)| (peer_name(peer), span.start, span.end)).collect()
}

fn spelt(chain: &[(NodeId, Span)], names: &Names) -> String {
    chain.iter().map(|&(peer, span)| format!("{} {span}", names.of(peer))).collect::<Vec<_>>().join(" > ")
}
