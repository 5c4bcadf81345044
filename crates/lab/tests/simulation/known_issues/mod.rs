//! Promises that are known to be broken. Each test states the promise, and is expected to fail.
//!
//! Each world in `worlds/` is built to show one mechanism, and `relay lab run --simulate` runs it. Most show it on every
//! seed. Some do only on one in two or three, so a promise counts as kept only if it holds on all of [`SEEDS`], and no
//! reshuffling of the protocol's draws can hide a bug. A test stops at the first seed that fails.

mod admission;
mod notices;
pub mod seeds;
mod waits;

use std::ops::Range;
use std::time::Duration;

use relay_lab::check::{Breach, check};
use relay_lab::history::{History, Ms, Session};
use relay_lab::scenario::Scenario;
use relay_lab::sim::{Options, Simulation, Tap};
use relay_protocol::Request;

const SEEDS: Range<u64> = 1..41;

/// One seed of one world.
pub struct Run {
    scenario: Scenario,
    pub simulation: Simulation,
}

pub fn runs(world: &str) -> impl Iterator<Item = Run> {
    runs_of_seeds(world, SEEDS)
}

pub fn runs_of_seeds(world: &str, seeds: impl Iterator<Item = u64>) -> impl Iterator<Item = Run> {
    seeds.map(move |seed| {
        let scenario = Scenario::parse(world, &[format!("seed={seed}")]).unwrap();
        let options = Options { redraw: redraw(), ..Options::default() };
        Run { simulation: Simulation::new(&scenario, &options).unwrap(), scenario }
    })
}

/// With `REDRAW=N` in its environment, a test runs its worlds with other draws by the nodes. Its verdict should not depend on that.
pub fn redraw() -> u64 {
    std::env::var("REDRAW").map_or(0, |it| it.parse().expect("REDRAW is a number"))
}

impl Run {
    pub fn tapped(mut self, tap: impl Tap + 'static) -> Run {
        self.simulation.set_tap(Some(Box::new(tap)));
        self
    }

    /// Its users ask as the gateway and the commands do.
    pub fn patient(self) -> Run {
        self.tapped(Patient)
    }

    /// Runs until so many seconds after time 0.
    pub fn run_to(&mut self, seconds: f64) {
        self.simulation.run_until(|simulation| simulation.seconds().is_some_and(|now| now >= seconds));
    }

    pub fn finish(self) -> History {
        self.simulation.finish()
    }

    /// Runs to the end, and says what the checker finds.
    pub fn breaches(self) -> Vec<Breach> {
        let violations = check(&self.scenario, &self.simulation.finish()).unwrap();
        violations.iter().map(|violation| violation.kind).collect()
    }

    /// How often that is this `breach`.
    pub fn count(self, breach: Breach) -> usize {
        self.breaches().into_iter().filter(|&it| it == breach).count()
    }

    /// Runs to the end, and fails with these words if the checker finds that `breach`.
    pub fn must_not(self, breach: Breach, words: &str) {
        let history = self.simulation.finish();
        let violations = check(&self.scenario, &history).unwrap();
        if let Some(violation) = violations.iter().find(|violation| violation.kind == breach) {
            panic!("{words}, on seed {}: {violation}", self.scenario.seed);
        }
    }
}

pub struct Patient;

impl Tap for Patient {
    fn request(&mut self, request: &mut Request) {
        *request = request.clone().waiting_up_to(Duration::from_secs(600));
    }
}

/// From each of its tokens to the next, or to the end of a session that was still waiting.
pub fn waits(session: &Session) -> impl Iterator<Item = Range<Ms>> {
    let ends = session.tokens.iter().skip(1).map(|token| token.ms).chain([session.ended_ms]);
    session.tokens.iter().zip(ends).map(|(token, end)| token.ms..end)
}
