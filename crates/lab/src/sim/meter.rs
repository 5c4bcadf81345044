//! Counts what is sent, by kind, and each node's control traffic.

use std::collections::BTreeMap;

use relay_protocol::Kind;
use rustc_hash::FxHashMap;

use crate::history::{Traffic, Upkeep};
use crate::world::Node;

#[derive(Default)]
pub(super) struct Meter {
    /// The kinds are few, so a short list beats a table. `None` is the DHT.
    kinds: Vec<(Option<Kind>, Traffic)>,
    /// Bytes of control traffic to and from each node: all, and the DHT's.
    control: FxHashMap<Node, (u64, u64)>,
    /// All that was sent in the scored window.
    pub scored_bytes: u64,
}

impl Meter {
    pub fn count(&mut self, kind: Option<Kind>, bytes: u32) {
        let index = self.kinds.iter().position(|(counted, _)| *counted == kind).unwrap_or_else(|| {
            self.kinds.push((kind, Traffic::default()));
            self.kinds.len() - 1
        });
        self.kinds[index].1.messages += 1;
        self.kinds[index].1.bytes += u64::from(bytes);
    }

    /// Counts what is sent in the scored window. Control traffic is charged to both ends.
    pub fn charge(&mut self, ends: [Node; 2], kind: Option<Kind>, bytes: u32) {
        self.scored_bytes += u64::from(bytes);
        if let None | Some(Kind::Discovery | Kind::Admission) = kind {
            for node in ends {
                let (all, dht) = self.control.entry(node).or_default();
                *all += u64::from(bytes);
                *dht += if kind.is_none() { bytes.into() } else { 0 };
            }
        }
    }

    pub fn add_control(&self, node: Node, line: &mut Upkeep) {
        if let Some((all, dht)) = self.control.get(&node) {
            line.control_bytes += all;
            line.dht_bytes += dht;
        }
    }

    pub fn add_to(&self, totals: &mut BTreeMap<String, Traffic>) {
        for (kind, traffic) in &self.kinds {
            let name = kind.map_or("dht".into(), |kind| format!("{kind:?}").to_lowercase());
            let total = totals.entry(name).or_default();
            total.messages += traffic.messages;
            total.bytes += traffic.bytes;
        }
    }
}
