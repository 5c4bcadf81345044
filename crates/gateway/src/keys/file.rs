//! The file of API keys: a TOML table for each user. No error quotes it, since it is full of secrets.

use std::io;
use std::path::{Path, PathBuf};

use toml::{Table, Value};

/// One user's table.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub name: String,
    pub key: String,
    pub max_sessions: usize,
}

/// A file of API keys, as it was when it was read. A gateway follows its changes.
#[derive(Clone)]
pub struct KeysFile {
    pub(super) path: PathBuf,
    pub(super) entries: Vec<Entry>,
}

impl KeysFile {
    /// Reads and checks it.
    pub fn read(path: &Path) -> io::Result<KeysFile> {
        let entries = parse(&std::fs::read_to_string(path)?).map_err(io::Error::other)?;
        Ok(KeysFile { path: path.into(), entries })
    }
}

fn parse(text: &str) -> Result<Vec<Entry>, String> {
    let users = text.parse::<Table>().map_err(|error| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        format!("line {}: {}", 1 + before.filter(|&byte| byte == b'\n').count(), error.message())
    })?;
    let mut entries = users.into_iter().map(entry).collect::<Result<Vec<_>, _>>()?;
    entries.sort_by(|a, b| a.key.cmp(&b.key));
    match entries.windows(2).find(|pair| pair[0].key == pair[1].key) {
        Some(pair) => Err(format!("[{}] and [{}] have the same key", pair[0].name, pair[1].name)),
        None => Ok(entries),
    }
}

fn entry((name, fields): (String, Value)) -> Result<Entry, String> {
    let Value::Table(mut fields) = fields else {
        return Err(r#"give each user a line such as [alice], and below that key = "…""#.into());
    };
    // The metrics' labels are not escaped.
    if name.is_empty() || name.contains(['"', '\\', '#']) || name.contains(char::is_control) {
        return Err(format!("{name:?} is no name: it must be printable, without \", \\ or #"));
    }
    let (key, max_sessions) = (fields.remove("key"), fields.remove("max_sessions"));
    if let Some(unknown) = fields.keys().next() {
        return Err(format!(
            "[{name}] has `{unknown}`, but takes only `key` and `max_sessions`; a name with a dot needs quotes"
        ));
    }
    let key = (key.as_ref().and_then(Value::as_str))
        .filter(|key| !key.is_empty() && key.bytes().all(|byte| byte.is_ascii_graphic()))
        .ok_or_else(|| format!("[{name}] needs a `key`: ASCII without spaces, in quotes"))?;
    let max_sessions = max_sessions
        .map_or(Some(usize::MAX), |limit| limit.as_integer()?.try_into().ok().filter(|&limit| limit > 0))
        .ok_or_else(|| format!("`max_sessions` of [{name}] must be a whole number from 1, without quotes"))?;
    Ok(Entry { key: key.into(), name, max_sessions })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_from_notepad_is_read() {
        let text =
            "\u{feff}# Ours\r\n['Zoë B.']\r\nkey = 'a'\r\n\r\n[bob]\r\nkey = \"b\"\r\nmax_sessions = 2";
        let entry =
            |name: &str, key: &str, max_sessions| Entry { name: name.into(), key: key.into(), max_sessions };
        assert_eq!(parse(text), Ok(vec![entry("Zoë B.", "a", usize::MAX), entry("bob", "b", 2)]));
    }

    #[test]
    fn a_mistake_is_named_and_no_key_is() {
        for (text, expected) in [
            ("[a]\nkey = SECRET", "line 2"),
            ("[a]\nkey = 'SECRET'\n[a]", "line 3"),
            ("a = 'SECRET'", "such as [alice]"),
            ("[a]\nkey = 'SECRET '", "without spaces"),
            ("[a]", "needs a `key`"),
            ("[a]\nkey = 'SECRET'\nlimit = 1", "has `limit`"),
            ("[a]\nkey = 'SECRET'\nmax_sessions = 0", "from 1"),
            ("['a\"']\nkey = 'SECRET'", "is no name"),
            ("a.key = 'SECRET'\nb.key = 'SECRET'", "[a] and [b]"),
        ] {
            let error = parse(text).unwrap_err();
            assert!(error.contains(expected) && !error.contains("SECRET"), "{error}");
        }
    }
}
