//! A number that its schema forbids is drawn again, so that an answer's text is always what its tokens spell.
//!
//! `2.5e6` is an integer, so only its end shows that `2.5` is none. The mask then has only ways to an exponent, which would make a
//! value far from the model's. So the answer goes back to the longest start that a number with no exponent has, and goes on under the
//! rules for those. A model that has finished its number might never end another, so it is *hurried* to the nearest end.

use super::numbers::Way;
use super::open_number::{OpenNumber, is_in_number};
use super::{Grammar, GrammarError};
use crate::draft::shared_prefix;
use crate::{Decimal, PickError};
use indexmap::IndexSet;
use serde_json::Value;

/// A valid number with as many digits as the model's is sought up to this length.
const MOST_DIGITS_MATCHED: usize = 18;
/// The library's multiples have no last digit, so the search for their end needs one.
const MOST_ADDED_TO_MULTIPLE: usize = 6;
/// Each is tried for each number that is no multiple.
const MOST_STEPS: usize = 16;

/// The caller has begun the answer with a number that only an exponent could make valid, and the model adds none.
#[derive(Debug, thiserror::Error)]
#[error("the assistant's last message has begun the number {number}, which the schema forbids")]
pub struct ForbiddenNumber {
    /// The field of the [`Chat`](crate::Chat) that has the schema.
    pub field: &'static str,
    number: String,
}

/// A number that is being drawn again.
#[derive(Clone)]
pub struct Redraw {
    /// As in [`OpenNumber`].
    first: usize,
    head: Vec<u8>,
    plan: Plan,
}

#[derive(Clone)]
struct Plan {
    start: Vec<u8>,
    /// `None` if all the rules hold, since no other way has an end.
    way: Option<Way>,
    is_hurried: bool,
    /// It does not end with fewer letters.
    fewest: usize,
}

impl Plan {
    fn new(start: &[u8], way: Way, is_hurried: bool) -> Plan {
        Plan { start: start.into(), way: Some(way), is_hurried, fewest: 0 }
    }
}

impl Grammar {
    /// Begins to draw `number` again, in which the model has `wanted` a forbidden token. Says how many tokens that takes back.
    pub(super) fn take_back(&mut self, number: OpenNumber, wanted: u32) -> Result<usize, PickError> {
        let OpenNumber { text, first, head } = number;
        let wish = Vec::from_iter(text.into_iter().chain(self.bytes_of(&[wanted])).take_while(is_in_number));
        let letters = |tokens: &[u32]| self.bytes_of(tokens).len().saturating_sub(head.len());
        let (callers, taken) =
            (letters(&self.tokens[first..self.begun.max(first)]), letters(&self.tokens[first..]));
        let plan = match self.from(first, |this| this.plan(&head, &wish, callers, taken))? {
            Some(plan) => plan,
            None if callers == 0 => Plan { way: None, ..Plan::new(&wish[..taken], Way::Any, false) },
            None => {
                let number = String::from_utf8_lossy(&wish[..callers]).into();
                return Err(ForbiddenNumber { field: self.compiled.field, number }.into());
            }
        };
        let kept = shared_prefix(&plan.start, &wish);
        let fits = |end: &usize| self.bytes_of(&self.tokens[first..*end]).len() <= head.len() + kept;
        let end = (first..=self.tokens.len()).rev().find(fits).unwrap_or(first);
        let count = self.tokens.len() + std::mem::take(&mut self.on_trial).len() - end;
        self.rewind(end)?;
        self.redraw = Some(Redraw { first, head, plan });
        Ok(count)
    }

    /// The valid start that is most like the model's `wish`. It has the letters that are the `callers`. The matcher has `taken` so many.
    fn plan(
        &self,
        head: &[u8],
        wish: &[u8],
        callers: usize,
        taken: usize,
    ) -> Result<Option<Plan>, GrammarError> {
        if wish[..taken].iter().any(|it| b"eE".contains(it))
            && self.may_end_number(head, Way::Any, &wish[..taken])?
        {
            return Ok(Some(Plan::new(&wish[..taken], Way::Any, true)));
        }
        let whole = wish.iter().position(|it| b".eE".contains(it)).unwrap_or(wish.len());
        let mut starts = Vec::new();
        for kept in (callers..=wish.len()).rev() {
            for way in [Way::Plain, Way::Library] {
                let next = self.probe_number(head, way, &wish[..kept])?;
                starts.extend(
                    next.filter(|it| kept > 0 || it.letters.iter().any(is_in_number))
                        .map(|it| (kept, way, it)),
                );
            }
        }
        // A fraction stays, unless it can only be zeros.
        for &(kept, way, ref next) in starts.iter().filter(|(kept, ..)| *kept > whole) {
            let is_idle =
                wish[whole + 1..kept].iter().chain(&next.letters).all(|it| !(b'1'..=b'9').contains(it));
            if is_idle && callers <= whole && self.may_end_number(head, way, &wish[..whole])? {
                return Ok(Some(Plan::new(&wish[..whole], way, true)));
            }
            if let Some(plan) = self.if_it_ends(head, &wish[..kept], way)? {
                return Ok(Some(plan));
            }
        }
        // 1918 in hundreds is 1900, and not 191800.
        for &(kept, way, _) in
            starts.iter().filter(|(kept, ..)| (1..=whole).contains(kept) && whole <= MOST_DIGITS_MATCHED)
        {
            let mut start = wish[..kept].to_vec();
            start.resize(kept.max(whole - 1), b'0');
            if kept == whole && self.may_end_number(head, way, &start)?
                || kept < whole && !self.last_letters(head, way, &start)?.is_empty()
            {
                return Ok(Some(Plan { fewest: whole, ..Plan::new(&start, way, true) }));
            }
        }
        if let Some(multiple) = self.nearest_multiple(head, wish, callers)? {
            return Ok(Some(Plan::new(&multiple, Way::Library, true)));
        }
        let mut plans = starts.iter().map(|&(kept, way, _)| self.if_it_ends(head, &wish[..kept], way));
        plans.find_map(Result::transpose).transpose()
    }

    /// A valid multiple next to `wish`, of any step in the request. No search of the rules finds one of a step such as 1024 in time.
    fn nearest_multiple(
        &self,
        head: &[u8],
        wish: &[u8],
        callers: usize,
    ) -> Result<Option<Vec<u8>>, GrammarError> {
        let read = |length| str::from_utf8(&wish[..length]).ok()?.parse::<f64>().ok();
        let value = (1..=wish.len()).rev().find_map(read).unwrap_or(0.0);
        for multiple in
            self.compiled.steps.iter().flat_map(|step| step.multiples_near(value)).map(String::into_bytes)
        {
            if multiple.starts_with(&wish[..callers]) && self.may_end_number(head, Way::Library, &multiple)? {
                return Ok(Some(multiple));
            }
        }
        Ok(None)
    }

    fn if_it_ends(&self, head: &[u8], start: &[u8], way: Way) -> Result<Option<Plan>, GrammarError> {
        let mut number = start.to_vec();
        while way == Way::Library && !self.may_end_number(head, way, &number)? {
            match self.hurried_letters(head, way, &number)?.first() {
                Some(&letter) if number.len() < start.len() + MOST_ADDED_TO_MULTIPLE => number.push(letter),
                _ => return Ok(None),
            }
        }
        Ok(Some(Plan::new(start, way, way == Way::Library)))
    }

    /// The digits after which `number` may end.
    fn last_letters(&self, head: &[u8], way: Way, number: &[u8]) -> Result<Vec<u8>, GrammarError> {
        let mut last = Vec::new();
        for digit in b'0'..=b'9' {
            last.extend(self.may_end_number(head, way, &[number, &[digit]].concat())?.then_some(digit));
        }
        Ok(last)
    }

    /// Those, or else the least letter that it can go on with.
    fn hurried_letters(&self, head: &[u8], way: Way, number: &[u8]) -> Result<Vec<u8>, GrammarError> {
        let next = self.probe_number(head, way, number)?.map_or(Vec::new(), |next| next.letters);
        let (least, last) =
            (b"0123456789.-".iter().find(|it| next.contains(it)), self.last_letters(head, way, number)?);
        Ok(if last.is_empty() { least.copied().into_iter().collect() } else { last })
    }

    /// Narrows what is `allowed` next in the number of `redraw`, where the model has `wanted` a token.
    pub(super) fn lead(
        &mut self,
        mut redraw: Redraw,
        wanted: u32,
        allowed: &mut Vec<bool>,
    ) -> Result<(), GrammarError> {
        let Redraw { first, ref head, plan: Plan { ref start, way, ref mut is_hurried, fewest } } = redraw;
        let written = self.bytes_of(&self.tokens[first..]);
        if let Some(rest @ [_, ..]) = [&head[..], start].concat().get(written.len()..) {
            keep_only(allowed, self.spell(rest)?.into_iter().take(1));
        } else if let Some(way) = way {
            let (number, vocabulary) = (&written[head.len()..], allowed.len() as u32);
            let text = [head, &way.flags(), number].concat();
            let may_end = self.from(first, |this| {
                let may_end = number.len() >= fewest && this.may_end_number(head, way, number)?;
                this.consume(&this.spell(&text)?)?;
                *allowed = this.allowed(vocabulary)?;
                Ok(may_end)
            })?;
            let is_forbidden = !allowed[wanted as usize];
            *is_hurried |= is_forbidden
                && (may_end || !self.bytes_of(&[wanted]).first().is_some_and(u8::is_ascii_digit));
            if *is_hurried && !(may_end && self.keep_endings(allowed)) {
                let letters = self.from(first, |this| this.hurried_letters(head, way, number))?;
                let is_next =
                    |token: &u32| matches!(self.bytes_of(&[*token])[..], [it] if letters.contains(&it));
                let tokens =
                    Vec::from_iter((0..vocabulary).filter(|&it| allowed[it as usize]).filter(is_next));
                keep_only(allowed, tokens);
            }
        }
        self.redraw = Some(redraw);
        Ok(())
    }

    pub(super) fn has_ended_redraw(&self, Redraw { first, head, .. }: &Redraw) -> bool {
        !self.bytes_of(&self.tokens[*first..]).iter().skip(head.len()).all(is_in_number)
    }
}

/// The first few values of `multipleOf` in these `schemas`.
pub fn steps_in(mut schemas: Vec<&Value>) -> Vec<Decimal> {
    let mut steps = IndexSet::new();
    while let Some(json) = schemas.pop().filter(|_| steps.len() < MOST_STEPS) {
        steps.extend(json["multipleOf"].as_number().map(Decimal::from));
        schemas.extend(
            json.as_object()
                .into_iter()
                .flat_map(|it| it.values())
                .chain(json.as_array().into_iter().flatten()),
        );
    }
    steps.into_iter().collect()
}

/// Forbids all but `tokens`, unless none of them is `allowed`.
pub fn keep_only(allowed: &mut [bool], tokens: impl IntoIterator<Item = u32>) {
    let tokens = Vec::from_iter(tokens.into_iter().filter(|&it| allowed.get(it as usize) == Some(&true)));
    if !tokens.is_empty() {
        allowed.fill(false);
        tokens.into_iter().for_each(|token| allowed[token as usize] = true);
    }
}
