//! Writes a history in a few words.

use std::sync::Arc;

use relay_lab::check::{Promise, Violation, check};
use relay_lab::history::{
    Cause, Cut, End, History, Ms, Notice, NoticeKind, PeerChange, PeerState, Reason, Route, Run, Session,
};
use relay_lab::scenario::Scenario;
use relay_lab::score::Scores;
use relay_model::{Model, Reference, Sampling};

const MODEL: &str = "seeded:24";

/// When the run ends. Sessions asked in `0..50_000` are scored.
pub const END: Ms = 60_000;

/// `front` in the east serves blocks 0..12; `back` in the east and `spare` in the west serve 12..24.
pub struct Story {
    pub scenario: Scenario,
    pub history: History,
}

impl Story {
    pub fn new() -> Story {
        let settings = ["warmup_s=0", "measure_s=50", "tail_s=10"].map(String::from);
        let scenario = Scenario::parse(include_str!("../../../../scenarios/smoke.toml"), &settings).unwrap();
        let history = History::new(Run { model: MODEL.into(), end_ms: END, ..Run::default() });
        let mut story = Story { scenario, history };
        story.serves(-5_000, "front", [0, 12]).serves(-5_000, "back", [12, 24]).serves(
            -5_000,
            "spare",
            [12, 24],
        );
        story
    }

    pub fn serves(&mut self, ms: Ms, peer: &str, blocks: [u16; 2]) -> &mut Story {
        self.change(ms, peer, PeerState::Serving, blocks)
    }

    pub fn crashes(&mut self, ms: Ms, peer: &str) -> &mut Story {
        self.change(ms, peer, PeerState::Down, [0, 0])
    }

    pub fn change(&mut self, ms: Ms, peer: &str, state: PeerState, blocks: [u16; 2]) -> &mut Story {
        let region = if peer == "spare" { "west" } else { "east" }.into();
        let cause = (state == PeerState::Down).then_some(Cause::Crash);
        let (peer, class) = (peer.into(), "desktop".into());
        // The format allows any order, so use the least convenient.
        self.history.peers.insert(0, PeerChange { ms, peer, class, region, state, blocks, cause });
        self
    }

    pub fn cut(&mut self, ms: Ms, until_ms: Ms, peers: &[&str], regions: &[&str]) -> &mut Story {
        let [peers, regions] = [peers, regions].map(|names| names.iter().map(|&name| name.into()).collect());
        self.history.cuts.push(Cut { ms, until_ms, peers, regions, spared: Vec::new(), one_way: false });
        self
    }

    /// A client in the east asks, and gets the right tokens at these times through `front` and `back`.
    pub fn session(&mut self, asked_ms: Ms, times: &[Ms]) -> &mut Story {
        let number = self.history.sessions.len();
        let (prompt, seed) = (vec![5, 80, 3], number as u64);
        let reference = Reference::new(Arc::new(Model::open(&MODEL.parse().unwrap()).unwrap())).unwrap();
        let right = reference.run(&prompt, &Sampling::new(seed, 0.8), times.len() as u32);
        self.history.sessions.push(Session {
            id: format!("s{number}"),
            region: "east".into(),
            prompt,
            seed,
            temperature: 0.8,
            max_tokens: times.len() as u32,
            asked_ms,
            tokens: (0..)
                .zip(right.tokens)
                .zip(times)
                .map(|((index, id), &ms)| (index, id, ms).into())
                .collect(),
            digest: right.digest.to_string(),
            end: End::Done,
            ended_ms: times.last().copied().unwrap_or(asked_ms),
            ..Session::default()
        });
        self.routed(asked_ms, "back")
    }

    /// Changes the last session, as do the next five.
    pub fn with(&mut self, change: impl FnOnce(&mut Session)) -> &mut Story {
        change(self.history.sessions.last_mut().unwrap());
        self
    }

    pub fn routed(&mut self, ms: Ms, second: &str) -> &mut Story {
        let chain = vec![("front".into(), 0, 12).into(), (second.into(), 12, 24).into()];
        self.with(|session| session.routes.push(Route { ms, chain }))
    }

    pub fn told(&mut self, ms: Ms, reason: Reason) -> &mut Story {
        self.with(|session| {
            session.notices.push(Notice { ms, kind: NoticeKind::Stalled { reason, blocks: None } })
        })
    }

    pub fn resumed(&mut self, ms: Ms) -> &mut Story {
        self.with(|session| session.notices.push(Notice { ms, kind: NoticeKind::Resumed }))
    }

    pub fn progress(&mut self, ms: Ms, done: u32, total: u32) -> &mut Story {
        self.with(|session| session.notices.push(Notice { ms, kind: NoticeKind::Progress { done, total } }))
    }

    /// It had asked for ten tokens.
    pub fn ends(&mut self, ms: Ms, end: End) -> &mut Story {
        self.with(|session| (session.max_tokens, session.end, session.ended_ms) = (10, end, ms))
    }

    pub fn allowing_capacity_stalls(&mut self) -> &mut Story {
        self.scenario.expect.capacity_stalls = true;
        self
    }

    pub fn violations(&self) -> Vec<Violation> {
        check(&self.scenario, &self.history).unwrap()
    }

    pub fn scores(&self) -> Scores {
        Scores::of(&self.scenario, &self.history, &self.violations())
    }

    #[track_caller]
    pub fn keeps_all(&self) {
        assert_eq!(self.violations(), []);
    }

    /// That promise is broken then, and nothing else is.
    #[track_caller]
    pub fn breaks(&self, promise: Promise, ms: Ms) {
        let violations = self.violations();
        let broken: Vec<_> = violations.iter().map(|violation| (violation.promise, violation.ms)).collect();
        assert_eq!(broken, [(promise, ms)], "{violations:#?}");
    }
}
