//! A node that breaks the wire's rules loses its connection, and harms no session.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use futures::future::poll_fn;
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use libp2p::core::muxing::StreamMuxerExt;
use libp2p::core::transport::{DialOpts, PortUse};
use libp2p::core::upgrade::Version;
use libp2p::core::{Endpoint, Transport};
use libp2p::{identity, noise, tcp, yamux};
use relay_model::{Model, ModelInfo};
use relay_protocol::MAX_FRAME_BYTES;

use crate::harness::{Node, Swarm};

/// Well short of the time after which a node closes a connection for being idle.
const PROMPTLY: Duration = Duration::from_secs(20);

#[test]
fn malformed_and_oversized_frames_and_other_models_harm_no_session() {
    let mut swarm = Swarm::new();
    let peers = swarm.pinned(&["0..4", "4..8"]);
    let mut session = swarm.generate(20, 400);
    session.take_tokens(1);

    let ours = hello("seeded:8");
    assert!(!is_cut_off(&peers[0], &ours, Duration::from_millis(500)), "a true hello is welcome");
    let attacks = [
        frame(&[0xff; 40]),
        [&ours[..], &frame(&[1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff])].concat(),
        [&ours[..], &frame(&[])].concat(),
        [&ours[..], &(MAX_FRAME_BYTES as u32 + 1).to_le_bytes()].concat(),
        [&ours[..], &u32::MAX.to_le_bytes()].concat(),
        hello("hashed:8"),
    ];
    for node in peers.iter().chain([&swarm.bootstrap]) {
        attacks
            .iter()
            .for_each(|bytes| assert!(is_cut_off(node, bytes, PROMPTLY), "{bytes:x?} was put up with"));

        let mut socket = TcpStream::connect(node.socket()).unwrap();
        socket.set_read_timeout(Some(PROMPTLY)).unwrap();
        socket.write_all(b"GET / HTTP/1.1\r\n\r\n".repeat(100).as_slice()).unwrap();
        let end = socket.read_to_end(&mut Vec::new());
        assert!(end.is_ok() || end.unwrap_err().kind() == std::io::ErrorKind::ConnectionReset);
    }
    session.finish();
    swarm.generate(20, 5).finish();
}

const HELLO: u8 = 0;
const BYE: u8 = 2;

pub fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

pub fn hello(model: &str) -> Vec<u8> {
    let model: ModelInfo = Model::open(&model.parse().unwrap()).unwrap().info().clone();
    frame(&postcard::to_stdvec(&(HELLO, Some(model), None::<()>, None::<u16>)).unwrap())
}

/// Shakes hands as any node would, and opens the stream for frames.
pub async fn connect(node: &Node, secret: [u8; 32]) -> impl AsyncRead + AsyncWrite + Unpin {
    let mut transport = tcp::tokio::Transport::default()
        .upgrade(Version::V1)
        .authenticate(noise::Config::new(&identity::Keypair::ed25519_from_bytes(secret).unwrap()).unwrap())
        .multiplex(yamux::Config::default());
    let options = DialOpts { role: Endpoint::Dialer, port_use: PortUse::New };
    let (_, mut muxer) = transport.dial(node.address.parse().unwrap(), options).unwrap().await.unwrap();
    let stream = poll_fn(|cx| muxer.poll_outbound_unpin(cx)).await.unwrap();
    tokio::spawn(poll_fn(move |cx| muxer.poll_unpin(cx)));

    let negotiation = multistream_select::dialer_select_proto(stream, [relay_net::PROTOCOL], Version::V1);
    negotiation.await.unwrap().1
}

/// Writes `bytes`, and says whether `node` says bye or hangs up.
#[tokio::main(flavor = "current_thread")]
async fn is_cut_off(node: &Node, bytes: &[u8], within: Duration) -> bool {
    let mut stream =
        connect(node, identity::ed25519::SecretKey::generate().as_ref().try_into().unwrap()).await;
    stream.write_all(bytes).await.unwrap();
    stream.flush().await.unwrap();
    let end = async {
        let (mut heard, mut byte) = (Vec::new(), [0]);
        while !heard.ends_with(&frame(&[BYE])) && stream.read_exact(&mut byte).await.is_ok() {
            heard.extend(byte);
        }
    };
    tokio::time::timeout(within, end).await.is_ok()
}
