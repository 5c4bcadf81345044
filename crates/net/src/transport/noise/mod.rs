//! libp2p's Noise handshake, on `snow`.
//!
//! It speaks what `libp2p-noise` does. That crate derives its static key anew for each handshake, with slow
//! arithmetic, and keeps large buffers for each connection; a session dials a dozen peers.
//!
//! If both sides say in the handshake that their CPUs have AES, the records after it are in AES-GCM, with the same keys.

mod cipher;
mod curve;
mod records;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use futures::AsyncWriteExt;
use libp2p::PeerId;
use libp2p::identity::{Keypair, PublicKey};
use prost::Message;
use snow::HandshakeState;

use self::cipher::{Cipher, has_aes};
use self::curve::{Resolver, Secret};
use self::records::{Reader, Secured, begin_record};
use super::Socket;

const PATTERN: &str = "Noise_XX_25519_ChaChaPoly_SHA256";
const SIGNED_PREFIX: &[u8] = b"noise-libp2p-static-key:";

/// Ours are under 600 bytes. No budget counts a connection until its handshake is over.
const MOST_HANDSHAKE_BYTES: usize = 2048;

/// Ties a node's static Noise key to its identity.
#[derive(Message)]
struct Proof {
    #[prost(bytes = "vec", tag = "1")]
    identity: Vec<u8>,
    #[prost(bytes = "vec", tag = "2")]
    signature: Vec<u8>,
    /// libp2p has no field of this number, and so skips it.
    #[prost(bool, tag = "100")]
    has_aes: bool,
    /// In a swarm with members, it says whose the node is.
    #[prost(bytes = "vec", tag = "101")]
    card: Vec<u8>,
}

#[derive(Clone)]
pub struct Noise {
    secret: Arc<Secret>,
    proof: Arc<[u8]>,
    prologue: Arc<[u8]>,
    has_aes: bool,
}

impl Noise {
    pub fn new(keys: &Keypair) -> Noise {
        Noise::offering(keys, has_aes())
    }

    fn offering(keys: &Keypair, has_aes: bool) -> Noise {
        let secret = Secret::new(rand::random());
        let signature = keys.sign(&[SIGNED_PREFIX, &secret.public].concat()).expect("Ed25519 cannot fail");
        let proof = Proof { identity: keys.public().encode_protobuf(), signature, has_aes, card: Vec::new() };
        Noise {
            secret: Arc::new(secret),
            proof: proof.encode_to_vec().into(),
            prologue: Arc::default(),
            has_aes,
        }
    }

    /// A handshake then fails unless the other side has the same bytes.
    pub fn with_prologue(self, prologue: Vec<u8>) -> Noise {
        Noise { prologue: prologue.into(), ..self }
    }

    #[cfg(any(test, feature = "fuzz"))]
    pub async fn shake_hands<S: Socket>(self, socket: S, dialed: bool) -> io::Result<(PeerId, Secured<S>)> {
        self.swap_cards(socket, dialed, Vec::new()).await.map(|(peer, _, secured)| (peer, secured))
    }

    /// Shakes hands, and gives the other side's card for `card`.
    pub async fn swap_cards<S: Socket>(
        self,
        mut socket: S,
        dialed: bool,
        card: Vec<u8>,
    ) -> io::Result<(PeerId, Vec<u8>, Secured<S>)> {
        // Messages of protobuf that follow each other are one.
        let own = [&self.proof[..], &Proof { card, ..Proof::default() }.encode_to_vec()].concat();
        let mut state = self.begin(dialed).map_err(io::Error::other)?;
        let (mut reader, mut proof) = (Reader::default(), Vec::new());
        // The first message is not encrypted, and so carries no proof.
        for payload in [&[][..], &own, &own] {
            if state.is_my_turn() {
                socket.write_all(&write(&mut state, payload)?).await?;
                socket.flush().await?;
            } else {
                let heard = poll_fn(|cx| {
                    reader
                        .poll_record(cx, &mut socket, MOST_HANDSHAKE_BYTES, |sealed| read(&mut state, sealed))
                });
                proof = heard.await?.ok_or(io::ErrorKind::UnexpectedEof)?;
            }
        }
        let remote = state.get_remote_static().and_then(|key| proven(&proof, key));
        let remote = remote.ok_or_else(|| io::Error::other("the other side did not prove who it is"))?;
        let Proof { has_aes, card, .. } = Proof::decode(&proof[..])?;
        let is_aes = self.has_aes && has_aes;
        let (dialer, listener) = state.dangerously_get_raw_split();
        let keys = if dialed { [dialer, listener] } else { [listener, dialer] };
        Ok((remote, card, Secured::new(socket, keys.map(|key| Cipher::new(&key, is_aes)), reader)))
    }

    fn begin(&self, dialed: bool) -> Result<Box<HandshakeState>, snow::Error> {
        let builder = snow::Builder::with_resolver(PATTERN.parse()?, Box::new(Resolver(self.secret.clone())))
            .prologue(&self.prologue)?
            .local_private_key(&self.secret.private)?;
        if dialed { builder.build_initiator() } else { builder.build_responder() }.map(Box::new)
    }
}

/// The record of a handshake's next message.
fn write(state: &mut HandshakeState, payload: &[u8]) -> io::Result<Vec<u8>> {
    let mut sealed = [0; MOST_HANDSHAKE_BYTES];
    let length = state.write_message(payload, &mut sealed).map_err(io::Error::other)?;
    Ok([&begin_record(length), &sealed[..length]].concat())
}

/// The payload of the other side's next.
fn read(state: &mut HandshakeState, sealed: &[u8]) -> io::Result<Vec<u8>> {
    let mut payload = vec![0; sealed.len()];
    let length = state.read_message(sealed, &mut payload).map_err(io::Error::other)?;
    payload.truncate(length);
    Ok(payload)
}

/// Who has signed for `static_key`.
pub fn proven(proof: &[u8], static_key: &[u8]) -> Option<PeerId> {
    let proof = Proof::decode(proof).ok()?;
    let identity = PublicKey::try_decode_protobuf(&proof.identity).ok()?;
    identity.verify(&[SIGNED_PREFIX, static_key].concat(), &proof.signature).then(|| identity.to_peer_id())
}
