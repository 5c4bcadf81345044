//! The primitives that `snow` is given: AWS-LC's X25519, and ring's cipher and hash.

use std::sync::Arc;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};

const KEY_BYTES: usize = 32;

/// An X25519 key pair.
pub struct Secret {
    pub private: [u8; KEY_BYTES],
    pub public: [u8; KEY_BYTES],
    key: PrivateKey,
}

impl Secret {
    pub fn new(private: [u8; KEY_BYTES]) -> Secret {
        let key = PrivateKey::from_private_key(&X25519, &private).expect("any 32 bytes are a key");
        let public = key.compute_public_key().expect("every key has one");
        Secret { private, public: public.as_ref().try_into().expect("it is as long"), key }
    }
}

/// It holds the node's static key, so that no handshake has to derive the public half.
pub struct Resolver(pub Arc<Secret>);

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        RingResolver.resolve_rng()
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(Exchange(self.0.clone())))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

/// It starts as the static key. `snow` has the ephemeral one generated before it uses it.
struct Exchange(Arc<Secret>);

impl Dh for Exchange {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn pubkey(&self) -> &[u8] {
        &self.0.public
    }

    fn privkey(&self) -> &[u8] {
        &self.0.private
    }

    fn set(&mut self, private: &[u8]) {
        if private != self.0.private {
            self.0 = Arc::new(Secret::new(private.try_into().expect("only our own keys are set")));
        }
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), snow::Error> {
        let mut private = [0; KEY_BYTES];
        random.try_fill_bytes(&mut private)?;
        self.0 = Arc::new(Secret::new(private));
        Ok(())
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), snow::Error> {
        agree(&self.0.key, UnparsedPublicKey::new(&X25519, &public[..KEY_BYTES]), snow::Error::Dh, |shared| {
            out[..KEY_BYTES].copy_from_slice(shared);
            Ok(())
        })
    }
}
