//! Any serde value as a tree that can be edited freely, and that still turns back into a value of its type.
//!
//! The type itself says what it needs while it is deserialized. Where the tree has something else, or a blank, a
//! [`Source`] supplies it. So no list of messages or fields is kept anywhere, and a new one is attacked at once.

mod build;
mod capture;

pub use self::build::Source;

/// A tuple this long is a key, a seal or a signature.
const OPAQUE: usize = 16;

#[derive(Clone, Debug, PartialEq)]
pub struct Tree {
    /// The name of its type, or for a number, an option or a list the name of its field.
    pub label: &'static str,
    pub kind: Kind,
    pub number: u64,
    pub children: Vec<Tree>,
}

/// Says what a tree's `number` means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Nothing: the value is still to be supplied.
    Blank,
    Integer,
    /// The bits of an `f64`.
    Float,
    /// 1 if it has a value.
    Option,
    /// The length of a list, map or text. Its children repeat to fill that.
    List,
    /// The index of an enum's variant.
    Variant,
    /// Nothing: a struct or a tuple.
    Record,
}

impl Tree {
    pub const fn new(label: &'static str, kind: Kind, number: u64) -> Tree {
        Tree { label, kind, number, children: Vec::new() }
    }

    pub fn is_like(&self, other: &Tree) -> bool {
        (self.kind, self.label) == (other.kind, other.label)
    }

    /// Its parts that are worth an edit, parents first. Of a list or a key, the two ends stand for the rest.
    pub fn parts(&self) -> Vec<&Tree> {
        let mut parts = Vec::with_capacity(64);
        self.visit(&mut |part| parts.push(part));
        parts
    }

    /// Visits each of [`Tree::parts`].
    pub fn visit<'a>(&'a self, visit: &mut impl FnMut(&'a Tree)) {
        visit(self);
        let notable = self.children.iter().enumerate().filter(|&(index, _)| self.is_notable(index));
        notable.for_each(|(_, child)| child.visit(visit));
    }

    /// The part that has this `index` among [`Tree::parts`].
    pub fn part_mut(&mut self, mut index: usize) -> &mut Tree {
        if index == 0 {
            return self;
        }
        for child in 0..self.children.len() {
            let size = if self.is_notable(child) { self.children[child].parts().len() } else { 0 };
            if index <= size {
                return self.children[child].part_mut(index - 1);
            }
            index -= size;
        }
        panic!("there is no such part")
    }

    /// Does nothing if one is within the other.
    pub fn swap_parts(&mut self, one: usize, other: usize) {
        let (first, last) = (one.min(other), one.max(other));
        let [early, late] = [first, last].map(|index| self.part_mut(index).clone());
        if last >= first + early.parts().len() {
            // The later one goes first, so that the other keeps its index.
            *self.part_mut(last) = early;
            *self.part_mut(first) = late;
        }
    }

    /// Changes the outermost parts that have one of these labels.
    pub fn for_each_labelled(&mut self, labels: &[&str], change: &mut impl FnMut(&mut Tree)) {
        if labels.contains(&self.label) {
            return change(self);
        }
        self.children.iter_mut().for_each(|child| child.for_each_labelled(labels, change));
    }

    fn is_notable(&self, child: usize) -> bool {
        match self.kind {
            Kind::List => child == 0 || child + 1 == self.children.len(),
            _ => child == 0 || self.children.len() < OPAQUE,
        }
    }
}
