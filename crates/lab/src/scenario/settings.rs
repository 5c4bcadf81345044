//! `KEY=VALUE` settings from the command line. Keys are dotted, and a number indexes an array.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_path_to_error::Segment;
use toml::{Table, Value};

use super::ScenarioError;

/// A copy of `base` with `settings` applied. Serves for the protocol's strategy as for scenarios.
pub fn with_settings<T: Serialize + DeserializeOwned>(
    base: &T,
    settings: &[String],
) -> Result<T, ScenarioError> {
    apply(Value::try_from(base).expect("settings are made of TOML's types"), settings)
}

pub(super) fn apply<T: DeserializeOwned>(
    mut document: Value,
    settings: &[String],
) -> Result<T, ScenarioError> {
    for setting in settings {
        let (key, text) =
            setting.split_once('=').ok_or_else(|| ScenarioError::field(setting, "expected KEY=VALUE"))?;
        let (key, text) = (key.trim(), text.trim());
        let slot = key.split('.').try_fold(&mut document, child);
        // The shell has eaten the quotes of a string.
        *slot.map_err(|problem| ScenarioError::field(key, problem))? =
            text.parse().unwrap_or_else(|_| Value::from(text));
    }
    serde_path_to_error::deserialize(document).map_err(|error| {
        let name = |segment: &Segment| match segment {
            Segment::Seq { index } => index.to_string(),
            other => other.to_string(),
        };
        let path = error.path().iter().map(name).collect::<Vec<_>>().join(".");
        ScenarioError::field(if path.is_empty() { "(top level)" } else { &path }, error.inner().message())
    })
}

fn child<'a>(parent: &'a mut Value, name: &str) -> Result<&'a mut Value, String> {
    match parent {
        Value::Table(table) => Ok(table.entry(name).or_insert_with(|| Table::new().into())),
        Value::Array(items) => {
            let count = items.len();
            let item = name.parse().ok().and_then(|index: usize| items.get_mut(index));
            item.ok_or_else(|| format!("`{name}` is not an index below {count}"))
        }
        other => Err(format!("a value of type {} has no field `{name}`", other.type_str())),
    }
}
