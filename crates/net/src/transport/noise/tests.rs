use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::maybe_done;
use futures::{AsyncRead, AsyncReadExt};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::transport::puppet::{Puppet, Sleeper};

fn node() -> (Noise, PeerId) {
    let keys = Keypair::generate_ed25519();
    (Noise::new(&keys), keys.public().to_peer_id())
}

/// Runs both sides, and returns what each came to. `carry` may change what passes between them.
fn meet<T, F: Future<Output = io::Result<T>>>(
    side: impl Fn(Puppet, bool) -> F,
    mut carry: impl FnMut(Vec<u8>) -> Vec<u8>,
) -> [Option<T>; 2] {
    let sockets = [Puppet::default(), Puppet::default()];
    let mut sides = [0, 1].map(|n| Box::pin(maybe_done(side(sockets[n].clone(), n == 0))));
    for n in [0, 1].repeat(4) {
        (&mut sides[n]).now_or_never();
        let written = std::mem::take(&mut sockets[n].ends().written);
        if !written.is_empty() {
            sockets[1 - n].ends().incoming.extend(carry(written).chunks(7).map(<[u8]>::to_vec));
        }
    }
    sides.map(|mut side| side.as_mut().take_output()?.ok())
}

#[test]
fn a_proof_holds_for_its_own_static_key_only() {
    let keys = Keypair::generate_ed25519();
    let (noise, other) = (Noise::new(&keys), Noise::new(&keys));
    assert_eq!(proven(&noise.proof, &noise.secret.public), Some(keys.public().to_peer_id()));
    assert_eq!(proven(&noise.proof, &other.secret.public), None);
    assert_eq!(proven(&[], &noise.secret.public), None);
}

#[test]
fn a_borrowed_proof_fools_neither_side() {
    let (honest, thief) = (node().0, Noise { proof: node().0.proof, ..node().0 });
    for thief_dials in [true, false] {
        let noise = |dialed| if dialed == thief_dials { thief.clone() } else { honest.clone() };
        let met = meet(|socket, dialed| noise(dialed).shake_hands(socket, dialed), |bytes| bytes);
        assert_eq!(met.map(|side| side.is_some()), [thief_dials, !thief_dials]);
    }
}

#[test]
fn sides_meet_only_with_the_same_prologue() {
    let with = |prologue: &str| node().0.with_prologue(prologue.into());
    for (dialer, listener) in [("key", "key"), ("key", "other"), ("", "key"), ("key", "")] {
        let noise = |dialed| with(if dialed { dialer } else { listener });
        let met = meet(|socket, dialed| noise(dialed).shake_hands(socket, dialed), |bytes| bytes);
        assert_eq!(met.map(|side| side.is_some()), [dialer == listener; 2]);
    }
}

/// `snow` is handed the static key in the ephemeral one's place, and trusted to replace it.
#[test]
fn every_handshake_has_new_ephemeral_keys() {
    let noise = node().0;
    let mut keys = std::collections::HashSet::from([noise.secret.public.to_vec()]);
    for _ in 0..2 {
        let mut messages = Vec::new();
        let overhear = |bytes: Vec<u8>| {
            messages.push(bytes.clone());
            bytes
        };
        meet(|socket, dialed| noise.clone().shake_hands(socket, dialed), overhear);
        keys.extend(messages[..2].iter().map(|message| message[2..34].to_vec()));
    }
    assert_eq!(keys.len(), 5);
}

/// `snow` plays the listener. Its ciphers are ring's, and its nonces its own.
#[test]
fn records_are_in_aes_gcm_only_if_both_sides_offer_it() {
    use snow::params::CipherChoice::{AESGCM, ChaChaPoly};
    use snow::resolvers::{CryptoResolver, RingResolver};

    for offers in [[true, true], [true, false], [false, true], [false, false]] {
        let [dialer, listener] = offers.map(|has_aes| Noise::offering(&Keypair::generate_ed25519(), has_aes));
        let (socket, mut state) = (Puppet::default(), listener.begin(false).unwrap());
        let written = || std::mem::take(&mut socket.ends().written);
        let mut handshake = Box::pin(dialer.shake_hands(socket.clone(), true));
        assert!((&mut handshake).now_or_never().is_none());
        read(&mut state, &written()[2..]).unwrap();
        socket.ends().incoming.push_back(write(&mut state, &listener.proof).unwrap());
        let (_, mut secured) = handshake.now_or_never().unwrap().unwrap();
        read(&mut state, &written()[2..]).unwrap();

        let mut cipher =
            RingResolver.resolve_cipher(if offers == [true; 2] { &AESGCM } else { &ChaChaPoly }).unwrap();
        cipher.set(&state.dangerously_get_raw_split().0);
        for nonce in 0..2 {
            secured.write_all(b"rows").now_or_never().unwrap().unwrap();
            secured.flush().now_or_never();
            let mut plain = [0; 4];
            assert_eq!((cipher.decrypt(nonce, &[], &written()[2..], &mut plain), &plain), (Ok(4), b"rows"));
        }
    }
}

#[test]
fn a_point_of_low_order_gets_no_answer() {
    // The base point is 9.
    for (u, is_answered) in [(0, false), (1, false), (9, true)] {
        let socket = Puppet::default();
        socket.ends().incoming.push_back([&[0, 32, u][..], &[0; 31]].concat());
        let has_failed = node().0.shake_hands(socket.clone(), false).now_or_never().is_some();
        assert_eq!((has_failed, socket.ends().written.is_empty()), (!is_answered, !is_answered));
    }
}

#[test]
fn empty_records_cannot_keep_the_thread() {
    let noise = node().0;
    let side = |socket: Puppet, dialed| {
        noise.clone().shake_hands(socket.clone(), dialed).map(|met| Ok((met?.1, socket)))
    };
    let [(mut sender, from), (mut receiver, to)] = meet(side, |bytes| bytes).map(Option::unwrap);
    for plain in [&b""[..], b"", b"!"] {
        sender.write(plain).now_or_never().unwrap().unwrap();
    }
    sender.flush().now_or_never();
    to.ends().incoming.push_back(from.ends().written.clone());

    let (sleeper, waker) = Sleeper::with_waker();
    let mut read = || Pin::new(&mut receiver).poll_read(&mut Context::from_waker(&waker), &mut [0]);
    assert!((0..2).all(|_| read().is_pending() && sleeper.was_woken()));
    assert!(matches!(read(), Poll::Ready(Ok(1))));
}

#[test]
fn a_long_record_is_refused_in_a_handshake_and_counted_afterwards() {
    let (socket, unfinished) = (Puppet::default(), vec![0xff; 60_000]);
    socket.ends().incoming.push_back(unfinished.clone());
    assert!(matches!(node().0.shake_hands(socket, false).now_or_never(), Some(Err(_))));

    let (noise, budget) = (node().0, crate::budget::Budget::new(100_000));
    let side = |socket: Puppet, dialed| {
        noise.clone().shake_hands(socket.clone(), dialed).map(|met| Ok((met?.1, socket)))
    };
    let mut counted = meet(side, |bytes| bytes).map(Option::unwrap).map(|(secured, socket)| {
        socket.ends().incoming.push_back(unfinished.clone());
        secured.counted_in(budget.share(Default::default()))
    });
    let has_failed = counted.each_mut().map(|secured| secured.read(&mut [0]).now_or_never().is_some());
    assert_eq!(has_failed, [false, true]);
}

#[test]
fn whatever_is_changed_on_the_way_is_never_believed() {
    let (nodes, mut rng) = ([node(), node()], StdRng::seed_from_u64(1));
    let greet = async |socket, dialed: bool| {
        let (remote, mut secured) = nodes[usize::from(dialed)].0.clone().shake_hands(socket, dialed).await?;
        secured.write_all(b"hello").await?;
        secured.flush().await?;
        let mut heard = [0; 5];
        secured.read_exact(&mut heard).await?;
        assert_eq!((remote, &heard), (nodes[usize::from(!dialed)].1, b"hello"));
        Ok(())
    };
    assert_eq!(meet(greet, |bytes| bytes), [Some(()); 2]);
    for _ in 0..2000 {
        let (mut turns, victim) = (0.., rng.random_range(0..4));
        let tamper = |mut bytes: Vec<u8>| {
            let at = rng.random_range(0..bytes.len());
            match (turns.next() == Some(victim)).then(|| rng.random_range(0..4)) {
                None => {}
                Some(0) => bytes[at] ^= 1 << rng.random_range(0..8),
                Some(1) => bytes.truncate(at),
                Some(2) => bytes[..2].copy_from_slice(&(at as u16 / 8).to_be_bytes()),
                Some(_) => bytes = [0, at as u8].into_iter().chain((0..at).map(|_| rng.random())).collect(),
            }
            bytes
        };
        assert_ne!(meet(greet, tamper), [Some(()); 2]);
    }
}
