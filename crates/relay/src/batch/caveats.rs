//! What the owner of a batch must know before she trusts its answers. Each says so itself, but nobody reads thousands.

use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::output::{Output, count};

/// How many answers have each.
#[derive(Clone, Copy, Default)]
pub struct Caveats {
    unverified: u32,
    overruled: u32,
}

/// An answer's body in any API, or one of its choices.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Part {
    unverified_blocks: Option<IgnoredAny>,
    overruled_tokens: Option<IgnoredAny>,
    choices: Vec<Part>,
}

impl Caveats {
    pub fn of(body: &str) -> Caveats {
        let body: Part = serde_json::from_str(body).unwrap_or_default();
        let any = |has: fn(&Part) -> bool| u32::from(has(&body) || body.choices.iter().any(has));
        Caveats {
            unverified: any(|part| part.unverified_blocks.is_some()),
            overruled: any(|part| part.overruled_tokens.is_some()),
        }
    }

    pub fn add(&mut self, other: Caveats) {
        self.unverified += other.unverified;
        self.overruled += other.overruled;
    }

    pub fn warn(self, output: Output) {
        let warnings = [
            (self.unverified, "some blocks were not verified", "unverified_blocks"),
            (self.overruled, "a format overruled the model", "overruled_tokens"),
        ];
        for (answers, what, field) in warnings.into_iter().filter(|it| it.0 > 0) {
            output
                .warn(format_args!("{what} in {} of this run; look for `{field}`", count(answers, "answer")));
        }
    }
}
