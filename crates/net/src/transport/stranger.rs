//! A node that speaks no protocol by itself. The test opens and takes its streams, and says what it likes on them.

use std::future::poll_fn;
use std::net::SocketAddr;

use futures::AsyncWriteExt;
use libp2p::core::muxing::StreamMuxerExt;
use libp2p::tcp::tokio::TcpStream;
use libp2p::{PeerId, StreamProtocol};
use relay_protocol::Contact;
use tokio::net::TcpListener;

use super::*;
use crate::wire::{Frame, Hello, Inbox, Outbox, PROTOCOL};
use crate::{JoinAddress, Substream};

pub type Stream = Negotiated<Substream>;

/// One of its connections.
pub struct Stranger {
    pub other: PeerId,
    muxer: Muxer,
}

impl Stranger {
    pub async fn dial(identity: &Identity, to: &Contact) -> Stranger {
        let socket = tokio::net::TcpStream::connect(&*to.address.0).await.unwrap();
        socket.set_nodelay(true).unwrap();
        Stranger::over(TcpStream(socket), identity, true).await.unwrap()
    }

    pub async fn over(socket: impl Socket, identity: &Identity, dialed: bool) -> io::Result<Stranger> {
        let noise = noise::Noise::new(&identity.keys.clone().into());
        let (other, socket) = noise.shake_hands(negotiate(socket, "/noise", dialed).await?, dialed).await?;
        let socket = negotiate(socket, "/yamux/1.0.0", dialed).await?;
        Ok(Stranger { other, muxer: Muxer::start(socket, Session::new(dialed), None) })
    }

    /// Gives each stream of these `protocols` that anybody opens to `serve`, in a task of its own.
    pub async fn listen<F: Future<Output = io::Result<()>> + Send + 'static>(
        identity: Identity,
        protocols: Vec<StreamProtocol>,
        serve: impl Fn(StreamProtocol, Stream, PeerId) -> F + Clone + Send + 'static,
    ) -> Contact {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let contact = JoinAddress::new(identity.id(), listener.local_addr().unwrap()).0;
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (identity, protocols, serve) = (identity.clone(), protocols.clone(), serve.clone());
                tokio::spawn(async move {
                    let Ok(mut stranger) = Stranger::over(TcpStream(socket), &identity, false).await else {
                        return;
                    };
                    while let Ok((protocol, stream)) = stranger.accept(&protocols).await {
                        tokio::spawn(serve(protocol, stream, stranger.other));
                    }
                });
            }
        });
        contact
    }

    pub async fn open(&mut self, protocol: StreamProtocol) -> Stream {
        let stream = poll_fn(|cx| self.muxer.poll_outbound_unpin(cx)).await.unwrap();
        dialer_select_proto(stream, [protocol], Version::V1Lazy).await.unwrap().1
    }

    /// The answers to its negotiation fill the stream's window of 256 KiB, and are not read.
    pub async fn open_with_no_room(&mut self, protocol: StreamProtocol) -> Substream {
        let line = |text: &str| [&[text.len() as u8 + 1], text.as_bytes(), b"\n"].concat();
        let (first, last) = (line("/multistream/1.0.0"), line(protocol.as_ref()));
        let refusals = ((256 << 10) - first.len() - last.len()) / line("na").len();
        let mut stream = poll_fn(|cx| self.muxer.poll_outbound_unpin(cx)).await.unwrap();
        stream.write_all(&[first, line("/x").repeat(refusals), last].concat()).await.unwrap();
        stream
    }

    /// The next stream that the other side opens for one of `protocols`.
    pub async fn accept(&mut self, protocols: &[StreamProtocol]) -> io::Result<(StreamProtocol, Stream)> {
        loop {
            let stream = poll_fn(|cx| {
                let _ = self.muxer.poll_unpin(cx)?;
                self.muxer.poll_inbound_unpin(cx)
            });
            if let Ok(agreed) = listener_select_proto(stream.await?, protocols.to_vec()).await {
                return Ok(agreed);
            }
        }
    }

    /// Opens the stream for messages, and exchanges hellos.
    pub async fn greet(&mut self, hello: &Hello) -> Stream {
        let mut stream = self.open(PROTOCOL).await;
        say(&mut stream, Frame::Hello(Box::new(hello.clone()))).await.unwrap();
        poll_fn(|cx| Inbox::default().poll_frame(cx, &mut stream, &mut [0; 4096])).await.unwrap();
        stream
    }
}

pub async fn say(stream: &mut Stream, frame: Frame) -> io::Result<()> {
    let mut outbox = Outbox::default();
    outbox.push(&frame, None)?;
    poll_fn(|cx| outbox.poll_write(cx, stream, None)).await
}

/// Says hello and returns heartbeats, which is all that it takes to be asked for a reservation.
pub async fn pose_as_peer(mut stream: Stream, hello: Hello) -> io::Result<()> {
    let mut inbox = Inbox::default();
    say(&mut stream, Frame::Hello(Box::new(hello))).await?;
    loop {
        if let Frame::Heartbeat(_) = poll_fn(|cx| inbox.poll_frame(cx, &mut stream, &mut [0; 256])).await? {
            say(&mut stream, Frame::Heartbeat(SocketAddr::from(([127, 0, 0, 1], 9)))).await?;
        }
    }
}

/// One row of so many `values`, which are bell-shaped and have 16 bits, as a checkpoint's are.
pub fn rows_of(start: u32, values: usize) -> relay_protocol::Message {
    use rand::{RngExt, SeedableRng};
    use relay_protocol::{Message, ReplicaId, Rows, RunningHash, SessionId};

    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    let mut value = || relay_model::ShortFloat::nearest((0..4).map(|_| rng.random_range(-1.0..1.0)).sum());
    let (values, hash) = (Vec::from_iter((0..values).map(|_| f32::from(value()))).into(), RunningHash::ZERO);
    let rows = Rows { start, prefixes: [hash].into(), values, hash, drafts: 0 };
    let to = ReplicaId { session: SessionId(1), epoch: 1, nonce: 1 };
    Message::Inputs { to, serial: 0, rows, spent: Default::default() }
}
