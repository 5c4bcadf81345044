use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use relay_protocol::SourceIp;

use super::*;
use crate::budget::Budget;
use crate::transport::MOST_HELD_BYTES;
use crate::transport::puppet::Sleeper;

/// One that has a stream, and a socket that takes nothing.
fn backpressured() -> Session {
    let mut session = Session::new(false);
    session.receive(&header(CREDIT, SYN, 1, 0)).unwrap();
    assert!(session.write(1, &[0; FULL], Waker::noop()).is_ready());
    session
}

#[test]
fn a_sender_cannot_make_it_hold_more_than_its_limits() {
    let mut flooded = Session::new(false);
    flooded.receive(&header(DATA, SYN, 1, FIRST_WINDOW)).unwrap();
    flooded.receive(&vec![0; FIRST_WINDOW as usize]).unwrap();
    assert!(flooded.receive(&[&header(DATA, 0, 1, 1)[..], &[0]].concat()).is_err());

    let mut crowded = Session::new(false);
    (0..1000).for_each(|n| crowded.receive(&header(CREDIT, SYN, 2 * n + 1, 0)).unwrap());
    assert_eq!(crowded.inbound.len(), MOST_STREAMS);

    let mut pinged = Session::new(false);
    assert!((0..MOST_UNSENT).any(|_| pinged.receive(&header(PING, SYN, 0, 0)).is_err()));
}

#[test]
fn a_huge_frame_is_refused_by_its_header_alone() {
    assert!(Session::new(false).receive(&header(DATA, 0, 1, 2 << 20)).is_err());
}

#[test]
fn the_session_id_names_no_stream() {
    assert!(Session::new(true).receive(&header(CREDIT, SYN, 0, 0)).is_err());
}

#[test]
fn a_half_closed_stream_takes_credit_and_no_data() {
    let mut session = Session::new(false);
    session.receive(&[header(DATA, SYN | FIN, 1, 0), header(CREDIT, 0, 1, 1)].concat()).unwrap();
    assert_eq!(session.read(1, &mut [0], Waker::noop()), Poll::Ready(0));
    assert!(matches!(session.write(1, &[0], Waker::noop()), Poll::Ready(Ok(1))));
    assert!(session.receive(&[&header(DATA, 0, 1, 1)[..], &[0]].concat()).is_err());
}

#[test]
fn a_reset_wakes_a_writer_that_waits_for_the_socket() {
    let (mut session, (sleeper, waker)) = (backpressured(), Sleeper::with_waker());
    assert!(session.write(1, &[0], &waker).is_pending());
    session.receive(&header(CREDIT, RST, 1, 0)).unwrap();
    assert!(sleeper.was_woken());
    assert!(matches!(session.write(1, &[0], &waker), Poll::Ready(Err(_))));
}

#[test]
fn a_drained_socket_wakes_its_writers() {
    let (mut session, (sleeper, waker)) = (backpressured(), Sleeper::with_waker());
    assert!(session.write(1, &[0], &waker).is_pending());
    session.unsent = Queue::default();
    session.on_sent();
    assert!(sleeper.was_woken());
}

#[test]
fn a_released_stream_leaves_no_waker_behind() {
    let (mut session, (sleeper, waker)) = (backpressured(), Sleeper::with_waker());
    assert!(session.write(1, &[0], &waker).is_pending());
    session.release(1);
    drop(waker);
    assert_eq!(Arc::strong_count(&sleeper), 1);
}

/// Mostly well-formed, so that a session lives long enough to reach its limits.
fn hostile_frame(rng: &mut StdRng, session: &Session) -> Vec<u8> {
    let id = rng.random_range(0..12);
    let is_new = id % 2 == 1 && !session.streams.contains_key(&id);
    let flags = if is_new { SYN } else { [FIN, RST, ACK].get(rng.random_range(0..40)).map_or(0, |&f| f) };
    let kind = *[DATA, DATA, CREDIT, PING].choose(rng).unwrap();
    let number = rng.random::<u32>() >> rng.random_range(if kind == DATA { 15 } else { 0 }..32);
    let mut frame = header(kind, flags, id, number).to_vec();
    if rng.random_ratio(1, 100) {
        frame[rng.random_range(0..HEADER_BYTES)] = rng.random();
    }
    frame.resize(HEADER_BYTES + if kind == DATA { number as usize } else { 0 }, 0);
    frame
}

#[test]
fn hostile_frames_neither_panic_nor_break_the_bounds() {
    let (mut rng, mut buffer, mut has_grown) = (StdRng::seed_from_u64(1), vec![0; 1 << 18], false);
    for _ in 0..2000 {
        let (mut session, mut held) = (Session::new(false), Vec::new());
        for _ in 0..500 {
            let frame = hostile_frame(&mut rng, &session);
            let (start, rest) = frame.split_at(rng.random_range(0..frame.len()));
            if session.receive(start).and_then(|()| session.receive(rest)).is_err() {
                break;
            }
            held.extend(session.inbound.pop_front());
            let bytes = &mut buffer[..1 << rng.random_range(0..=18)];
            match (rng.random_range(0..16), held.choose(&mut rng).copied()) {
                (0, _) => held.push(session.open().unwrap()),
                (1, _) => session.unsent = Queue::default(),
                (2, Some(id)) => session.close(id),
                (3, Some(id)) => {
                    held.retain(|&other| other != id);
                    session.release(id);
                }
                (4..8, Some(id)) => _ = session.write(id, bytes, Waker::noop()),
                (_, Some(id)) => _ = session.read(id, bytes, Waker::noop()),
                (_, None) => {}
            }
            let streams = || session.streams.values();
            assert!(streams().all(|stream| stream.unread.len() <= stream.window as usize));
            assert_eq!(streams().map(|stream| stream.window - FIRST_WINDOW).sum::<u32>(), session.growth);
            assert!(session.growth <= MOST_GROWTH && session.partial.len() < HEADER_BYTES + MOST_FRAME);
            has_grown |= session.growth > 0;
        }
    }
    assert!(has_grown);
}

fn counted(budget: &Budget, source: u64) -> Session {
    Session::new(false).counted_in(budget.share(SourceIp(source)))
}

fn is_evicted(session: &mut Session) -> bool {
    session.poll_evicted(&Context::from_waker(Waker::noop())).is_ready()
}

#[test]
fn many_connections_together_cannot_pile_up_what_each_could() {
    let (budget, body) = (Budget::new(MOST_HELD_BYTES), vec![0; FIRST_WINDOW as usize]);
    let stuff = |session: &mut Session| {
        (0..64).try_for_each(|nth| {
            session.receive(&[&header(DATA, SYN, 2 * nth + 1, FIRST_WINDOW)[..], &body].concat())
        })
    };
    let mut greedy: Vec<_> = (0..17).map(|_| counted(&budget, 1)).collect();
    assert!(greedy[..15].iter_mut().all(|session| stuff(session).is_ok() && !is_evicted(session)));
    greedy[15..].iter_mut().for_each(|session| drop(stuff(session)));
    let held = |sessions: &mut [Session]| -> usize {
        sessions.iter_mut().for_each(|session| _ = is_evicted(session));
        sessions.iter().flat_map(|session| session.streams.values()).map(|stream| stream.unread.held()).sum()
    };
    assert!(held(&mut greedy) <= 256 << 20);

    // Another address gets its room, though it comes last.
    let mut modest = counted(&budget, 2);
    assert!(stuff(&mut modest).is_ok() && !is_evicted(&mut modest));
    assert!(held(&mut greedy) <= 240 << 20);
}

#[test]
fn whatever_a_session_holds_is_counted_however_little_it_is() {
    let ways: [&dyn Fn(u32) -> Vec<u8>; 3] = [
        &|nth| header(CREDIT, SYN, 2 * nth + 1, 0).to_vec(),
        &|_| header(PING, SYN, 0, 0).repeat(100),
        &|nth| if nth == 0 { header(DATA, 0, 1, 1 << 20).to_vec() } else { vec![0; 1200] },
    ];
    for way in ways {
        let mut session = counted(&Budget::new(32 << 10), 1);
        assert!((0..32).any(|nth| session.receive(&way(nth)).is_err()));
    }
}

#[test]
fn one_byte_does_not_keep_the_memory_of_a_large_frame() {
    let mut session = Session::new(false);
    session.receive(&[&header(DATA, 0, 99, 1 << 20)[..], &vec![0; (1 << 20) + 1]].concat()).unwrap();
    assert!(session.partial.held() < 100);
}

#[test]
fn a_session_that_must_make_way_loses_only_the_streams_that_nobody_reads() {
    let (budget, body) = (Budget::new(2 << 20), vec![7; 200_000]);
    let data = |flags, id, body: &[u8]| [&header(DATA, flags, id, body.len() as u32)[..], body].concat();
    let mut guest = counted(&budget, 1);
    guest.receive(&data(SYN, 1, b"before")).unwrap();
    (1..8).for_each(|nth| guest.receive(&data(SYN, 2 * nth + 1, &body)).unwrap());
    let mut other = budget.share(SourceIp(2));
    other.set(1 << 20);
    assert!(!is_evicted(&mut guest) && !other.is_evicted());
    assert!(guest.streams.values().map(|stream| stream.unread.held()).sum::<usize>() < 100);
    assert!(guest.unsent.chunks(HEADER_BYTES).any(|frame| frame == header(DATA, RST, 3, 0)));

    // A stream that has lost bytes never gives later ones.
    guest.receive(&[data(0, 3, b"late"), data(0, 1, b", after")].concat()).unwrap();
    let mut out = [0; 64];
    assert_eq!(guest.read(3, &mut out, Waker::noop()), Poll::Ready(0));
    assert_eq!(guest.read(1, &mut out, Waker::noop()), Poll::Ready(13));
    assert!(out.starts_with(b"before, after"));

    // It is counted again, so with nothing more to give up it ends.
    other.set(2 << 20);
    assert!(other.is_evicted());
    assert!((8..200).any(|nth| guest.receive(&data(SYN, 2 * nth + 1, b"")).is_err()));
}
