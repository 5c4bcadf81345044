//! The rules for an object's members, or a call's arguments, in any order.
//!
//! A rule's parameter has a bit for each member that has been written, and a few counters. So no member comes twice, and the list
//! cannot end before all required ones have come.

use super::early_keys::LEAVE;

/// Members for which no bit is left may be repeated if they are optional, and else keep their order among themselves.
const PARAMETER_BITS: usize = 64;
/// No context holds so many members.
const MOST_COUNTED: u64 = 1 << 20;

#[derive(Default)]
pub struct Members {
    /// Lark for each, with its key and its value.
    pub required: Vec<String>,
    pub optional: Vec<String>,
    /// Kinds of members that the schema does not name.
    pub others: Vec<String>,
    /// How many of those may come while a required one is missing, and [no leave](super::early_keys) is given.
    pub most_early: u64,
    pub separator: &'static str,
    /// Bounds on the number of all members.
    pub fewest: u64,
    pub most: Option<u64>,
}

impl Members {
    /// Defines the rule `name`, and others that begin with it. `None` if no list is within the bounds.
    pub fn define(&self, name: &str) -> Option<String> {
        // From here on, the bounds are for the members that are not required.
        let offered = if self.others.is_empty() { self.optional.len() as u64 } else { MOST_COUNTED };
        let fewest = self.fewest.saturating_sub(self.required.len() as u64);
        let most = self.most.unwrap_or(u64::MAX).checked_sub(self.required.len() as u64)?.min(offered);
        if fewest > most {
            return None;
        }
        if self.required.is_empty() && most == 0 {
            return Some(format!("{name}: \"\"\n"));
        }
        let is_bounded = most < offered;
        let has_early = !self.others.is_empty() && !self.required.is_empty();
        let mut bits = PARAMETER_BITS;
        let extras = counter(&mut bits, if is_bounded { most.max(1) } else { fewest });
        let early = counter(&mut bits, if has_early { self.most_early } else { 0 });
        let most_in_order = if self.required.len() > bits { self.required.len() } else { 0 };
        let turn = counter(&mut bits, most_in_order as u64);
        let (required, in_order) = self.required.split_at(self.required.len().min(bits));
        let (optional, untracked) = self.optional.split_at(self.optional.len().min(bits - required.len()));

        let compare =
            |how, counter: &Option<String>, count| Some(format!("{how}({}, {count})", counter.as_ref()?));
        let count =
            |counter: &Option<String>| counter.as_ref().map_or("_".into(), |it| format!("incr({it})"));
        let has_first = |count: usize| (count > 0).then(|| format!("is_ones([0:{count}])"));
        let has_required = all([has_first(required.len()), compare("eq", &turn, in_order.len() as u64)]);
        let has_room = compare("lt", &extras, most).filter(|_| is_bounded);

        let mut ways = Vec::new();
        let mut add = |member: &str, next, parameter: String, condition| {
            ways.push(format!("{member} {name}_{next}::{parameter}{}", only_if(condition)));
        };
        for (bit, member) in required.iter().chain(optional).enumerate() {
            let (next, has_room) =
                if bit < required.len() { ("rest", None) } else { ("extra", has_room.clone()) };
            add(member, next, format!("set_bit({bit})"), all([Some(format!("bit_clear({bit})")), has_room]));
        }
        for (place, member) in in_order.iter().enumerate() {
            add(member, "rest", count(&turn), compare("eq", &turn, place as u64));
        }
        for member in untracked {
            add(member, "extra", "_".into(), has_room.clone());
        }
        for member in &self.others {
            let is_due = compare("lt", &early, self.most_early).zip(has_required.as_ref());
            let is_due =
                is_due.map(|(is_one_of_few, has_required)| format!("or({is_one_of_few}, {has_required})"));
            if let Some(is_due) = &is_due {
                let is_late = all([Some(format!("not({is_due})")), has_room.clone()]);
                add(&format!("{LEAVE} {member}"), "extra", "_".into(), is_late);
            }
            add(member, "extra", count(&early), all([is_due, has_room.clone()]));
        }

        // What follows a member. A rule can change its parameter in one way only, so an extra one is still `uncounted` here.
        let rest = |uncounted: u64, parameter: String| {
            let is_spent = match is_bounded {
                true => all([has_required.clone(), compare("ge", &extras, most.saturating_sub(uncounted))]),
                false if !self.others.is_empty() || !untracked.is_empty() => None,
                false => all([has_required.clone(), has_first(required.len() + optional.len())]),
            };
            let may_go_on = only_if(is_spent.map(|is_spent| format!("not({is_spent})")));
            let may_end = only_if(all([
                has_required.clone(),
                compare("ge", &extras, fewest.saturating_sub(uncounted)),
            ]));
            format!("\"\"{may_end} | {} {name}_next::{parameter}{may_go_on}", self.separator)
        };
        let or_none = if required.is_empty() && fewest == 0 { " | \"\"" } else { "" };
        Some(format!(
            "{name}: {name}_next::0x0{or_none}\n{name}_next::_: {}\n{name}_rest::_: {}\n{name}_extra::_: {}\n",
            ways.join(" | "),
            rest(0, "_".into()),
            rest(1, count(&extras)),
        ))
    }
}

/// Takes the highest of the `bits` that are left, to count up to `most`. A counter stays at its greatest value.
fn counter(bits: &mut usize, most: u64) -> Option<String> {
    let end = *bits;
    *bits -= most.checked_ilog2()? as usize + 1;
    Some(format!("[{bits}:{end}]"))
}

fn all<const N: usize>(conditions: [Option<String>; N]) -> Option<String> {
    conditions.into_iter().flatten().reduce(|one, other| format!("and({one}, {other})"))
}

/// What follows an alternative that needs `condition`.
fn only_if(condition: Option<String>) -> String {
    condition.map(|condition| format!(" %if {condition}")).unwrap_or_default()
}
