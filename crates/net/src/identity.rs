//! A node's key pair.

use std::path::Path;
use std::{fs, io};

use libp2p::identity::ed25519::{Keypair, PublicKey, SecretKey};
use relay_disk::Readers;
use relay_protocol::{Keys, NodeId, Signature};

use crate::NetError;

/// The secret key and then the public one, which shows whether either is damaged.
const FILE: &str = "identity.key";
/// The public key, beside a file that holds only the secret.
const CHECK_FILE: &str = "identity.key.check";

/// The key that a node proves itself and signs its adverts with.
#[derive(Clone, Debug)]
pub struct Identity {
    pub(crate) keys: Keypair,
    /// Whether it was read from a folder, and so has been used before.
    pub(crate) is_reused: bool,
}

impl Identity {
    /// A new identity that is kept nowhere.
    pub fn random() -> Identity {
        Identity { keys: Keypair::generate(), is_reused: false }
    }

    /// The identity that has this secret key.
    pub fn from_secret(secret: [u8; 32]) -> Identity {
        Identity {
            keys: SecretKey::try_from_bytes(secret).expect("any 32 bytes are a key").into(),
            is_reused: false,
        }
    }

    /// Whether `dir` keeps an identity already.
    pub fn is_kept_in(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }

    /// Keeps a new identity in `dir`. The old key stays beside it, since it may be a bootstrap node's only backup.
    pub fn renew(dir: &Path) -> Result<Identity, NetError> {
        let path = dir.join(FILE);
        let identity = Identity::random();
        let kept = relay_disk::keep_copy(&path, &path.with_extension("old"));
        let renewed = kept.and_then(|()| identity.replace(&path)).map(|()| identity);
        renewed.map_err(|source| NetError::Identity { path, source })
    }

    /// The identity kept in `dir`, made on first use.
    pub fn load_or_create(dir: &Path) -> Result<Identity, NetError> {
        let path = dir.join(FILE);
        let identity = match fs::read(&path) {
            Ok(bytes) => Identity::read(&path, bytes),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Identity::create(dir, &path),
            Err(error) => Err(error),
        };
        identity.map_err(|source| NetError::Identity { path, source })
    }

    /// Whether it was read from a folder, and so has been used before.
    pub fn is_reused(&self) -> bool {
        self.is_reused
    }

    /// Its public key.
    pub fn id(&self) -> NodeId {
        NodeId(self.keys.public().to_bytes())
    }

    pub(crate) fn has_signed(signer: NodeId, text: &[u8], signature: &Signature) -> bool {
        PublicKey::try_from_bytes(&signer.0).is_ok_and(|key| key.verify(text, signature.0.as_flattened()))
    }

    fn read(path: &Path, mut bytes: Vec<u8>) -> io::Result<Identity> {
        if let Ok(secret) = bytes[..].try_into() {
            // Earlier releases kept only the secret. Any program's 32 bytes look the same, so the file stays as it is.
            let (identity, check) = (Identity::from_secret(secret), path.with_file_name(CHECK_FILE));
            match fs::read(&check) {
                Ok(public) if public == identity.id().0 => {}
                Ok(_) => {
                    let problem = format!(
                        "it or {CHECK_FILE} is damaged; delete that if the key was changed on purpose"
                    );
                    return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
                }
                // In a folder that cannot be written, it goes unchecked.
                Err(_) => drop(relay_disk::create(&check, &identity.id().0, Readers::Usual)),
            }
            return Ok(Identity { is_reused: true, ..identity });
        }
        let damaged = |_| io::Error::new(io::ErrorKind::InvalidData, "the file is damaged");
        Keypair::try_from_bytes(&mut bytes).map(|keys| Identity { keys, is_reused: true }).map_err(damaged)
    }

    fn create(dir: &Path, path: &Path) -> io::Result<Identity> {
        let identity = Identity::random();
        relay_disk::create_folder(dir, Readers::Usual)?;
        relay_disk::create(path, &identity.keys.to_bytes(), Readers::Owner)?;
        Ok(identity)
    }

    fn replace(&self, path: &Path) -> io::Result<()> {
        relay_disk::replace(path, &self.keys.to_bytes(), Readers::Owner)
    }
}

impl Keys for Identity {
    fn sign(&self, text: &[u8]) -> Signature {
        let mut signature = Signature::default();
        signature.0.as_flattened_mut().copy_from_slice(&self.keys.sign(text));
        signature
    }

    fn check(&self, signer: NodeId, text: &[u8], signature: &Signature) -> bool {
        Identity::has_signed(signer, text, signature)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_identity_survives_a_restart_and_a_damaged_one_is_an_error() {
        let dir = tempfile::tempdir().unwrap();
        let load = || Identity::load_or_create(dir.path()).map(|identity| identity.id());
        assert_eq!(load().unwrap(), load().unwrap());

        fs::write(dir.path().join("identity.key"), "torn").unwrap();
        assert!(matches!(load(), Err(NetError::Identity { .. })));
    }

    #[test]
    fn a_file_of_the_secret_alone_is_read_and_from_then_on_any_flipped_bit_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let (path, load) = (dir.path().join(FILE), || Identity::load_or_create(dir.path()));
        fs::write(&path, [7; 32]).unwrap();
        for _ in 0..2 {
            assert_eq!(load().unwrap().id(), Identity::from_secret([7; 32]).id());
        }
        let whole = fs::read(&path).unwrap();
        for bit in 0..8 * whole.len() {
            let mut damaged = whole.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, &damaged).unwrap();
            assert!(load().is_err() && relay_disk::holds(&path, &damaged), "bit {bit}");
        }
    }

    #[test]
    fn any_flipped_bit_of_a_new_file_is_noticed() {
        let dir = tempfile::tempdir().unwrap();
        let (path, load) = (dir.path().join(FILE), || Identity::load_or_create(dir.path()));
        load().unwrap();
        let whole = fs::read(&path).unwrap();
        for bit in 0..8 * whole.len() {
            let mut damaged = whole.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, &damaged).unwrap();
            assert!(load().is_err() && relay_disk::holds(&path, &damaged), "bit {bit}");
        }
    }

    #[test]
    fn every_earlier_identity_is_kept() {
        let dir = tempfile::tempdir().unwrap();
        let read = |name| fs::read(dir.path().join(name)).unwrap();
        Identity::load_or_create(dir.path()).unwrap();
        let earlier = [(); 2].map(|()| (read(FILE), Identity::renew(dir.path()).unwrap()).0);
        assert_eq!(["identity.old", "identity.old2"].map(read), earlier);
    }
}
