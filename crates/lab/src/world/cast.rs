//! The nodes of a world, and how each is drawn.

use relay_protocol::{Cost, Holding, Link, Span};

use super::draw::Key;
use super::faults::Ailments;
use super::{Director, Node, NodeSpec, Offer};
use crate::link::Nanos;
use crate::scenario::BOOTSTRAP_NODES;

/// What the director knows of a node.
pub(super) struct Member {
    pub spec: NodeSpec,
    /// The stream that its own fate is drawn from.
    pub key: Key,
    /// For a peer, its class's index, and the pin that its replacement inherits.
    pub origin: Option<(usize, Option<[u16; 2]>)>,
    pub life: Life,
    /// When it last started.
    pub started: Nanos,
    /// What it serves, or would if it were not frozen.
    pub blocks: Span,
    pub has_served: bool,
    /// How many it last said that it serves, in a world of several hosts.
    pub hops: u16,
    pub ailments: Ailments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Life {
    /// It has yet to start, or to start again.
    Off,
    Up,
    /// It has been told to go.
    Leaving,
    Gone,
}

impl Member {
    pub fn is_running(&self) -> bool {
        matches!(self.life, Life::Up | Life::Leaving)
    }

    pub fn is_up_since(&self, at: Nanos) -> bool {
        self.is_running() && self.started <= at
    }
}

fn link(up_mbit: f64, down_mbit: f64) -> Link {
    Link { up_mbit: up_mbit as f32, down_mbit: down_mbit as f32 }
}

impl Director {
    /// Every peer so far, which leaves out the bootstrap nodes.
    pub fn peers(&self) -> impl Iterator<Item = Node> + use<> {
        (self.first_peer..self.members.len() as u32).map(Node)
    }

    pub(super) fn cast_bootstrap_nodes(&mut self) -> Vec<Node> {
        let offer = Offer {
            holding: Holding::Any(0),
            cache_positions: 0,
            cost: Cost::default(),
            load_s: 0.0,
            boasts: false,
            told_up_mbit: None,
        };
        let cast = |nth: u32| {
            let spec = NodeSpec {
                name: format!("b{nth}"),
                class: "bootstrap".into(),
                region: nth as usize % self.scenario.network.regions.len(),
                link: link(1000.0, 1000.0),
                offer: Some(offer),
            };
            self.enrol(spec, self.root.child("bootstrap", nth.into()), None)
        };
        (0..BOOTSTRAP_NODES).map(cast).collect()
    }

    pub(super) fn cast_clients(&mut self) {
        for (index, class) in self.scenario.clients.clone().into_iter().enumerate() {
            let first = self.members.len() as u32;
            self.clients.push(first..first + class.count);
            for nth in 0..class.count {
                let key = self.root.child("clients", index as u64).child("client", nth.into());
                let spec = NodeSpec {
                    name: format!("c{}", first + nth - BOOTSTRAP_NODES),
                    class: class.class.clone(),
                    region: key.draws().weighted(class.regions.iter().copied()),
                    link: link(class.up_mbit, class.down_mbit),
                    offer: None,
                };
                self.enrol(spec, key, None);
            }
        }
        self.first_peer = self.members.len() as u32;
    }

    /// Returns them in the order of their joining.
    pub(super) fn cast_first_peers(&mut self) -> Vec<Node> {
        for class in 0..self.scenario.peers.len() {
            for nth in 0..self.scenario.peers[class].count {
                self.cast_peer(self.root.child("peers", class as u64).child("peer", nth.into()), class, None);
            }
        }
        let mut peers: Vec<Node> = self.peers().collect();
        peers.sort_by_cached_key(|&node| self.member(node).key.child("turn", 0));
        peers
    }

    /// A new peer arrives after time 0.
    pub(super) fn join(&mut self, key: Key, class: usize, pin: Option<[u16; 2]>, is_successor: bool) {
        let node = self.cast_peer(key, class, pin);
        if !self.adopt(node, is_successor) {
            return;
        }
        self.admit_to_cuts(node);
        self.start(node, false);
        self.plan_churn(node);
    }

    fn cast_peer(&mut self, key: Key, class_index: usize, pin: Option<[u16; 2]>) -> Node {
        let class = &self.scenario.peers[class_index];
        let mut draws = key.draws();
        let region = draws.weighted(class.regions.iter().copied());
        let holding = match (pin.or(class.pin), class.span) {
            (Some([start, end]), _) => Holding::Pinned(Span::new(start, end)),
            (None, span) => {
                let room = draws.whole(span.expect("the scenario was validated").map(u32::from)) as u16;
                Holding::Any(room.min(self.scenario.model.blocks))
            }
        };
        let cost = Cost {
            step_ms: class.step_ms as f32,
            position_ms: class.position_ms as f32,
            context_ms: class.context_ms as f32,
        };
        let spec = NodeSpec {
            name: format!("p{}", self.members.len() as u32 - self.first_peer),
            class: class.class.clone(),
            region,
            link: link(class.up_mbit, class.down_mbit),
            offer: Some(Offer {
                holding,
                cache_positions: class.cache_positions,
                cost,
                load_s: class.load_s,
                boasts: class.boasts,
                told_up_mbit: class.told_up_mbit.map(|mbit| mbit as f32),
            }),
        };
        self.enrol(spec, key, Some((class_index, pin)))
    }

    fn enrol(&mut self, spec: NodeSpec, key: Key, origin: Option<(usize, Option<[u16; 2]>)>) -> Node {
        self.members.push(Member {
            spec,
            key,
            origin,
            life: Life::Off,
            started: 0,
            blocks: Span::EMPTY,
            has_served: false,
            hops: 0,
            ailments: Ailments::default(),
        });
        Node(self.members.len() as u32 - 1)
    }
}
