//! How two nodes show each other whose they are, and come to know of the same removals.
//!
//! Each puts a [`Card`] into its message of the Noise handshake, which costs no round trip. Only if the cards' digests differ do
//! they then send their removals, the dialer first: each after its length as one byte, and at last a zero.

use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::channel::oneshot;
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, FutureExt};
use libp2p::PeerId;
use relay_protocol::{NodeId, Signature};
use serde::{Deserialize, Serialize};

use super::Members;
use super::papers::{Certificate, Statement};
use crate::address::node_id;
use crate::transport::Socket;

/// A member's word that a node is theirs. It is of no use without the node's key, which Noise proves.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Card {
    pub certificate: Certificate,
    pub key: NodeId,
    pub runs_node: Signature,
    pub digest: [u8; 32],
    pub is_current: bool,
}

/// Checks the connections of one node.
#[derive(Clone)]
pub struct Doorkeeper {
    members: &'static Members,
    runs_node: Signature,
}

/// One handshake.
pub struct Visit {
    members: &'static Members,
    pub(super) card: Card,
    absences: u32,
}

/// A socket that fails once the member at its other end is removed.
pub struct Revocable<S> {
    socket: S,
    cut: Option<oneshot::Receiver<Infallible>>,
    /// To be told of each read, if the other end is another member's.
    listener: Option<&'static Members>,
}

impl Doorkeeper {
    pub fn new(members: &'static Members, own: NodeId) -> Doorkeeper {
        Doorkeeper { members, runs_node: Statement::RunsNode(own).sign(&members.keys) }
    }

    pub fn begin(&self) -> Visit {
        let (members, mut state) = (self.members, self.members.lock());
        let card = Card {
            certificate: members.pass.certificate.clone(),
            key: members.keys.id(),
            runs_node: self.runs_node,
            digest: state.digest(),
            is_current: state.freshness.is_current(),
        };
        Visit { members, card, absences: state.freshness.absences }
    }
}

impl Visit {
    pub fn card(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.card).expect("it is plain data")
    }

    /// Lets in `peer`, which has shown `card`, if it is a member's.
    pub async fn admit<S: Socket>(
        self,
        peer: &PeerId,
        card: &[u8],
        mut socket: S,
        dialed: bool,
    ) -> io::Result<Revocable<S>> {
        let refusal = |why| io::Error::new(io::ErrorKind::ConnectionRefused, why);
        let node = node_id(peer).ok_or_else(|| refusal("its key is of another kind"))?;
        let is_true = |card: &Card| {
            card.certificate.is_of(card.key, self.members.pass.founder)
                && Statement::RunsNode(node).is_signed(card.key, &card.runs_node)
        };
        let card = postcard::from_bytes(card).ok().filter(is_true);
        let Card { certificate, digest, is_current, .. } =
            card.ok_or_else(|| refusal("it is no member's"))?;
        if digest != self.card.digest {
            for is_own_turn in [dialed, !dialed] {
                match is_own_turn {
                    true => self.tell(&certificate, &mut socket).await?,
                    false => self.listen(&mut socket).await?,
                }
            }
        }

        let own = &self.card.certificate;
        let listener =
            (certificate.name != own.name).then_some(self.members).inspect(|members| members.on_heard());
        let mut state = self.members.lock();
        if state.removal_of(&certificate.name, certificate.follows_ms).is_some() {
            return Err(refusal("its member has been removed"));
        }
        if state.freshness.absences == self.absences
            && state.freshness.on_compared(&certificate, is_current, own)
        {
            state.wake();
        }
        if state.connections.len() == state.connections.capacity() {
            state.connections.retain(|(.., cutter)| !cutter.is_canceled());
        }
        let (cutter, cut) = oneshot::channel();
        state.connections.push((node, certificate, cutter));
        Ok(Revocable { socket, cut: Some(cut), listener })
    }

    /// One who is removed hears only that.
    async fn tell(&self, to: &Certificate, socket: &mut impl Socket) -> io::Result<()> {
        let theirs = self.members.lock().removal_of(&to.name, to.follows_ms).cloned();
        let mut bytes = Vec::new();
        for removal in theirs.map_or_else(|| self.members.removals(), |theirs| vec![theirs]) {
            let removal = postcard::to_stdvec(&removal).expect("it is plain data");
            bytes.push(removal.len().try_into().expect("a name is short"));
            bytes.extend(removal);
        }
        bytes.push(0);
        socket.write_all(&bytes).await?;
        socket.flush().await
    }

    async fn listen(&self, socket: &mut impl Socket) -> io::Result<()> {
        let (mut length, mut bytes) = ([0], [0; u8::MAX as usize]);
        loop {
            socket.read_exact(&mut length).await?;
            let removal = &mut bytes[..length[0].into()];
            if removal.is_empty() {
                return Ok(());
            }
            socket.read_exact(removal).await?;
            self.members.learn(postcard::from_bytes(removal).map_err(io::Error::other)?)?;
        }
    }
}

impl<S> Revocable<S> {
    /// In a swarm without members.
    pub fn never(socket: S) -> Revocable<S> {
        Revocable { socket, cut: None, listener: None }
    }
}

/// A connection's task reads before it writes, so nothing more is sent either.
impl<S: Socket> AsyncRead for Revocable<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut [u8]) -> Poll<io::Result<usize>> {
        if self.cut.as_mut().is_some_and(|cut| cut.poll_unpin(cx).is_ready()) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        let read = ready!(Pin::new(&mut self.socket).poll_read(cx, out))?;
        self.listener.filter(|_| read > 0).inspect(|members| members.on_heard());
        Poll::Ready(Ok(read))
    }
}

impl<S: Socket> AsyncWrite for Revocable<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_close(cx)
    }
}
