use std::io;
use std::pin::pin;
use std::sync::LazyLock;

use arbitrary::{Arbitrary, Unstructured};
use futures::{AsyncReadExt, AsyncWriteExt, FutureExt};
use libp2p::identity::Keypair;

use crate::transport::noise::{Noise, proven};
use crate::transport::puppet::Puppet;

/// The victim and the stranger.
static NODES: LazyLock<[(Keypair, Noise); 2]> = LazyLock::new(|| {
    [1, 2].map(|byte| {
        let keys = Keypair::ed25519_from_bytes([byte; 32]).unwrap();
        (keys.clone(), Noise::new(&keys))
    })
});

#[derive(Arbitrary)]
enum Attack<'a> {
    /// Any bytes, in place of a handshake.
    Babble { victim_dials: bool, bytes: &'a [u8] },
    /// Any bytes, in place of the proof that a handshake carries.
    Boast(&'a [u8]),
    /// A true handshake and then records, with somebody in between.
    Meddle { victim_dials: bool, piece: u8, edits: Vec<Edit<'a>>, records: Vec<&'a [u8]> },
}

/// Replaces some of what the stranger sends in one turn.
#[derive(Arbitrary)]
struct Edit<'a> {
    turn: u8,
    at: u8,
    cut: u8,
    bytes: &'a [u8],
}

/// The victim must take nobody for the stranger, and read nothing but what the stranger wrote.
pub fn noise(input: &[u8]) {
    let victim = |socket, dialed| NODES[0].1.clone().shake_hands(socket, dialed);
    match Attack::arbitrary_take_rest(Unstructured::new(input)) {
        Ok(Attack::Babble { victim_dials, bytes }) => {
            let socket = Puppet::default();
            socket.ends().incoming.extend(bytes.chunks(64).map(<[u8]>::to_vec).chain([Vec::new()]));
            assert!(victim(socket, victim_dials).now_or_never().expect("the socket has ended").is_err());
        }
        Ok(Attack::Boast(proof)) => {
            assert_ne!(proven(proof, &[9; 32]), Some(NODES[1].0.public().to_peer_id()))
        }
        Ok(Attack::Meddle { victim_dials, piece, edits, records }) => {
            let ([near, far], said) = ([Puppet::default(), Puppet::default()], records.concat());
            let listen = async {
                let (remote, mut secured) = victim(near.clone(), victim_dials).await?;
                assert_eq!(remote, NODES[1].0.public().to_peer_id());
                let (mut unheard, mut bytes) = (&said[..], [0; 64]);
                while let read @ 1.. = secured.read(&mut bytes).await? {
                    unheard = unheard.strip_prefix(&bytes[..read]).expect("it reads what was written");
                }
                io::Result::Ok(())
            };
            let speak = async {
                let (_, mut secured) = NODES[1].1.clone().shake_hands(far.clone(), !victim_dials).await?;
                for record in &records {
                    _ = secured.write(record).await?;
                }
                secured.close().await
            };
            let (mut listen, mut speak) = (pin!(listen.fuse()), pin!(speak.fuse()));
            for turn in 0..4 {
                (&mut speak).now_or_never();
                let mut bytes = std::mem::take(&mut far.ends().written);
                for edit in edits.iter().filter(|edit| edit.turn % 4 == turn) {
                    let at = bytes.len().min(edit.at.into());
                    bytes.splice(at..bytes.len().min(at + usize::from(edit.cut)), edit.bytes.to_vec());
                }
                near.ends().incoming.extend(bytes.chunks(usize::from(piece) + 1).map(<[u8]>::to_vec));
                (&mut listen).now_or_never();
                let answer = std::mem::take(&mut near.ends().written);
                far.ends().incoming.extend((!answer.is_empty()).then_some(answer));
            }
        }
        Err(_) => {}
    }
}
