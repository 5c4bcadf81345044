//! The `[[events]]` of a scenario.

use serde::{Deserialize, Serialize};

/// Something that happens at a set time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "EventFields", into = "EventFields")]
pub struct Event {
    /// Seconds from time 0.
    pub at_s: f64,
    /// What happens.
    pub action: Action,
}

/// What an event does.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are those of docs/SCENARIOS.md")]
pub enum Action {
    /// Some nodes suffer a fault.
    Strike { who: Who, fault: Fault },
    /// New peers arrive.
    Join { class: String, count: u32, pin: Option<[u16; 2]> },
    /// Extra one-off sessions are asked, evenly.
    Surge { sessions: u32, for_s: f64 },
}

/// What can befall a node.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields are those of docs/SCENARIOS.md")]
pub enum Fault {
    /// SIGKILL; the machine stays up, and resets connections.
    Crash,
    /// Silent for good.
    Vanish,
    /// SIGTERM, and SIGKILL 10 s later.
    Leave,
    /// SIGSTOP, then SIGCONT.
    Freeze { for_s: f64 },
    /// Compute takes `factor` times as long.
    Slow { factor: f64, for_s: f64 },
    /// All that is sent to it comes `by_s` later, as behind a full queue.
    Delay { by_s: f64, for_s: f64 },
    /// Crashes, and starts again at the same address.
    Restart { for_s: f64, wipe: bool },
    /// The victims reach only each other; `one_way`, they still hear the rest.
    Cut { for_s: f64, one_way: bool },
    /// Computes slightly wrong activations.
    Lie { for_s: f64 },
}

/// The victims of a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "WhoFields", into = "WhoFields")]
pub struct Who {
    /// Which nodes match.
    pub group: Group,
    /// How many of the matches are left alone.
    pub spare: u32,
}

/// A way to name nodes.
#[derive(Clone, Debug, PartialEq)]
pub enum Group {
    /// So many peers, at random.
    Random(u32),
    /// The peers in the most chains at that moment.
    Busiest(u32),
    /// Every peer that holds this block.
    HoldersOf(u16),
    /// Every peer of this region.
    Region(String),
    /// Every peer of this class.
    Class(String),
    /// The first so many bootstrap nodes.
    Bootstrap(u32),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Verb {
    #[default]
    Crash,
    Vanish,
    Leave,
    Freeze,
    Slow,
    Delay,
    Restart,
    Cut,
    Lie,
    Join,
    Surge,
}

/// An event as it is written. A tagged enum would be shorter, but its errors lose the field's name.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EventFields {
    at_s: f64,
    #[serde(rename = "do")]
    verb: Verb,
    for_s: Option<f64>,
    factor: Option<f64>,
    by_s: Option<f64>,
    wipe: Option<bool>,
    one_way: Option<bool>,
    class: Option<String>,
    count: Option<u32>,
    pin: Option<[u16; 2]>,
    sessions: Option<u32>,
    who: Option<Who>,
}

impl TryFrom<EventFields> for Event {
    type Error = String;

    fn try_from(mut fields: EventFields) -> Result<Self, String> {
        macro_rules! take {
            ($field:ident) => {
                fields.$field.take().ok_or(concat!("missing field `", stringify!($field), "`"))?
            };
        }
        macro_rules! strike {
            ($fault:expr) => {
                Action::Strike { who: take!(who), fault: $fault }
            };
        }
        let action = match fields.verb {
            Verb::Crash => strike!(Fault::Crash),
            Verb::Vanish => strike!(Fault::Vanish),
            Verb::Leave => strike!(Fault::Leave),
            Verb::Freeze => strike!(Fault::Freeze { for_s: take!(for_s) }),
            Verb::Slow => strike!(Fault::Slow { factor: take!(factor), for_s: take!(for_s) }),
            Verb::Delay => strike!(Fault::Delay { by_s: take!(by_s), for_s: take!(for_s) }),
            Verb::Restart => {
                strike!(Fault::Restart { for_s: take!(for_s), wipe: fields.wipe.take() == Some(true) })
            }
            Verb::Cut => {
                strike!(Fault::Cut { for_s: take!(for_s), one_way: fields.one_way.take() == Some(true) })
            }
            Verb::Lie => strike!(Fault::Lie { for_s: take!(for_s) }),
            Verb::Join => Action::Join { class: take!(class), count: take!(count), pin: fields.pin.take() },
            Verb::Surge => Action::Surge { sessions: take!(sessions), for_s: take!(for_s) },
        };
        let left_over = toml::Table::try_from(&fields).map_err(|error| error.to_string())?;
        match left_over.keys().find(|key| !["at_s", "do"].contains(&key.as_str())) {
            Some(key) => Err(format!("{} takes no field `{key}`", left_over["do"])),
            None => Ok(Self { at_s: fields.at_s, action }),
        }
    }
}

impl From<Event> for EventFields {
    fn from(Event { at_s, action }: Event) -> Self {
        let bare = |verb| Self { at_s, verb, ..Self::default() };
        let lasting = |verb, for_s| Self { for_s: Some(for_s), ..bare(verb) };
        match action {
            Action::Join { class, count, pin } => {
                Self { class: Some(class), count: Some(count), pin, ..bare(Verb::Join) }
            }
            Action::Surge { sessions, for_s } => {
                Self { sessions: Some(sessions), ..lasting(Verb::Surge, for_s) }
            }
            Action::Strike { who, fault } => {
                let fields = match fault {
                    Fault::Crash => bare(Verb::Crash),
                    Fault::Vanish => bare(Verb::Vanish),
                    Fault::Leave => bare(Verb::Leave),
                    Fault::Freeze { for_s } => lasting(Verb::Freeze, for_s),
                    Fault::Slow { factor, for_s } => {
                        Self { factor: Some(factor), ..lasting(Verb::Slow, for_s) }
                    }
                    Fault::Delay { by_s, for_s } => Self { by_s: Some(by_s), ..lasting(Verb::Delay, for_s) },
                    Fault::Restart { for_s, wipe } => {
                        Self { wipe: Some(wipe), ..lasting(Verb::Restart, for_s) }
                    }
                    Fault::Cut { for_s, one_way } => {
                        Self { one_way: Some(one_way), ..lasting(Verb::Cut, for_s) }
                    }
                    Fault::Lie { for_s } => lasting(Verb::Lie, for_s),
                };
                Self { who: Some(who), ..fields }
            }
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct WhoFields {
    random: Option<u32>,
    busiest: Option<u32>,
    holders_of: Option<u16>,
    region: Option<String>,
    class: Option<String>,
    bootstrap: Option<u32>,
    spare: Option<u32>,
}

impl TryFrom<WhoFields> for Who {
    type Error = &'static str;

    fn try_from(fields: WhoFields) -> Result<Self, Self::Error> {
        let groups = [
            fields.random.map(Group::Random),
            fields.busiest.map(Group::Busiest),
            fields.holders_of.map(Group::HoldersOf),
            fields.region.map(Group::Region),
            fields.class.map(Group::Class),
            fields.bootstrap.map(Group::Bootstrap),
        ];
        let mut groups = groups.into_iter().flatten();
        match (groups.next(), groups.next()) {
            (Some(group), None) => Ok(Self { group, spare: fields.spare.unwrap_or(0) }),
            _ => {
                Err("needs exactly one of `random`, `busiest`, `holders_of`, `region`, `class`, `bootstrap`")
            }
        }
    }
}

impl From<Who> for WhoFields {
    fn from(who: Who) -> Self {
        let mut fields = Self { spare: (who.spare > 0).then_some(who.spare), ..Self::default() };
        match who.group {
            Group::Random(count) => fields.random = Some(count),
            Group::Busiest(count) => fields.busiest = Some(count),
            Group::HoldersOf(block) => fields.holders_of = Some(block),
            Group::Region(name) => fields.region = Some(name),
            Group::Class(name) => fields.class = Some(name),
            Group::Bootstrap(count) => fields.bootstrap = Some(count),
        }
        fields
    }
}
