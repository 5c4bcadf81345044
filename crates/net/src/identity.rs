//! A node's key pair.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use libp2p::identity::ed25519::{Keypair, PublicKey, SecretKey};
use relay_protocol::{Keys, NodeId, Signature};

use crate::NetError;
use crate::secret_file::secret_file;

const FILE: &str = "identity.key";

/// The key that a node proves itself and signs its adverts with.
#[derive(Clone, Debug)]
pub struct Identity(pub(crate) Keypair);

impl Identity {
    /// A new identity that is kept nowhere.
    pub fn random() -> Identity {
        Identity(Keypair::generate())
    }

    /// The identity that has this secret key.
    pub fn from_secret(secret: [u8; 32]) -> Identity {
        Identity(SecretKey::try_from_bytes(secret).expect("any 32 bytes are a key").into())
    }

    /// Whether `dir` keeps an identity already.
    pub fn is_kept_in(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }

    /// Keeps a new identity in `dir`. The old key stays beside it, since it may be a bootstrap node's only backup.
    pub fn renew(dir: &Path) -> Result<Identity, NetError> {
        let path = dir.join(FILE);
        let renewed =
            fs::rename(&path, path.with_extension("old")).and_then(|()| Identity::create(dir, &path));
        renewed.map_err(|source| NetError::Identity { path, source })
    }

    /// The identity kept in `dir`, made on first use.
    pub fn load_or_create(dir: &Path) -> Result<Identity, NetError> {
        let path = dir.join(FILE);
        let identity = match fs::read(&path) {
            Ok(secret) => {
                SecretKey::try_from_bytes(secret).map(|key| Identity(key.into())).map_err(io::Error::other)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => Identity::create(dir, &path),
            Err(error) => Err(error),
        };
        identity.map_err(|source| NetError::Identity { path, source })
    }

    /// Its public key.
    pub fn id(&self) -> NodeId {
        NodeId(self.0.public().to_bytes())
    }

    /// Writes beside `path` and renames, so that a crash never leaves half a key.
    fn create(dir: &Path, path: &Path) -> io::Result<Identity> {
        let identity = Identity::random();
        let draft = path.with_extension("draft");
        fs::create_dir_all(dir)?;
        let mut file = secret_file().create(true).truncate(true).open(&draft)?;
        file.write_all(identity.0.secret().as_ref())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        Ok(identity)
    }
}

impl Keys for Identity {
    fn sign(&self, text: &[u8]) -> Signature {
        let mut signature = Signature::default();
        signature.0.as_flattened_mut().copy_from_slice(&self.0.sign(text));
        signature
    }

    fn check(&self, signer: NodeId, text: &[u8], signature: &Signature) -> bool {
        PublicKey::try_from_bytes(&signer.0).is_ok_and(|key| key.verify(text, signature.0.as_flattened()))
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
}
