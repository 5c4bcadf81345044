//! The messages that have been delivered so far, which is the attacker's raw material.

use std::cell::OnceCell;
use std::ops::Range;

use relay_protocol::Message;

use super::tree::Tree;

/// Larger ones are not kept, since each forgery would have to search them.
const MOST_BYTES: usize = 4096;

#[derive(Default)]
pub struct Traffic {
    messages: Vec<Captured>,
    /// Each kind of message that each node has received, in order of appearance.
    kinds: Vec<(u8, usize)>,
}

/// Few are ever used, so each is decoded only then.
pub struct Captured {
    pub from: usize,
    pub to: usize,
    pub bytes: Vec<u8>,
    message: OnceCell<Message>,
    tree: OnceCell<Tree>,
}

impl Captured {
    pub fn new(from: usize, to: usize, bytes: &[u8]) -> Captured {
        Captured { from, to, bytes: bytes.to_vec(), message: OnceCell::new(), tree: OnceCell::new() }
    }

    pub fn message(&self) -> &Message {
        self.message.get_or_init(|| postcard::from_bytes(&self.bytes).expect("it was encoded here"))
    }

    pub fn tree(&self) -> &Tree {
        self.tree.get_or_init(|| Tree::of(self.message()))
    }

    pub fn involves(&self, node: usize) -> bool {
        self.from == node || self.to == node
    }
}

/// The index of an encoded message's variant.
fn kind(bytes: &[u8]) -> u8 {
    bytes[0]
}

impl Traffic {
    pub fn record(&mut self, from: usize, to: usize, bytes: &[u8]) {
        if !self.kinds.contains(&(kind(bytes), to)) {
            self.kinds.push((kind(bytes), to));
        }
        if bytes.len() <= MOST_BYTES {
            self.messages.push(Captured::new(from, to, bytes));
        }
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Captured> + Clone {
        self.messages.iter().rev()
    }

    /// A test for one kind of message that these `receivers` have had, or for any. Most messages are steps, and most
    /// of the rules are elsewhere.
    pub fn kind_filter(&self, choice: u8, receivers: &Range<usize>) -> impl Fn(&[u8]) -> bool + use<> {
        let kinds = self.kinds.iter().filter(|(_, to)| receivers.contains(to));
        let sought = kinds.cycle().nth(choice.into()).map(|&(kind, _)| kind).filter(|_| choice < 224);
        move |bytes| sought.is_none_or(|sought| sought == kind(bytes))
    }
}
