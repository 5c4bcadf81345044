//! How much of a peer one stranger's questions may take.
//!
//! A survey is twenty bytes, and its answer a whole view. While answers take little of the uplink, all are given.
//! Beyond that those who have had the most go unanswered, as if their questions were lost.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::*;

/// Loads are shares of the peer's time, averaged over about this long.
const LATELY_S: f32 = 10.0;
/// The load from which identities are held to their shares, and from which addresses are too.
const BUSY: f32 = 0.1;
const OVERRUN: f32 = 0.4;
/// Beside its answer, for taking in a message and for each advert that is pushed.
const MESSAGE_TIME: Duration = Duration::from_micros(2);
const ADVERT_TIME: Duration = Duration::from_micros(20);
/// No answer but a survey's is longer. What goes out beyond that is rows, which the ledger sees to.
const ANSWER_BYTES: u32 = 512;
/// Lighter loads are forgotten. An idle peer notes none, and nor does a full table.
const LEAST_LOAD: f32 = 1e-5;
const MOST_ASKERS: usize = 8192;

/// One for each kind of question, so that a flood of surveys costs nobody their orders.
pub(super) struct Turnstile {
    surveys: Loads,
    others: Loads,
    eased: Time,
    longest_answer: Duration,
}

#[derive(Default)]
struct Loads {
    /// The part of [`BUSY`] that anybody may have.
    share: f32,
    total: f32,
    nodes: FxHashMap<NodeId, f32>,
    sources: FxHashMap<SourceIp, f32>,
}

/// A message that was let through, until it is paid for.
pub(super) struct Ticket {
    from: (NodeId, SourceIp),
    is_survey: bool,
    time: Duration,
}

impl Turnstile {
    pub fn new(link: Link) -> Turnstile {
        let loads = |share| Loads { share, ..Loads::default() };
        Turnstile {
            surveys: loads(1.0 / 128.0),
            others: loads(1.0 / 8.0),
            eased: Time::ZERO,
            longest_answer: link.up_time(ANSWER_BYTES),
        }
    }

    pub fn admit(&self, from: NodeId, source: SourceIp, message: &Message) -> Option<Ticket> {
        let is_survey = matches!(message, Message::Sync { .. });
        let time = match message {
            Message::Inputs { .. } => Duration::ZERO,
            Message::Gossip(news) | Message::SyncReply { entries: news, .. } => {
                ADVERT_TIME * news.len().min(256) as u32
            }
            _ => MESSAGE_TIME,
        };
        let loads = if is_survey { &self.surveys } else { &self.others };
        (!loads.is_over_share(from, source)).then_some(Ticket { from: (from, source), is_survey, time })
    }

    /// Notes that a message kept the uplink busy for `answering`.
    pub fn charge(&mut self, ticket: Ticket, answering: Duration) {
        let answering = if ticket.is_survey { answering } else { answering.min(self.longest_answer) };
        let load = (ticket.time + answering).as_secs_f32() / LATELY_S;
        if load > 0.0 {
            let (loads, (from, source)) =
                (if ticket.is_survey { &mut self.surveys } else { &mut self.others }, ticket.from);
            loads.total += load;
            if loads.total > BUSY / 4.0
                && (loads.nodes.len() < MOST_ASKERS || loads.nodes.contains_key(&from))
            {
                *loads.nodes.entry(from).or_default() += load;
            }
            if loads.total > BUSY / 4.0
                && (loads.sources.len() < MOST_ASKERS || loads.sources.contains_key(&source))
            {
                *loads.sources.entry(source).or_default() += load;
            }
        }
    }

    pub fn tick(&mut self, now: Time) {
        let kept = (1.0 - (now - std::mem::replace(&mut self.eased, now)).as_secs_f32() / LATELY_S).max(0.0);
        let ease = |load: &mut f32| {
            *load *= kept;
            *load > LEAST_LOAD
        };
        for loads in [&mut self.surveys, &mut self.others] {
            loads.total *= kept;
            loads.nodes.retain(|_, load| ease(load));
            loads.sources.retain(|_, load| ease(load));
        }
    }
}

impl Loads {
    fn is_over_share(&self, from: NodeId, source: SourceIp) -> bool {
        self.total > BUSY
            && (self.nodes.get(&from).is_some_and(|&load| load > self.share * BUSY)
                || self.total > OVERRUN && self.sources.get(&source).is_some_and(|&load| load > BUSY))
    }
}
