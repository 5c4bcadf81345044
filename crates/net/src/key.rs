//! The secret that all nodes of a private swarm share.

use std::path::Path;
use std::{fs, io};

use libp2p::pnet::PreSharedKey;
use relay_disk::Readers;

use crate::NetError;

/// Begins a line after the three that libp2p reads. Any 64 digits are a key, so only this shows that one is damaged.
const CHECK: &str = "/check/";

/// Without it no connection to a private swarm's nodes gets as far as a handshake. Its file is libp2p's `swarm.key`.
#[derive(Clone, Copy, Debug)]
pub struct SwarmKey(pub(crate) PreSharedKey);

impl SwarmKey {
    /// A new key, saved in a file that only its owner can read. It never replaces one.
    pub fn create(path: &Path) -> Result<SwarmKey, NetError> {
        let key = SwarmKey::from_bytes(rand::random());
        let written = relay_disk::create(path, key.to_file().as_bytes(), Readers::Owner);
        written.map(|()| key).map_err(|source| NetError::NewKey { path: path.into(), source })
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

    /// The secret itself, for passing it on.
    pub fn to_bytes(self) -> [u8; 32] {
        let file = self.0.to_key_file();
        let digits = file.lines().last().expect("a key's file ends with its digits");
        std::array::from_fn(|at| {
            u8::from_str_radix(&digits[2 * at..][..2], 16).expect("they are hexadecimal")
        })
    }

    /// The inverse of [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: [u8; 32]) -> SwarmKey {
        SwarmKey(PreSharedKey::new(bytes))
    }

    /// What both sides of a Noise handshake must agree on. libp2p's own layer only scrambles, and one who has
    /// seen a connection can forge bytes in it.
    pub(crate) fn prologue(self) -> Vec<u8> {
        self.0.to_key_file().into_bytes()
    }

    fn to_file(self) -> String {
        format!("{}{CHECK}{}\n", self.0.to_key_file(), self.0.fingerprint())
    }

    fn parse(text: &str) -> Option<SwarmKey> {
        let lines =
            text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|line| !line.is_empty());
        let text = Vec::from_iter(lines).join("\n");
        // libp2p's parser panics on anything but ASCII.
        let key: PreSharedKey = text.is_ascii().then(|| text.parse().ok())??;
        let check = text.lines().find_map(|line| line.strip_prefix(CHECK));
        check.is_none_or(|check| check.trim() == key.fingerprint().to_string()).then_some(SwarmKey(key))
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
