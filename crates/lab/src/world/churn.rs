//! What befalls peers unprompted: exits, each with a replacement, and freezes and slow spells.

use super::cast::Life;
use super::{Director, Due, Node};
use crate::scenario::{Churn, Fault};

/// Each exit is followed within this long by a new peer.
const REPLACED_WITHIN_S: f64 = 30.0;

/// One turn in a peer's fortunes. Spells are numbered, since each draws from a stream of its own.
#[derive(Clone, Copy)]
pub(super) enum Turn {
    Exit(Fault),
    Spell { fault: Fault, nth: u64 },
}

impl Director {
    /// Starts a peer's lifetime, now.
    pub(super) fn plan_churn(&mut self, node: Node) {
        let Some(Churn { median_uptime_s, shape, exits, .. }) = &self.scenario.churn else { return };
        let mut draws = self.member(node).key.child("exit", 0).draws();
        let lifetime_s = draws.weibull(*median_uptime_s, shape.unwrap_or(1.0));
        let way = draws.weighted([exits.crash, exits.vanish, exits.leave].into_iter());
        let exit = Turn::Exit([Fault::Crash, Fault::Vanish, Fault::Leave][way]);
        self.plan_in(lifetime_s, Due::Churn(node, exit));
        self.plan_freeze(node, 0);
        self.plan_slow_spell(node, 0);
    }

    pub(super) fn churn(&mut self, node: Node, turn: Turn) {
        // A peer that an event has removed is not replaced.
        if matches!(self.member(node).life, Life::Leaving | Life::Gone) {
            return;
        }
        match turn {
            Turn::Exit(fault) => {
                self.afflict(node, fault);
                let wait_s = self.member(node).key.child("vacancy", 0).draws().unit() * REPLACED_WITHIN_S;
                self.plan_in(wait_s, Due::Replace(node));
            }
            Turn::Spell { fault, nth } => {
                self.afflict(node, fault);
                match fault {
                    Fault::Freeze { .. } => self.plan_freeze(node, nth + 1),
                    _ => self.plan_slow_spell(node, nth + 1),
                }
            }
        }
    }

    pub(super) fn replace(&mut self, node: Node) {
        let member = self.member(node);
        let (class, pin) = member.origin.expect("only peers churn");
        self.join(member.key.child("successor", 0), class, pin, true);
    }

    fn plan_freeze(&mut self, node: Node, nth: u64) {
        let Some(Churn { freeze: Some(freeze), .. }) = &self.scenario.churn else { return };
        let mut draws = self.member(node).key.child("freeze", nth).draws();
        let fault = Fault::Freeze { for_s: draws.between(freeze.for_s) };
        self.plan_in(draws.exponential(freeze.every_s), Due::Churn(node, Turn::Spell { fault, nth }));
    }

    fn plan_slow_spell(&mut self, node: Node, nth: u64) {
        let Some(Churn { slow: Some(slow), .. }) = &self.scenario.churn else { return };
        let mut draws = self.member(node).key.child("slow", nth).draws();
        let fault = Fault::Slow { factor: slow.factor, for_s: draws.between(slow.for_s) };
        self.plan_in(draws.exponential(slow.every_s), Due::Churn(node, Turn::Spell { fault, nth }));
    }
}
