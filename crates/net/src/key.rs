//! The secret that all nodes of a private swarm share.

use std::path::Path;
use std::{fs, io};

use libp2p::pnet::PreSharedKey;
use relay_disk::Readers;

use crate::NetError;

/// Without it no connection to a private swarm's nodes gets as far as a handshake. Its file is libp2p's `swarm.key`.
#[derive(Clone, Copy, Debug)]
pub struct SwarmKey(pub(crate) PreSharedKey);

impl SwarmKey {
    /// A new key, saved in a file that only its owner can read. It never replaces one.
    pub fn create(path: &Path) -> Result<SwarmKey, NetError> {
        let key = PreSharedKey::new(rand::random());
        let written = relay_disk::create(path, key.to_key_file().as_bytes(), Readers::Owner);
        written.map(|()| SwarmKey(key)).map_err(|source| NetError::NewKey { path: path.into(), source })
    }

    /// The key in a file.
    pub fn load(path: &Path) -> Result<SwarmKey, NetError> {
        // libp2p's parser panics on anything but ASCII.
        let parse = |text: String| text.is_ascii().then(|| text.parse().ok()).flatten();
        let key =
            fs::read_to_string(path).and_then(|text| parse(text).ok_or(io::ErrorKind::InvalidData.into()));
        key.map(SwarmKey).map_err(|source| NetError::BadKey { path: path.into(), source })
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
