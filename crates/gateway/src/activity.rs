//! What this gateway's sessions are doing: for the dashboard, the metrics and the log.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use relay_protocol::{NodeId, SessionEvent, Span, Stall};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::error::ApiError;
use crate::metrics::Metrics;
use crate::unverified::listed;

/// How many seconds the dashboard's charts go back.
const SECONDS_KEPT: usize = 120;

pub struct Activity {
    pub metrics: Metrics,
    max_sessions: usize,
    state: Mutex<State>,
}

struct State {
    sessions: FxHashMap<u64, Open>,
    /// Oldest first.
    seconds: VecDeque<Second>,
    /// The second under way, and each wait for a token that has ended in it.
    second_began: Instant,
    waits_ms: Vec<f32>,
}

#[derive(Default)]
struct Open {
    chain: Vec<(NodeId, Span)>,
    witnesses: Vec<(NodeId, Span)>,
    stall: Option<Stall>,
}

impl Open {
    fn peers(&self) -> FxHashSet<NodeId> {
        self.chain.iter().chain(&self.witnesses).map(|&(peer, _)| peer).collect()
    }
}

/// One second of all sessions together.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Second {
    tokens: usize,
    pace_p50_ms: Option<f32>,
    pace_p99_ms: Option<f32>,
    stalled: usize,
}

/// How things stand.
#[derive(Serialize)]
pub struct Summary {
    pub sessions: usize,
    pub stalled: usize,
    repairs: u64,
    /// Since the gateway started. `None` until a session has had drafts.
    tokens_a_trip: Option<f32>,
    seconds: VecDeque<Second>,
    /// How many sessions each peer is a hop or a witness of.
    #[serde(skip)]
    pub passing: FxHashMap<NodeId, usize>,
}

impl Activity {
    pub fn new(max_sessions: usize) -> Activity {
        let seconds = vec![Second::default(); SECONDS_KEPT].into();
        let state = State {
            sessions: FxHashMap::default(),
            seconds,
            second_began: Instant::now(),
            waits_ms: Vec::new(),
        };
        Activity { metrics: Metrics::new(), max_sessions, state: Mutex::new(state) }
    }

    /// Takes a place for a session that was `asked` for then, if one is free.
    pub fn open(self: &Arc<Self>, id: u64, asked: Instant) -> Result<Record, ApiError> {
        let mut state = self.state();
        if state.sessions.len() >= self.max_sessions {
            self.metrics.count_end("busy");
            let advice =
                format!("the gateway has its {} sessions; retry, or raise --max-sessions", self.max_sessions);
            return Err(ApiError::unavailable("busy", advice));
        }
        state.sessions.insert(id, Open::default());
        let log = tracing::info_span!("session", id = %format_args!("{id:016x}"));
        Ok(Record { activity: self.clone(), id, log, waiting_since: asked, tokens: 0, outcome: "hung_up" })
    }

    pub fn summary(&self) -> Summary {
        let state = self.state();
        let mut passing = FxHashMap::default();
        for peer in state.sessions.values().flat_map(Open::peers) {
            *passing.entry(peer).or_default() += 1;
        }
        let (sessions, repairs) = (state.sessions.len(), self.metrics.repairs.get());
        let (trips, tokens) = (self.metrics.trips.get(), self.metrics.trip_tokens.get());
        let tokens_a_trip = (trips > 0).then(|| tokens as f32 / trips as f32);
        Summary {
            sessions,
            stalled: state.stalled(),
            repairs,
            tokens_a_trip,
            seconds: state.seconds.clone(),
            passing,
        }
    }

    /// The state, with the seconds that have passed filed away.
    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().expect("nothing panics with the lock");
        let passed = state.second_began.elapsed().as_secs();
        state.second_began += Duration::from_secs(passed);
        (0..passed.min(SECONDS_KEPT as u64 + 1)).for_each(|_| state.end_second());
        state
    }
}

impl State {
    fn stalled(&self) -> usize {
        self.sessions.values().filter(|open| open.stall.is_some()).count()
    }

    fn end_second(&mut self) {
        let mut waits = std::mem::take(&mut self.waits_ms);
        waits.sort_by(f32::total_cmp);
        let [pace_p50_ms, pace_p99_ms] =
            [50, 99].map(|percent| waits.get(waits.len() * percent / 100).copied());
        self.seconds.pop_front();
        self.seconds.push_back(Second {
            tokens: waits.len(),
            pace_p50_ms,
            pace_p99_ms,
            stalled: self.stalled(),
        });
    }
}

/// One session's place, until it is dropped.
pub struct Record {
    activity: Arc<Activity>,
    id: u64,
    log: tracing::Span,
    waiting_since: Instant,
    tokens: u32,
    /// `done`, or an error's code. A session that is dropped before either has lost its caller.
    pub outcome: &'static str,
}

impl Record {
    pub fn note(&mut self, event: &SessionEvent) {
        let metrics = &self.activity.metrics;
        match *event {
            SessionEvent::Token { .. } => {
                let wait = std::mem::replace(&mut self.waiting_since, Instant::now()).elapsed().as_secs_f64();
                self.tokens += 1;
                metrics.tokens.inc();
                if self.tokens == 1 {
                    metrics.first_token.observe(wait);
                } else {
                    metrics.pace.observe(wait);
                    self.activity.state().waits_ms.push(wait as f32 * 1e3);
                }
            }
            SessionEvent::Trip { tokens, rows } => {
                metrics.trips.inc();
                metrics.trip_tokens.inc_by(tokens.into());
                metrics.trip_rows.inc_by(rows.into());
            }
            SessionEvent::Route(ref chain) => {
                let is_repair = self.tokens > 0;
                tracing::info!(parent: &self.log, hops = chain.len(), is_repair, "routed");
                metrics.repairs.inc_by(is_repair.into());
                self.change(|open| (open.chain, open.witnesses) = (chain.clone(), Vec::new()));
            }
            SessionEvent::Witness(ref chain) => self.change(|open| open.witnesses.clone_from(chain)),
            SessionEvent::Stalled(stall) => {
                tracing::info!(parent: &self.log, ?stall, "stalled");
                metrics.count_stall(stall);
                self.change(|open| open.stall = Some(stall));
            }
            SessionEvent::Liar(peer) => {
                tracing::warn!(parent: &self.log, peer = relay_net::peer_name(peer), "dropped for wrong arithmetic")
            }
            // Coding agents and Ollama's library show their users no field or header of ours.
            SessionEvent::Unverified(ref spans) => {
                tracing::warn!("blocks {} of answer {:016x} are not verified", listed(spans), self.id)
            }
            SessionEvent::Resumed | SessionEvent::Progress { .. } => self.change(|open| open.stall = None),
            _ => {}
        }
    }

    fn change(&self, change: impl FnOnce(&mut Open)) {
        change(self.activity.state().sessions.get_mut(&self.id).expect("it stays until it is dropped"));
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        tracing::info!(parent: &self.log, outcome = self.outcome, tokens = self.tokens, "ended");
        self.activity.metrics.count_end(self.outcome);
        self.activity.state().sessions.remove(&self.id);
    }
}
