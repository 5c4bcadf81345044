//! Coded frames, from an outbox to an inbox.

use std::task::{Context, Poll, Waker};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use relay_protocol::{MAX_FRAME_BYTES, Message};

use super::{Frame, Hello, Inbox, Outbox, coding};
use crate::transport::stranger::rows_of;

fn written(frame: &Frame, codes: bool) -> Vec<u8> {
    let (mut outbox, mut bytes) = (Outbox::default(), Vec::new());
    outbox.codes = codes;
    outbox.push(frame, None).unwrap();
    assert!(outbox.poll_write(&mut Context::from_waker(Waker::noop()), &mut bytes, None).is_ready());
    bytes
}

fn read(mut bytes: &[u8]) -> std::io::Result<Frame> {
    match Inbox::default().poll_frame(&mut Context::from_waker(Waker::noop()), &mut bytes, &mut [0; 4096]) {
        Poll::Ready(frame) => frame,
        Poll::Pending => unreachable!("a slice is always ready"),
    }
}

fn framed(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

/// The body of a coded frame that stands for `body`.
fn coded(body: &[u8]) -> Vec<u8> {
    coding::code(body, vec![7]).unwrap()
}

#[test]
fn rows_shrink_by_a_sixth_and_keep_every_bit_wherever_they_begin_and_end() {
    // A larger start takes one more byte, before the values.
    for (start, values) in [(0, 8192), (200, 8192), (0, 8191), (200, 100_000)] {
        let frame = Frame::Message(rows_of(start, values));
        let [plain, coded] = [false, true].map(|codes| written(&frame, codes));
        assert!(6 * coded.len() < 5 * plain.len(), "{} of {}", coded.len(), plain.len());
        assert_eq!(written(&read(&coded).unwrap(), false), plain);
    }
}

#[test]
fn what_would_not_shrink_goes_as_it_is_and_so_do_token_ids_and_filler() {
    let noise = Vec::from_iter((0..=u8::MAX).flat_map(|byte| [byte; 2]));
    assert_eq!(coding::code(&noise, Vec::new()), None);
    for message in [rows_of(0, 1), Message::Filler(vec![0; 10_000])] {
        let frame = Frame::Message(message);
        assert_eq!(written(&frame, true), written(&frame, false));
    }
}

#[test]
fn the_gain_is_that_of_the_latest_frames() {
    let (mut outbox, frame) = (Outbox::default(), Frame::Message(rows_of(0, 8192)));
    let gain = written(&frame, false).len() as f32 / written(&frame, true).len() as f32;
    assert_eq!(outbox.take_coding_gain(), 1.0);
    for (codes, expected) in [(true, gain), (false, 1.0)] {
        outbox.codes = codes;
        let gains = (0..10).map(|_| outbox.push(&frame, None).map(|_| outbox.take_coding_gain()).unwrap());
        assert!((gains.fold(0.0, |_, gain| gain) - expected).abs() < 0.01);
    }
}

#[test]
fn an_earlier_build_s_hello_asks_for_no_coded_frames() {
    let Frame::Hello(hello) = read(&framed(&[0, 0, 0, 0])).unwrap() else { panic!() };
    assert!(matches!(*hello, Hello { reads_coded: false, .. }));
}

#[test]
fn a_frame_is_refused_if_it_is_coded_twice_or_stands_for_too_many_bytes() {
    let filler = |bytes| postcard::to_stdvec(&Frame::Message(Message::Filler(vec![0; bytes]))).unwrap();
    let error = |body: Vec<u8>| read(&framed(&body)).unwrap_err().to_string();
    assert!(read(&framed(&coded(&filler(10_000)))).is_ok());
    assert!(error(coded(&coded(&filler(10_000)))).contains("coded twice"));
    assert!(error(coded(&filler(MAX_FRAME_BYTES))).contains("exceeds the limit"));
}

#[test]
fn a_coded_frame_that_is_cut_short_is_refused_and_damage_never_doubles_it() {
    let (frame, mut rng) = (written(&Frame::Message(rows_of(0, 500)), true), StdRng::seed_from_u64(1));
    let body = &frame[5..];
    assert!(coding::restore(body).is_some());
    assert!((0..body.len()).all(|end| coding::restore(&body[..end]).is_none()));
    for _ in 0..5000 {
        let mut damaged = body.to_vec();
        damaged[rng.random_range(0..body.len())] = rng.random();
        assert!(coding::restore(&damaged).is_none_or(|bytes| bytes.len() < 2 * body.len()));
    }
}
