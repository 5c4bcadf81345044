//! The secret that all nodes of a private swarm share.

use std::path::Path;
use std::{fs, io};

use libp2p::pnet::PreSharedKey;
use relay_disk::Readers;

use crate::{Members, NetError, Pass};

/// Begins a line after the three that libp2p reads. Any 64 digits are a key, so only this shows that one is damaged.
const CHECK: &str = "/check/";

/// The first line of a key's file, and what takes its place in a founder's, whose digits are the secret that it signs with.
const HEADINGS: (&str, &str) = ("/key/swarm/psk/1.0.0/", "/key/relay-chain/founder/1/");

/// Without it no connection to a private swarm's nodes gets as far as a handshake. Its file is libp2p's `swarm.key`.
///
/// In a swarm with [`Members`], a node needs a member's pass as well, which its key then holds.
#[derive(Clone, Copy, Debug)]
pub struct SwarmKey(pub(crate) PreSharedKey, Option<&'static Members>);

impl SwarmKey {
    /// A new key, saved in a file that only its owner can read. It never replaces one.
    pub fn create(path: &Path) -> Result<SwarmKey, NetError> {
        SwarmKey::from_bytes(rand::random()).save(path)
    }

    /// A new key for the founder of a swarm with members.
    pub fn for_founder() -> SwarmKey {
        SwarmKey::of(Members::founded_with(rand::random()))
    }

    /// The key of the member whose pass that is.
    pub fn for_member(pass: Pass) -> SwarmKey {
        SwarmKey::of(Members::of(pass))
    }

    /// Writes a new file that only its owner can read. A member's pass is not kept.
    pub fn save(self, path: &Path) -> Result<SwarmKey, NetError> {
        let written = relay_disk::create(path, self.to_file().as_bytes(), Readers::Owner);
        written.map(|()| self).map_err(|source| NetError::NewKey { path: path.into(), source })
    }

    /// `None` if the key alone lets a node in.
    pub fn members(self) -> Option<&'static Members> {
        self.1
    }

    pub(crate) fn of(members: &'static Members) -> SwarmKey {
        SwarmKey(PreSharedKey::new(members.shared_key()), Some(members))
    }

    /// The key in a file.
    pub fn load(path: &Path) -> Result<SwarmKey, NetError> {
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "it is damaged, or is no key");
        let key = fs::read_to_string(path).and_then(|text| SwarmKey::parse(&text).ok_or_else(damaged));
        key.map_err(|source| NetError::BadKey { path: path.into(), source })
    }

    /// Adds its check to the file that this key is from, if an earlier release wrote that. A file that cannot be
    /// replaced, or is a link, goes on as it is.
    pub fn add_check(self, path: &Path) {
        if !path.is_symlink() && relay_disk::holds(path, self.0.to_key_file().as_bytes()) {
            let _ = relay_disk::replace(path, self.to_file().as_bytes(), Readers::Owner);
        }
    }

    /// The secret that all nodes share, for passing it on.
    pub fn to_bytes(self) -> [u8; 32] {
        let file = self.0.to_key_file();
        let digits = file.lines().last().expect("a key's file ends with its digits");
        std::array::from_fn(|at| {
            u8::from_str_radix(&digits[2 * at..][..2], 16).expect("they are hexadecimal")
        })
    }

    /// The inverse of [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: [u8; 32]) -> SwarmKey {
        SwarmKey(PreSharedKey::new(bytes), None)
    }

    /// What both sides of a Noise handshake must agree on. libp2p's own layer only scrambles, and one who has
    /// seen a connection can forge bytes in it.
    pub(crate) fn prologue(self) -> Vec<u8> {
        self.0.to_key_file().into_bytes()
    }

    /// What [`save`](Self::save) writes.
    pub fn to_file(self) -> String {
        let text = match self.1.and_then(Members::founder_secret) {
            Some(secret) => PreSharedKey::new(secret).to_key_file().replacen(HEADINGS.0, HEADINGS.1, 1),
            None => self.0.to_key_file(),
        };
        format!("{text}{CHECK}{}\n", self.0.fingerprint())
    }

    /// The inverse of [`to_file`](Self::to_file).
    pub fn parse(text: &str) -> Option<SwarmKey> {
        let lines =
            text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|line| !line.is_empty());
        let text = Vec::from_iter(lines).join("\n");
        // libp2p's parser panics on anything but ASCII.
        let key =
            SwarmKey(text.is_ascii().then(|| text.replacen(HEADINGS.1, HEADINGS.0, 1).parse().ok())??, None);
        let key = if text.starts_with(HEADINGS.1) {
            SwarmKey::of(Members::founded_with(key.to_bytes()))
        } else {
            key
        };
        let check = text.lines().find_map(|line| line.strip_prefix(CHECK));
        check.is_none_or(|check| check.trim() == key.0.fingerprint().to_string()).then_some(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_read_back_and_never_replaced_and_rubbish_is_no_key() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("swarm.key");
        let key = SwarmKey::create(&path).unwrap();
        assert!(matches!(SwarmKey::create(&path), Err(NetError::NewKey { .. })));
        assert_eq!(SwarmKey::load(&path).unwrap().0, key.0);

        for rubbish in ["", "secret", &format!("/key/swarm/psk/1.0.0/\n/base16/\n0{}0\n", "é".repeat(31))] {
            fs::write(&path, rubbish).unwrap();
            assert!(matches!(SwarmKey::load(&path), Err(NetError::BadKey { .. })));
        }
    }
}
