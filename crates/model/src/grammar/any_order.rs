//! The rules for an object's members, or a call's arguments, in any order.
//!
//! A rule's parameter has a bit for each member that has been written. So none comes twice, and the list cannot end
//! before all required ones have come.

/// The bits of a rule's parameter. Further members may be repeated if they are optional, and else come last, in order.
pub const MOST_TRACKED: usize = 64;

#[derive(Default)]
pub struct Members {
    /// Lark for each, with its key and its value.
    pub required: Vec<String>,
    pub optional: Vec<String>,
    /// A member that the schema does not name. It waits for the required ones, or a weak model would never come to those.
    pub other: Option<String>,
    pub separator: &'static str,
    /// Whether the required ones keep their order among themselves.
    pub keeps_order: bool,
    /// Bounds on the number of tracked members.
    pub fewest: Option<u64>,
    pub most: Option<u64>,
}

impl Members {
    pub fn add(&mut self, member: String, is_required: bool) {
        if is_required { &mut self.required } else { &mut self.optional }.push(member);
    }

    /// Defines the rule `name`, and others that begin with it.
    pub fn define(&self, name: &str) -> String {
        let (required, last) = self.required.split_at(self.required.len().min(MOST_TRACKED));
        let (optional, untracked) =
            self.optional.split_at(self.optional.len().min(MOST_TRACKED - required.len()));
        let (tracked, separator) = (required.len() + optional.len(), self.separator);
        let has_first = |count: usize| (count > 0).then(|| format!("is_ones([0:{count}])"));

        let mut ways = Vec::new();
        for (bit, member) in required.iter().chain(optional).enumerate() {
            let is_due = has_first(bit).filter(|_| self.keeps_order && bit < required.len());
            let condition = only_if([Some(format!("bit_clear({bit})")), is_due]);
            ways.push(format!("{member} {name}_rest::set_bit({bit}){condition}"));
        }
        ways.extend(untracked.iter().map(|member| format!("{member} {name}_rest::_")));
        ways.extend(
            self.other
                .iter()
                .map(|it| format!("{it} {name}_rest::_{}", only_if([has_first(required.len())]))),
        );
        if ways.is_empty() || self.most == Some(0) {
            return format!("{name}: \"\"\n");
        }

        let has_enough = self.fewest.map(|count| format!("bit_count_ge(_, {count})"));
        let most = (ways.len() == tracked).then(|| self.most.unwrap_or(u64::MAX).min(tracked as u64));
        let may_go_on = only_if([most.map(|count| format!("bit_count_lt(_, {count})"))]);
        let may_end = only_if([has_first(required.len()), has_enough]);
        let last = String::from_iter(last.iter().map(|member| format!(" {separator} {member}")));
        let or_none = if required.is_empty() && self.fewest.unwrap_or(0) == 0 { " | \"\"" } else { "" };
        format!(
            "{name}: {name}_next::0x0{or_none}\n{name}_next::_: {}\n\
             {name}_rest::_: \"\"{last}{may_end} | {separator} {name}_next::_{may_go_on}\n",
            ways.join(" | ")
        )
    }
}

/// What follows an alternative that needs all these conditions.
fn only_if<const N: usize>(conditions: [Option<String>; N]) -> String {
    let all = conditions.into_iter().flatten().reduce(|one, other| format!("and({one}, {other})"));
    all.map(|all| format!(" %if {all}")).unwrap_or_default()
}
