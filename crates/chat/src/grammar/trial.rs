//! Numbers in spellings that the rules lack. No regular expression has them all: `1.918e3` is even, and `80e-1` is an integer.
//!
//! So a model whose number leaves the rules may finish it *on trial*, apart from the matcher. The matcher is then asked about the same
//! number in its usual spelling. If it takes that, the model's own spelling stands. If not, the number is [drawn again](super::redraw).

use super::numbers::Way;
use super::open_number::numbers_in;
use super::{Grammar, GrammarError, Pardon};
use crate::Decimal;
use serde::de::IgnoredAny;
use std::ops::Range;

/// How many letters may be on trial. A 64-bit float never needs more.
const LONGEST_TRIAL: usize = 24;
/// All rules have a number with no exponent, if its point lies so near.
const MOST_ZEROS: i128 = 18;

impl Grammar {
    /// What lets a token stand, if it ends a number in an unusual spelling, or `is_forbidden` only for such a spelling.
    ///
    /// A spelling that the matcher takes is replaced too, since that may be by one choice of a union alone.
    pub(super) fn try_spelling(
        &mut self,
        wanted: u32,
        is_forbidden: bool,
    ) -> Result<Option<Pardon>, GrammarError> {
        let first = self.open_number().map_or(self.tokens.len(), |number| number.first);
        let text = self.bytes_of(&[&self.tokens[first..], &self.on_trial, &[wanted]].concat());
        let is_end = self.is_end(wanted);
        let is_open = |range: &Range<usize>| range.end == text.len() && !is_end;
        if !numbers_in(&text).any(|range| is_forbidden || !is_open(&range) && is_unusual(&text[range])) {
            return Ok(None);
        }
        self.from(first, |this| {
            let (mut taken, mut done, mut is_respelt) = (Vec::new(), 0, false);
            for range in numbers_in(&text) {
                taken.extend(&text[done..range.start]);
                done = range.end;
                let number = &text[range.clone()];
                if is_open(&range) && this.probe(&[&taken, number].concat())?.is_none() {
                    let may_go_on = value_of(number).or(value_of(&[number, b"0"].concat())).is_some();
                    let is_short = this.bytes_of(&this.on_trial).len() < LONGEST_TRIAL;
                    let is_tried = may_go_on && is_short && !is_respelt && this.has_number_after(&taken)?;
                    return Ok(is_tried.then_some(Pardon::OnTrial));
                }
                let may_respell = !is_open(&range) && is_unusual(number) && this.has_number_after(&taken)?;
                let usual = if may_respell { this.respell(&taken, number)? } else { None };
                is_respelt |= usual.is_some();
                taken.extend(usual.as_deref().unwrap_or(number));
            }
            taken.extend(&text[done..]);
            if is_respelt && this.is_whole_but_for_blank(&taken)? {
                return Ok(Some(Pardon::Last));
            }
            let is_taken = is_respelt && this.probe(&taken)?.is_some_and(|next| next.is_end || !is_end);
            Ok(is_taken.then_some(Pardon::Respelt { first, text: taken }))
        })
    }

    /// What the matcher takes after `head` in place of `number`. `None` if its value is forbidden.
    pub(super) fn respell(&self, head: &[u8], number: &[u8]) -> Result<Option<Vec<u8>>, GrammarError> {
        let Some(value) = value_of(number) else { return Ok(None) };
        let plain = value.plain().into_iter().flat_map(|it| [(Way::Plain, it.clone()), (Way::Library, it)]);
        let mut ways = Vec::from_iter(plain.chain([(Way::Any, value.scientific())]));
        if value.point.abs() > MOST_ZEROS {
            ways.rotate_right(1);
        }
        for (way, usual) in ways {
            if self.may_end_number(head, way, usual.as_bytes())? {
                return Ok(Some(usual.into()));
            }
        }
        Ok(None)
    }
}

/// For a `text` that has only a number's letters.
fn value_of(text: &[u8]) -> Option<Decimal> {
    serde_json::from_slice::<IgnoredAny>(text).ok()?;
    str::from_utf8(text).ok().map(Decimal::parse)
}

fn is_unusual(text: &[u8]) -> bool {
    value_of(text).is_some_and(|value| {
        value.point.abs() > MOST_ZEROS || value.plain().is_none_or(|plain| plain.as_bytes() != text)
    })
}
