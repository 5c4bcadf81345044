//! The ways to write the numbers that a schema allows: plainly, with zeros at the end, or with an exponent.
//!
//! A number is `0.DIGITS` times ten to the power of its *point*, as in [`Decimal`]. Of two positive numbers the greater has the greater
//! point, or else the greater digits. A regular expression can tell both, if the point of a mantissa lies within a few places.
//! Each is written out, since the lexer runs out of fuel on an intersection of bounds.
//!
//! Flags, which no model can write, lead into one [`Way`] alone.

use super::terminal::{Terminal, either, numerals};
use crate::Decimal;
use crate::controls::FLAG;
use crate::schema::{Bound, Bounds, Choice};
use serde_json::{Number, Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::ops::RangeInclusive;

const ANY_SIZE: &str = r"(0|[1-9][0-9]*)(\.[0-9]+)?";
/// Every exponent's pattern begins so.
const EXPONENT: &str = "[eE]";
/// The points of mantissas, from 0.001 to 999.
const SHIFTS: RangeInclusive<i128> = -2..=3;
/// Python's `%.17e` writes so many after the point.
const MOST_MANTISSA_DIGITS: i128 = 17;
/// A model whose number is out of bounds would else add zeros for ever.
const MOST_FRACTION_DIGITS: i128 = 40;
/// The points at which a 64-bit float is neither zero nor infinite. A caller would read any other number as out of bounds.
const FLOAT_POINTS: RangeInclusive<i128> = -322..=308;

/// Some of the rules for a number, and no others that could match its letters. So many flags lead there.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    /// Our own with no exponent. One flag may stand in a string.
    Plain = 2,
    /// All of our own.
    Any = 3,
    /// The library's, for multiples.
    Library = 4,
}

impl Way {
    pub fn flags(self) -> Vec<u8> {
        vec![FLAG as u8; self as usize]
    }

    pub fn lead(self) -> Terminal {
        Terminal::exactly(&FLAG.to_string().repeat(self as usize))
    }
}

/// The numbers that follow a schema.
#[derive(Default)]
pub struct Numbers {
    pub terminal: Option<Terminal>,
    /// A schema for the library's rule, and Lark for what may follow that. Only the library can divide a long number.
    pub multiples: Option<(Value, &'static str)>,
}

impl Numbers {
    /// With `may_be_rounded`, a long number in the schema stands for any that a float rounds to it.
    pub fn of(choice: &Choice<'_>, may_be_rounded: bool) -> Numbers {
        let mut bounds = Bounds::of(choice);
        let lists = Vec::from_iter(choice.lists().map(|values| {
            Vec::from_iter(values.iter().filter_map(Value::as_number).filter(|&it| bounds.allow(&it.into())))
        }));
        let mut multiples = None;
        if lists.is_empty() && !bounds.steps.iter().all(is_power_of_ten) {
            let Some(schema) = for_library(&bounds) else { return Numbers::default() };
            match super::schema_limits::check(&schema) {
                Ok(()) => multiples = Some((schema, if is_whole(&bounds) { r"/\.0{1,17}/?" } else { "" })),
                Err(_) => bounds.steps.retain(is_power_of_ten),
            }
        }
        let written = |form| {
            let any_of = |list: &Vec<&Number>| {
                Terminal::AnyOf(list.iter().map(|it| listed(it, may_be_rounded, form)).collect())
            };
            match lists.is_empty() {
                true => Some(within(&bounds, form)).filter(|it| *it != Terminal::AnyOf(Vec::new())),
                false => {
                    Some(Terminal::AllOf(lists.iter().map(any_of).collect())).filter(|it| !it.is_empty())
                }
            }
        };
        let plain = written(Form::Plain).map(|plain| Way::Plain.lead().then(plain));
        let lead = Terminal::AnyOf(vec![Terminal::regex(""), Way::Any.lead()]);
        let terminal = written(Form::Any)
            .map(|any| Terminal::AnyOf([lead.then(any)].into_iter().chain(plain).collect()));
        Numbers { terminal, multiples }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Any,
    /// With no exponent.
    Plain,
}

impl Form {
    fn keep(self, ways: impl IntoIterator<Item = String>) -> Vec<String> {
        ways.into_iter().filter(|way| self == Form::Any || !way.contains(EXPONENT)).collect()
    }

    fn with_optional(self, mantissa: String, exponent: &str) -> Terminal {
        Terminal::Regex(if self == Form::Any { format!("{mantissa}({exponent})?") } else { mantissa })
    }
}

fn listed(number: &Number, may_be_rounded: bool, form: Form) -> Terminal {
    let Decimal { sign, digits, point } = number.into();
    let is_long = number.is_f64() && (digits.len() > 15 || point > 15);
    if let Some(float) = number.as_f64().filter(|_| may_be_rounded && is_long) {
        let bound =
            |float| Number::from_f64(float).map(|it| Bound { limit: (&it).into(), is_exclusive: true });
        return within(
            &Bounds { lower: bound(float.next_down()), upper: bound(float.next_up()), steps: Vec::new() },
            form,
        );
    }
    if sign == 0 {
        return zero("", form);
    }
    let with_point_at = |point| exactly(&digits, point);
    let shifts =
        (0..=*SHIFTS.end()).filter(|shift| point < digits.len() as i128 || (1..=point).contains(shift));
    let scientific = shifts.map(|shift| with_point_at(shift) + &exponents(point - shift, point - shift));
    Terminal::Regex(format!(
        "{}{}",
        if sign < 0 { "-" } else { "" },
        either(form.keep(scientific.chain([with_point_at(point)])))
    ))
}

/// One positive number, with no exponent.
fn exactly(digits: &str, point: i128) -> String {
    let zeros = |count: i128| "0".repeat(count.max(0) as usize);
    let padded = zeros(1 - point) + digits + &zeros(point - digits.len() as i128);
    match padded.split_at(point.max(1) as usize) {
        (whole, "") => format!(r"{whole}(\.{})?", fraction(0)),
        (whole, fraction) => format!(r"{whole}\.{fraction}0{{0,{MOST_MANTISSA_DIGITS}}}"),
    }
}

fn within(bounds: &Bounds, form: Form) -> Terminal {
    let Bounds { lower, upper, steps } = bounds;
    if lower.is_none() && upper.is_none() && steps.is_empty() {
        return form.with_optional(format!("-?{ANY_SIZE}"), &format!("{EXPONENT}[+-]?[0-9]+"));
    }
    let negated = |bound: &Option<Bound>| {
        let mut bound = bound.clone()?;
        bound.limit.sign *= -1;
        Some(bound)
    };
    let mut ways = Vec::new();
    for (sign, lower, upper) in [("", lower.clone(), upper.clone()), ("-", negated(upper), negated(lower))] {
        if upper.as_ref().is_some_and(|upper| upper.limit.sign <= 0) {
            continue;
        }
        let (lower, upper) = (lower.as_ref().filter(|lower| lower.limit.sign > 0), upper.as_ref());
        let sizes = match steps.iter().all(is_power_of_ten) {
            true => sizes(lower, upper, steps.iter().map(last_place).max()),
            false => short_multiples(&Bounds {
                lower: lower.cloned(),
                upper: upper.cloned(),
                steps: steps.clone(),
            }),
        };
        let sizes = form.keep(sizes);
        ways.extend((!sizes.is_empty()).then(|| Terminal::Regex(format!("{sign}{}", either(sizes)))));
    }
    // A sign that could lead only to zero would turn a forbidden -5 into that.
    let has_sign =
        !is_whole(bounds) && form == Form::Any || lower.as_ref().is_none_or(|lower| lower.limit.sign < 0);
    ways.extend(bounds.allow(&Decimal::default()).then(|| zero(if has_sign { "-?" } else { "" }, form)));
    Terminal::AnyOf(ways)
}

fn zero(sign: &str, form: Form) -> Terminal {
    form.with_optional(format!(r"{sign}0(\.0{{1,{MOST_MANTISSA_DIGITS}}})?"), &exponents(0, 0))
}

/// The positive numbers within the bounds that are multiples of ten to the power of `unit`.
fn sizes(lower: Option<&Bound>, upper: Option<&Bound>, unit: Option<i128>) -> Vec<String> {
    let most_digits = |point: i128| unit.map_or(point.max(0) + MOST_FRACTION_DIGITS, |unit| point - unit);
    let digits = |point: i128| {
        let [lower, upper] = [lower, upper].map(|bound| bound.filter(|it| it.limit.point == point));
        Digits { lower, upper, most: most_digits(point) }
    };
    let is_whole = unit.is_some_and(|unit| unit >= 0);
    let scientific = |first: i128, last: i128| {
        SHIFTS.filter(move |&shift| shift > 0 || !is_whole).filter_map(move |shift| {
            // An integer gets no negative exponent, by which any digits could still come within its bounds.
            let least = if is_whole { (first - shift).max(0) } else { first - shift };
            let digits = Digits { most: most_digits(first).min(MOST_MANTISSA_DIGITS + 1), ..digits(first) };
            Some(
                digits.with_point_at(shift).filter(|_| least <= last - shift)?
                    + &exponents(least, last - shift),
            )
        })
    };
    // Between the bounds' own points, any digits will do.
    let first = lower.map_or(*FLOAT_POINTS.start(), |lower| lower.limit.point + 1);
    let last = upper.map_or(*FLOAT_POINTS.end(), |upper| upper.limit.point - 1);
    let mut ways = Vec::new();
    for point in BTreeSet::from_iter(lower.iter().chain(&upper).map(|bound| bound.limit.point)) {
        if (first - 1..=last + 1).contains(&point) {
            ways.extend(digits(point).with_point_at(point).into_iter().chain(scientific(point, point)));
        }
    }
    let first = unit.map_or(first, |unit| first.max(unit + 1));
    let first_long = unit.map_or(first, |unit| first.max(unit + 1 + MOST_MANTISSA_DIGITS));
    ways.extend((first..=last.min(first_long - 1)).flat_map(|point| scientific(point, point)));
    ways.extend(scientific(first_long, last));
    let finest = first.max(last.min(0) - MOST_FRACTION_DIGITS / 2);
    ways.extend((finest..=last.min(0)).filter_map(|point| digits(point).with_point_at(point)));
    if first.max(1) <= last {
        let zeros = unit.unwrap_or(0).max(0);
        let whole = |last: i128| {
            format!("[1-9][0-9]{{{},{}}}0{{{zeros}}}", first.max(1) - 1 - zeros, last - 1 - zeros)
        };
        ways.push(whole(last));
        // With a point, a caller would read a long integer as a float, and round it.
        let last = if is_whole { last.min(MOST_MANTISSA_DIGITS - 1) } else { last };
        ways.extend((first <= last).then(|| format!(r"{}\.{}", whole(last), fraction(most_digits(0)))));
    }
    // At the two points next to `FLOAT_POINTS`, only some digits make a float.
    if unit.is_none() && upper.is_none() && first <= last + 1 {
        let greatest = Bound { limit: Decimal::parse(&format!("{:e}", f64::MAX)), is_exclusive: false };
        let digits = Digits { lower: None, upper: Some(&greatest), most: MOST_MANTISSA_DIGITS };
        ways.extend(digits.with_point_at(1).map(|mantissa| mantissa + &exponents(last, last)));
    }
    if unit.is_none() && lower.is_none() && first <= last + 1 {
        ways.push(format!(
            r"[3-9](\.{})?{}",
            fraction(MOST_MANTISSA_DIGITS),
            exponents(first - 2, first - 2)
        ));
    }
    if lower.or(upper).is_none() && unit.is_none() {
        let long_mantissa =
            format!(r"[1-9][0-9]{{3,{MOST_MANTISSA_DIGITS}}}(\.{})?", fraction(MOST_MANTISSA_DIGITS));
        ways.push(long_mantissa + &exponents(-99, 99));
    }
    ways
}

/// The digits of numbers that have one point, from the first that is not zero.
#[derive(Clone, Copy)]
struct Digits<'a> {
    /// The bounds whose digits they have equalled so far.
    lower: Option<&'a Bound>,
    upper: Option<&'a Bound>,
    /// Only zeros follow so many.
    most: i128,
}

impl Digits<'_> {
    /// `None` if there are none.
    fn with_point_at(self, point: i128) -> Option<String> {
        let zeros = if point > 0 { String::new() } else { format!(r"0\.0{{{}}}", -point) };
        Some(zeros + &self.after(0, point)?)
    }

    /// What may follow the first `count`.
    fn after(mut self, count: i128, point: i128) -> Option<String> {
        let digit =
            |bound: &Bound| bound.limit.digits.as_bytes().get(count as usize).map(|digit| digit - b'0');
        self.lower.take_if(|lower| digit(lower).is_none() && !lower.is_exclusive);
        if let Some(upper) = self.upper.take_if(|upper| digit(upper).is_none()) {
            self.most = (!upper.is_exclusive).then_some(count)?;
        }
        if count >= self.most.min(MOST_FRACTION_DIGITS) && (self.lower.is_some() || count == 0) {
            return None;
        }
        let dot = if count > 0 && count <= point { r"\." } else { "" };
        if count >= self.most || count > 0 && self.lower.or(self.upper).is_none() {
            let (whole, free) = ((point - count).max(0), self.most - count);
            let (any, zeros) = (whole.min(free), (whole - free).max(0));
            return Some(format!("[0-9]{{{any}}}0{{{zeros}}}({dot}{})?", fraction(free - whole)));
        }
        let [least, greatest] = [self.lower, self.upper].map(|bound| bound.map(|it| digit(it).unwrap_or(0)));
        let all = Vec::from_iter(least.unwrap_or((count == 0).into())..=greatest.unwrap_or(9));
        let is_between = |digit: &u8| ![least, greatest].contains(&Some(*digit));
        let ways = all.chunk_by(|one, next| is_between(one) && is_between(next)).filter_map(|alike| {
            let (first, last) = (alike[0], alike[alike.len() - 1]);
            let lower = self.lower.filter(|_| least == Some(first));
            let upper = self.upper.filter(|_| greatest == Some(first));
            Some(format!("[{first}-{last}]{}", Digits { lower, upper, ..self }.after(count + 1, point)?))
        });
        let mut ways =
            Vec::from_iter(ways.map(|way| if count == point { format!("{dot}{way}") } else { way }));
        ways.extend((count >= point.max(1) && self.lower.is_none()).then(String::new));
        (!ways.is_empty()).then(|| either(ways))
    }
}

/// One digit or more, of which only the first `free` need not be zeros.
fn fraction(free: i128) -> String {
    match free {
        ..=0 => format!("0{{1,{MOST_MANTISSA_DIGITS}}}"),
        MOST_MANTISSA_DIGITS.. => format!("[0-9]{{1,{free}}}"),
        _ => format!("([0-9]{{1,{free}}}|[0-9]{{{free}}}0{{1,{}}})", MOST_MANTISSA_DIGITS - free),
    }
}

/// The positive numbers within `bounds` that have up to three digits besides their zeros.
fn short_multiples(bounds: &Bounds) -> Vec<String> {
    let unit = bounds.steps.iter().map(last_place).max().unwrap_or(0);
    let from = bounds.lower.as_ref().map_or(unit, |lower| unit.max(lower.limit.point - 1));
    let to = bounds.upper.as_ref().map_or(*FLOAT_POINTS.end(), |upper| upper.limit.point) - 1;
    let mut by_exponents = BTreeMap::<_, Vec<String>>::new();
    for digits in (1..1000).filter(|digits| digits % 10 != 0).map(|digits: u32| digits.to_string()) {
        let is_allowed =
            |exponent: &i128| bounds.allow(&Decimal { sign: 1, digits: digits.clone(), point: exponent + 1 });
        let least = (from..=from + MOST_MANTISSA_DIGITS).find(is_allowed);
        if let Some(range) = least.zip([to, to - 1].into_iter().find(is_allowed)) {
            by_exponents.entry((range, digits.len() as i128)).or_default().push(digits);
        }
    }
    let mut ways = Vec::new();
    for (((least, greatest), length), all) in by_exponents {
        let with_point_at = |point| either(all.iter().map(|digits| exactly(digits, point)));
        ways.push(with_point_at(1) + &exponents(least, greatest));
        ways.extend((least + 1..length.min(greatest + 2)).map(with_point_at));
        let (fewest, most) = ((least + 1 - length).max(0), greatest + 1 - length);
        ways.extend(
            (fewest <= most).then(|| format!(r"{}0{{{fewest},{most}}}(\.{})?", either(all), fraction(0))),
        );
    }
    ways
}

/// The library lets some exclusive bounds through, so it is given the first and the last multiple. `None` if there are none.
fn for_library(bounds: &Bounds) -> Option<Value> {
    let float = |it: &Decimal, unit: i128| {
        f64::from(it.sign) * format!("0.{}0e{}", it.digits, it.point - unit).parse().unwrap_or(f64::INFINITY)
    };
    // It takes only as many decimals as a step has. So 0.5, by which one decimal must go, stands beside 0.25.
    let with_fewer_decimals = |step: &Decimal| {
        let units = step.digits.parse::<u64>().ok().filter(|_| last_place(step) < -1)?;
        let shared = [2, 5].into_iter().find(|&factor| units.is_multiple_of(factor)).unwrap_or(1);
        Some(Decimal::parse(&format!("{}e{}", units / shared, last_place(step) + 1)))
    };
    let steps = bounds.steps.iter().map(|step| {
        let all = successors(Some(step.clone()), with_fewer_decimals);
        json!({"anyOf": Value::from_iter(all.map(|step| json!({"multipleOf": float(&step, 0)})))})
    });
    let kind = if is_whole(bounds) { "integer" } else { "number" };
    let mut schema = json!({"type": kind, "allOf": Value::from_iter(steps)});
    let step = bounds.steps.iter().max()?;
    let (unit, units) = (last_place(step), step.digits.parse::<i128>().ok()?);
    for (keyword, bound, inwards) in [("minimum", &bounds.lower, 1), ("maximum", &bounds.upper, -1)] {
        // A float cannot tell the multiples near a bound that is further off.
        let count = bound.as_ref().map(|bound| float(&bound.limit, unit)).filter(|count| count.abs() < 1e15);
        let Some(count) = count else { continue };
        let multiple = |index: i128| {
            Decimal::parse(&format!("{}e{unit}", (count as i128 / units + index * inwards) * units))
        };
        schema[keyword] = float(&(-1..10_000).map(multiple).find(|it| bounds.allow(it))?, 0).into();
    }
    Some(schema)
}

fn exponents(least: i128, greatest: i128) -> String {
    let signed = [(r"\+?", least.max(0), greatest), ("-", (-greatest).max(1), -least)];
    let ways = signed.into_iter().filter(|(_, first, last)| first <= last).map(|(sign, first, last)| {
        let widths = (1..=3).filter(|&width| first < 10i128.pow(width));
        sign.to_owned() + &either(widths.map(|width| numerals(first as u32..=last as u32, width, 10)))
    });
    format!("{EXPONENT}{}", either(ways))
}

/// The power of ten that the last digit of `number` counts.
fn last_place(number: &Decimal) -> i128 {
    number.point - number.digits.len() as i128
}

fn is_power_of_ten(step: &Decimal) -> bool {
    step.digits == "1"
}

fn is_whole(bounds: &Bounds) -> bool {
    bounds.steps.iter().any(Decimal::is_integer)
}
