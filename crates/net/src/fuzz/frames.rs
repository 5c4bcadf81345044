use std::task::{Context, Poll, Waker};

use crate::wire::{Frame, Inbox, Outbox};

/// A stream of frames, read in pieces whose size is the first byte. If that is even, the rest is one frame,
/// and is given its length. Whatever is decoded must survive being sent on.
pub fn frames(input: &[u8]) {
    let Some((&piece, rest)) = input.split_first() else { return };
    let length = (rest.len() as u32).to_le_bytes();
    let stream = [if piece.is_multiple_of(2) { &length[..] } else { &[] }, rest].concat();
    let frames = read(&stream, usize::from(piece) + 1);
    for frame in &frames {
        if let Frame::Message(message) = frame {
            message.kind();
            message.wire_bytes(1 << 30);
        }
    }
    let sent = write(&frames);
    assert_eq!(write(&read(&sent, 256)), sent);
}

fn read(mut stream: &[u8], piece: usize) -> Vec<Frame> {
    let (mut inbox, cx, scratch) = (Inbox::default(), &mut Context::from_waker(Waker::noop()), &mut [0; 256]);
    let next = || match inbox.poll_frame(cx, &mut stream, &mut scratch[..piece]) {
        Poll::Ready(frame) => frame.ok(),
        Poll::Pending => unreachable!("a slice is always ready"),
    };
    std::iter::from_fn(next).filter(|frame| !matches!(frame, Frame::Unknown)).collect()
}

fn write(frames: &[Frame]) -> Vec<u8> {
    let (mut outbox, mut stream) = (Outbox::default(), Vec::new());
    for frame in frames {
        outbox.push(frame, None).expect("what came in fits");
    }
    assert!(outbox.poll_write(&mut Context::from_waker(Waker::noop()), &mut stream, None).is_ready());
    stream
}
