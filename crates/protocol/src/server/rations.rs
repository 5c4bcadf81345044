//! How often one node may read a replica's outputs.
//!
//! A subscription is a few bytes, and its answer a whole log. Each node has a ration of its own, so a reader that asks over and
//! over takes nothing from the one that replaces it.

use std::time::Duration;

use relay_model::PAGE_POSITIONS;
use smallvec::SmallVec;

use crate::NodeId;

/// Enough for a few replicas on one peer, and for the rows that broken connections lose.
const PASSES: f32 = 6.0;
/// All further nodes share the last one's ration.
const MOST_NODES: usize = 32;
/// A node that has used up its ration of a replica's outputs may read them once more in this time.
const RATION_PERIOD: Duration = Duration::from_secs(60);

/// The rows that each node has been sent.
#[derive(Default)]
pub(super) struct Rations(SmallVec<[(NodeId, u32); 2]>);

impl Rations {
    pub fn on_sent(&mut self, node: NodeId, rows: u32) {
        match self.index(node) {
            Some(index) => self.0[index].1 = self.0[index].1.saturating_add(rows),
            None => self.0.push((node, rows)),
        }
    }

    /// Whether `node` may read from position `from` of a log that has grown to `end` in its `age`.
    pub fn allows(&self, node: NodeId, from: u32, end: u32, age: Duration) -> bool {
        let had = self.index(node).map_or(0, |index| self.0[index].1);
        let ration =
            (PASSES + age.div_duration_f32(RATION_PERIOD)) * end as f32 + 2.0 * PAGE_POSITIONS as f32;
        from >= end || had.saturating_add(end - from) as f32 <= ration
    }

    fn index(&self, node: NodeId) -> Option<usize> {
        self.0.iter().position(|it| it.0 == node).or((self.0.len() == MOST_NODES).then_some(MOST_NODES - 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ration_is_one_node_s_own_and_grows_back_but_names_do_not_multiply_it_for_ever() {
        let (mut rations, node) = (Rations::default(), |number| NodeId([number; 32]));
        let allows = |rations: &Rations, number, age| rations.allows(node(number), 0, 1000, age);
        rations.on_sent(node(0), 6000);
        assert!(!allows(&rations, 0, Duration::ZERO) && allows(&rations, 0, RATION_PERIOD));
        assert!(allows(&rations, 1, Duration::ZERO));
        (1..100).for_each(|number| rations.on_sent(node(number), 1000));
        assert!(!allows(&rations, 100, Duration::ZERO));
    }
}
