//! A JSON number of any length, and the little arithmetic that a schema asks of it.

use serde_json::Number;
use std::cmp::Ordering;

/// A number, exactly: `0.DIGITS` times ten to the power of `point`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Decimal {
    /// -1, 0 or 1.
    pub(crate) sign: i8,
    /// Neither the first nor the last is a zero.
    pub(crate) digits: String,
    pub(crate) point: i128,
}

impl Decimal {
    /// `text` must be a JSON number. An exponent beyond 64 bits counts as the largest that has them.
    pub fn parse(text: &str) -> Decimal {
        let (sign, text) = text.strip_prefix('-').map_or((1, text), |rest| (-1, rest));
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let exponent =
            exponent.parse().unwrap_or(if exponent.starts_with('-') { i64::MIN } else { i64::MAX });
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let all = [whole, fraction].concat();
        let digits = all.trim_start_matches('0');
        let point = i128::from(exponent) + digits.len() as i128 - fraction.len() as i128;
        match digits.trim_end_matches('0') {
            "" => Decimal::default(),
            digits => Decimal { sign, digits: digits.into(), point },
        }
    }

    /// What `serde_json` makes of the number `text`, unless that is another number, or a float for an integer.
    pub fn held_exactly(text: &str) -> Option<Number> {
        let number: Number = text.parse().ok()?;
        let is_same = || text.contains(['.', 'e', 'E']) && Decimal::from(&number) == Decimal::parse(text);
        (!number.is_f64() || is_same()).then_some(number)
    }

    /// Cuts valid JSON into its numbers and what lies between them, and says which each piece is.
    pub fn pieces(mut json: &str) -> impl Iterator<Item = (bool, &str)> {
        std::iter::from_fn(move || {
            let starts_number = |byte: u8| byte == b'-' || byte.is_ascii_digit();
            let is_number = starts_number(json.bytes().next()?);
            let (mut in_string, mut is_escaped) = (false, false);
            let length = json.bytes().position(|byte| {
                match byte {
                    _ if is_number => return !starts_number(byte) && !b"+.eE".contains(&byte),
                    _ if std::mem::take(&mut is_escaped) => {}
                    b'\\' => is_escaped = true,
                    b'"' => in_string = !in_string,
                    _ => {}
                }
                !in_string && starts_number(byte)
            });
            let piece;
            (piece, json) = json.split_at(length.unwrap_or(json.len()));
            Some((is_number, piece))
        })
    }

    /// Whether it has no fraction.
    pub fn is_integer(&self) -> bool {
        self.last_place() >= 0
    }

    /// Whether it is a whole number of times `step`, which may have up to 30 digits.
    pub fn is_multiple_of(&self, step: &Decimal) -> bool {
        let (Ok(modulus), zeros @ 0..) = (step.digits.parse::<u128>(), self.last_place() - step.last_place())
        else {
            return self.sign == 0;
        };
        // Each zero adds a factor 2 and a factor 5, and the modulus has fewer than 128 of either.
        let digits = self.digits.bytes().chain(std::iter::repeat_n(b'0', zeros.min(128) as usize));
        digits.fold(0, |rest, digit| (rest * 10 + u128::from(digit - b'0')) % modulus) == 0
    }

    /// With no exponent. `None` if that takes more zeros than any 64-bit float has.
    pub(crate) fn plain(&self) -> Option<String> {
        let point = Some(self.point).filter(|point| point.abs() <= 324)?;
        let zeros = |count: i128| "0".repeat(count.max(0) as usize);
        let padded = zeros(1 - point) + &self.digits + &zeros(self.last_place());
        let (whole, fraction) = padded.split_at(point.max(1) as usize);
        Some(self.signed(whole, fraction))
    }

    /// Its multiples around `value`, the nearest first, and then those next to zero. They have no exponent.
    pub(crate) fn multiples_near(&self, value: f64) -> Vec<String> {
        let count = value / self.scientific().parse().unwrap_or(f64::NAN);
        let Ok(units) = self.digits.parse::<u64>() else { return Vec::new() };
        let multiple = |count: f64| {
            Decimal::parse(&format!("{}e{}", count as i128 * i128::from(units), self.last_place()))
        };
        let counts = [count.round(), count.floor(), count.ceil(), 1.0, -1.0];
        counts
            .into_iter()
            .filter(|count| count.abs() < 1e15)
            .filter_map(|count| multiple(count).plain())
            .collect()
    }

    /// With one digit before the point.
    pub(crate) fn scientific(&self) -> String {
        let (whole, fraction) = self.digits.split_at_checked(1).unwrap_or(("0", ""));
        format!("{}e{}", self.signed(whole, fraction), self.point - 1)
    }

    fn signed(&self, whole: &str, fraction: &str) -> String {
        [if self.sign < 0 { "-" } else { "" }, whole, if fraction.is_empty() { "" } else { "." }, fraction]
            .concat()
    }

    /// The power of ten that its last digit counts.
    fn last_place(&self) -> i128 {
        self.point - self.digits.len() as i128
    }
}

impl From<&Number> for Decimal {
    fn from(number: &Number) -> Decimal {
        Decimal::parse(&number.to_string())
    }
}

impl Ord for Decimal {
    fn cmp(&self, other: &Decimal) -> Ordering {
        let by_size = (self.point, &self.digits).cmp(&(other.point, &other.digits));
        self.sign.cmp(&other.sign).then(if self.sign < 0 { by_size.reverse() } else { by_size })
    }
}

impl PartialOrd for Decimal {
    fn partial_cmp(&self, other: &Decimal) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
