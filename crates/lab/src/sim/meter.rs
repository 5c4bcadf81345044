//! Counts what is sent, by kind.

use std::collections::BTreeMap;

use relay_protocol::Kind;

use crate::history::Traffic;

/// The kinds are few, so a short list beats a table. `None` is the DHT.
#[derive(Default)]
pub(super) struct Meter(Vec<(Option<Kind>, Traffic)>);

impl Meter {
    pub fn count(&mut self, kind: Option<Kind>, bytes: u32) {
        let index = self.0.iter().position(|(counted, _)| *counted == kind).unwrap_or_else(|| {
            self.0.push((kind, Traffic::default()));
            self.0.len() - 1
        });
        self.0[index].1.messages += 1;
        self.0[index].1.bytes += u64::from(bytes);
    }

    pub fn add_to(&self, totals: &mut BTreeMap<String, Traffic>) {
        for (kind, traffic) in &self.0 {
            let name = kind.map_or("dht".into(), |kind| format!("{kind:?}").to_lowercase());
            let total = totals.entry(name).or_default();
            total.messages += traffic.messages;
            total.bytes += traffic.bytes;
        }
    }
}
