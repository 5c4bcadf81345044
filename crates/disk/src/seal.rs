//! A checksum within a file of JSON, as its object's first field.

use std::io::{self, ErrorKind};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// What a file held.
pub enum Opened<T> {
    /// With a checksum that is right.
    Sealed(T),
    /// As releases wrote it that had no checksum.
    Unsealed(T),
}

/// The line for `object`. The checksum covers `name` too, so that one file's content does not pass for another's.
pub fn seal(name: &str, object: &impl Serialize) -> String {
    let line = serde_json::to_string(object).expect("it is plain data") + "\n";
    let fields = line.strip_prefix('{').expect("it is an object");
    head(name, fields.as_bytes()) + fields
}

/// An unsealed file is known by its `first_field`, which no small damage makes of a checksum.
pub fn open<T: DeserializeOwned>(name: &str, first_field: &str, line: &[u8]) -> io::Result<Opened<T>> {
    let object = || serde_json::from_slice(line).map_err(|_| damaged());
    match line.split_at_checked(head("", b"").len()) {
        Some((found, fields)) if found == head(name, fields).as_bytes() => object().map(Opened::Sealed),
        _ if line.starts_with(format!("{{\"{first_field}\":").as_bytes()) => object().map(Opened::Unsealed),
        _ => Err(damaged()),
    }
}

/// The error for a file that fails its checksum.
pub fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "its file is damaged")
}

fn head(name: &str, fields: &[u8]) -> String {
    let hash = blake3::Hasher::new().update(name.as_bytes()).update(b"\n").update(fields).finalize();
    format!("{{\"blake3\":\"{}\",", &hash.to_hex()[..32])
}
