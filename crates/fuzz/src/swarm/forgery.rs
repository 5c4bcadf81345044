//! Makes well-formed hostile messages out of real ones, whatever fields they have.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use arbitrary::{Arbitrary, Unstructured};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use relay_protocol::Message;

use super::shapes::{KEY, SECRETS, rehash};
use super::traffic::{Captured, Traffic};
use super::tree::{Kind, Source, Tree};

const FLOATS: [f32; 12] =
    [0.0, -1.0, 0.5, 255.0, 9_999.0, 9e8, 1e-3, 1e-40, f32::MAX, f32::INFINITY, f32::NEG_INFINITY, f32::NAN];
/// A list grows to two to this power at most.
const LONGEST_LIST_BITS: u8 = 16;
/// How many messages are searched for values to borrow, and how many values are enough.
const SEARCHED: usize = 32;
const DONORS: usize = 4;

/// A few edits of one earlier message.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Forgery {
    edits: [Edit; 3],
    /// Says which of the edits are made.
    subset: u8,
    /// In its upper half, its bits say which of the message's keys are changed for their shadows.
    shadows: u8,
    /// For whatever the edits leave to be made up.
    seed: u8,
    age: u8,
}

impl Forgery {
    /// A random one that edits the same parts, so that a series of them tries those fields in all combinations.
    pub fn vary(self, rng: &mut Xoshiro256PlusPlus) -> Forgery {
        let mut varied: Forgery =
            Unstructured::new(&rng.random::<[u8; 32]>()).arbitrary().expect("any bytes do");
        varied.edits.iter_mut().zip(self.edits).for_each(|(new, old)| new.part = old.part);
        varied
    }

    /// How many like messages to pass over for the original. Mostly few, as the latest have the live keys.
    pub fn age(self) -> usize {
        (if self.age < 224 { self.age.saturating_sub(96) / 32 } else { self.age - 224 }).into()
    }

    fn edits(self) -> impl Iterator<Item = Edit> {
        let subset = [1, 1, 2, 4, 3, 5, 6, 7][usize::from(self.subset % 8)];
        (0..).zip(self.edits).filter(move |(index, _)| subset >> index & 1 == 1).map(|(_, edit)| edit)
    }
}

#[derive(Arbitrary, Clone, Copy, Debug)]
struct Edit {
    /// Chooses a name among the message's parts, and then one of the parts that have it.
    part: u8,
    twin: u8,
    change: Change,
    amount: u8,
}

/// Each means something for every kind of part. An option is switched on or off by all but `Borrow` and `Invent`.
#[derive(Arbitrary, Clone, Copy, Debug)]
enum Change {
    /// A little more or less, longer or shorter, or the next variant. Repeated, it makes ever new keys.
    Nudge,
    /// A small number, or a short list.
    Small,
    /// All ones, an awkward float, or a very long list.
    Extreme,
    /// It changes places with a like part of the same message, or else takes the number in any other.
    Echo,
    /// What another message had in a like place: a live key, a true hash, a whole advert.
    Borrow,
    Invent,
}

/// What one node knows, as it forges a message for another.
pub struct Forger<'a> {
    traffic: &'a Traffic,
    actor: usize,
    victim: usize,
    forgery: Forgery,
    rng: Xoshiro256PlusPlus,
    /// By label and kind, as far as they have been asked for.
    donors: BTreeMap<(&'static str, Kind), Vec<&'a Tree>>,
}

impl<'a> Forger<'a> {
    pub fn new(traffic: &'a Traffic, actor: usize, victim: usize, forgery: Forgery) -> Forger<'a> {
        Forger {
            traffic,
            actor,
            victim,
            forgery,
            donors: BTreeMap::new(),
            rng: Xoshiro256PlusPlus::seed_from_u64(forgery.seed.into()),
        }
    }

    /// `count` copies of each of the `originals`, with the edits made once more for each copy. An edit names a part of
    /// the first original, and applies to the like part of the others, so that a whole dialogue can get new keys.
    pub fn forge(&mut self, originals: &[&Captured], count: usize) -> Vec<Message> {
        let mut trees: Vec<Tree> = originals.iter().filter_map(|original| self.copy(original)).collect();
        let mut forged = Vec::new();
        for _ in 0..count {
            self.forgery.edits().for_each(|edit| self.edit(&mut trees, edit));
            for (tree, original) in trees.iter().zip(originals) {
                let Some(mut message) = self.build(tree) else { return forged };
                rehash(original.message(), &mut message, self.traffic.newest_first().map(Captured::message));
                forged.push(message);
            }
            // Only short messages come by the dozen, or one input would take seconds.
            if trees.iter().flat_map(Tree::parts).any(|part| part.kind == Kind::List && part.number > 1 << 12)
            {
                break;
            }
        }
        forged
    }

    /// Each key has one shadow, which differs in a bit. So few keys are in play that a series of forgeries soon uses
    /// one that is new, one that is live and one that was.
    fn build(&mut self, tree: &Tree) -> Option<Message> {
        let message = tree.build(self)?;
        let Some(mut shadows) = self.forgery.shadows.checked_sub(128) else { return Some(message) };
        let mut tree = Tree::of(&message);
        tree.for_each_labelled(&[KEY], &mut |mut key| {
            while !key.children.is_empty() {
                key = key.children.last_mut().expect("just seen");
            }
            key.number ^= u64::from(shadows & 1);
            shadows = shadows.rotate_right(1);
        });
        tree.build(self)
    }

    /// The tree of a message, with the actor's own secrets in place of any that it cannot know.
    fn copy(&mut self, original: &Captured) -> Option<Tree> {
        let mut tree = original.tree().clone();
        if original.involves(self.actor) {
            return Some(tree);
        }
        tree.for_each_labelled(SECRETS, &mut |secret| *secret = Tree::new(secret.label, Kind::Blank, 0));
        tree.build::<Message>(self).map(|message| Tree::of(&message))
    }

    fn edit(&mut self, trees: &mut [Tree], edit: Edit) {
        let Some(parts) = trees.first().map(Tree::parts) else { return };
        // Keys choose the state that a message meets, options and variants the rules, and lists carry its payload.
        // So those get most of the edits.
        let is_list = |label| parts.iter().any(|part| (part.kind, part.label) == (Kind::List, label));
        let is_eligible = |&index: &usize| match edit.part {
            ..80 => true,
            80..112 => SECRETS.contains(&parts[index].label),
            112..176 => matches!(parts[index].kind, Kind::List | Kind::Float) && is_list(parts[index].label),
            176.. => index > 0 && matches!(parts[index].kind, Kind::Option | Kind::Variant),
        };
        // Chosen by name, so that an edit keeps its meaning when the message gains or loses other parts.
        let rank = |&index: &usize| {
            BuildHasherDefault::<DefaultHasher>::new().hash_one((
                edit.part,
                parts[index].label,
                parts[index].kind as u8,
            ))
        };
        let named = (0..parts.len()).filter(is_eligible).min_by_key(rank).unwrap_or(0);
        let twins = parts.iter().filter(|part| part.is_like(parts[named])).count();
        let (name, nth) = (
            Tree::new(parts[named].label, parts[named].kind, 0),
            usize::from(edit.twin.saturating_sub(128)) % twins,
        );
        let echo = parts[usize::from(edit.amount) % parts.len()].number;
        for tree in trees {
            let parts = tree.parts();
            let twins: Vec<usize> = (0..parts.len()).filter(|&index| parts[index].is_like(&name)).collect();
            match twins.get(nth) {
                Some(&index) if matches!(edit.change, Change::Echo) && twins.len() > 1 => {
                    let other = twins[(nth + twins.len() - 1 - usize::from(edit.amount / 192)) % twins.len()];
                    tree.swap_parts(index, other);
                }
                Some(&index) => self.change(tree.part_mut(index), edit, echo),
                None => {}
            }
        }
    }

    fn change(&mut self, part: &mut Tree, edit: Edit, echo: u64) {
        let amount = edit.amount;
        let step = [1, -1, 2, -2, 3, 8, -8, 100][usize::from(amount % 8)];
        let number = match (edit.change, part.kind) {
            (Change::Borrow, _) => {
                let others = self.donors(part.label, part.kind).iter().filter(|&&donor| donor != part);
                if let Some(&donor) = others.cycle().nth(usize::from(amount) % DONORS) {
                    *part = donor.clone();
                }
                return;
            }
            (Change::Invent, _) => return *part = self.invent(part.label, part.kind),
            (_, Kind::Blank | Kind::Record) => {
                let child = usize::from(amount / 8) % part.children.len().max(1);
                return part
                    .children
                    .get_mut(child)
                    .into_iter()
                    .for_each(|child| self.change(child, edit, echo));
            }
            (_, Kind::Option) => part.number ^ 1,
            (Change::Nudge, Kind::Float) => (f64::from_bits(part.number) + step as f64).to_bits(),
            (Change::Small, Kind::Float) => f64::from(amount).to_bits(),
            (_, Kind::Float) => f64::from(FLOATS[usize::from(amount) % FLOATS.len()]).to_bits(),
            (Change::Nudge, Kind::List) => part.number.saturating_add_signed(step),
            (Change::Extreme, Kind::List) => 1 << (amount % (LONGEST_LIST_BITS + 1)),
            (_, Kind::List) => (amount % 4).into(),
            (Change::Nudge, _) => part.number.wrapping_add_signed(step),
            (Change::Small, _) => amount.into(),
            (Change::Extreme, _) => u64::MAX.unbounded_shr(64 - u32::from(amount % 65)),
            (Change::Echo, _) => echo,
        };
        // Each item of a list that was empty has to be made up, which is slow.
        let is_empty_list = part.kind == Kind::List && part.children.is_empty();
        part.number = if is_empty_list { number.min(3) } else { number };
        if matches!(part.kind, Kind::Variant | Kind::Option) {
            part.children.clear();
        }
    }

    /// The different values that the actor has seen in such a place: first those that passed between it and its victim,
    /// and the newest first.
    fn donors(&mut self, label: &'static str, kind: Kind) -> &[&'a Tree] {
        let (traffic, actor, victim) = (self.traffic, self.actor, self.victim);
        self.donors.entry((label, kind)).or_insert_with(|| {
            let known = traffic.newest_first().filter(move |captured| captured.involves(actor));
            let near = known.clone().filter(|captured| captured.involves(victim));
            let mut donors = Vec::new();
            for captured in near.chain(known.filter(|captured| !captured.involves(victim))).take(SEARCHED) {
                captured.tree().visit(&mut |part| {
                    if (part.kind, part.label) == (kind, label) && !donors.contains(&part) {
                        donors.push(part);
                    }
                });
                if donors.len() >= DONORS {
                    break;
                }
            }
            donors
        })
    }

    fn invent(&mut self, label: &'static str, kind: Kind) -> Tree {
        let number = match kind {
            Kind::Float => f64::from(FLOATS[self.rng.random_range(..FLOATS.len())]).to_bits(),
            Kind::Option => self.rng.random_range(..2),
            Kind::Variant => self.rng.random(),
            _ => self.rng.random_range(..4),
        };
        Tree::new(label, kind, number)
    }
}

impl Source for Forger<'_> {
    /// Mostly the latest value that the actor has seen there, sometimes an older one, and else a new one.
    fn supply(&mut self, label: &'static str, kind: Kind) -> Tree {
        let age = self.rng.random::<u8>().leading_zeros() as usize;
        let donor = self.donors(label, kind).iter().cycle().nth(age).map(|&donor| donor.clone());
        donor.unwrap_or_else(|| self.invent(label, kind))
    }
}
