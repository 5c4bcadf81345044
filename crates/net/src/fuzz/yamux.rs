use std::sync::Arc;
use std::task::Waker;

use arbitrary::Arbitrary;

use super::script;
use crate::transport::puppet::Sleeper;
use crate::transport::yamux::session::{Session, StreamId, header};

/// One input may carry this much, which is enough to grow a window twice or to pass a frame's limit.
const MOST_BYTES: usize = 2 << 20;

static ZEROS: [u8; MOST_BYTES] = [0; MOST_BYTES];

#[derive(Arbitrary)]
enum Act<'a> {
    Babble(&'a [u8]),
    /// The same frame for so many streams, one after the other.
    Frames {
        kind: u8,
        flags: u8,
        id: u8,
        size: Size,
        streams: Option<u8>,
    },
    Accept,
    Open,
    Drain,
    /// These name one of the streams that are held.
    Read(u8, Size),
    Write(u8, Size),
    Close(u8),
    Release(u8),
}

/// Small and large are equally likely.
#[derive(Arbitrary, Clone, Copy)]
struct Size(u8, u8);

impl Size {
    fn get(self) -> u32 {
        u32::from(self.0) << (self.1 % 25)
    }
}

/// A stream, and whether its reader and writer wait.
struct Held {
    id: StreamId,
    waits: [bool; 2],
    tasks: [(Arc<Sleeper>, Waker); 2],
}

impl Held {
    fn new(id: StreamId) -> Held {
        Held { id, waits: [false; 2], tasks: [(); 2].map(|()| Sleeper::with_waker()) }
    }

    fn poll(&mut self, task: usize, is_ready: impl FnOnce(StreamId, &Waker) -> bool) {
        let (sleeper, waker) = &self.tasks[task];
        let (was_woken, is_ready) = (sleeper.was_woken(), is_ready(self.id, waker));
        assert!(was_woken || !is_ready || !self.waits[task], "a task that could go on was left asleep");
        self.waits[task] = !is_ready;
    }
}

/// The other side's frames, between this side's reads and writes. Nobody may miss a wake-up.
pub fn yamux(input: &[u8]) {
    let (mut session, mut held) = (Session::new(input.len().is_multiple_of(2)), Vec::<Held>::new());
    let (mut left, mut buffer) = (MOST_BYTES, Vec::new());
    let mut spend = |bytes: u32| {
        let spent = left.min(bytes as usize);
        left -= spent;
        &ZEROS[..spent]
    };
    for act in script(input) {
        let count = held.len();
        let pick = |number: u8| usize::from(number) % count;
        match act {
            Act::Babble(bytes) => receive(&mut session, bytes),
            Act::Frames { kind, flags, id, size, streams } => {
                for id in (id.into()..).step_by(2).take(streams.map_or(1, usize::from)) {
                    receive(&mut session, &header(kind % 4, flags, id, size.get()));
                    receive(&mut session, spend(if kind.is_multiple_of(4) { size.get() } else { 0 }));
                }
            }
            Act::Accept => held.extend(session.inbound.pop_front().map(Held::new)),
            Act::Open => held.extend(session.open().map(Held::new)),
            Act::Drain => {
                session.unsent = Default::default();
                session.on_sent();
            }
            _ if count == 0 => {}
            Act::Read(stream, size) => {
                let length = (size.get() as usize).clamp(1, 256 << 10);
                buffer.resize(buffer.len().max(length), 0);
                held[pick(stream)]
                    .poll(0, |id, task| session.read(id, &mut buffer[..length], task).is_ready());
            }
            Act::Write(stream, size) => {
                let bytes = &ZEROS[..MOST_BYTES.min(size.get() as usize)];
                held[pick(stream)].poll(1, |id, task| session.write(id, bytes, task).is_ready());
            }
            Act::Close(stream) => {
                // It is the writer who closes.
                held[pick(stream)].waits[1] = false;
                session.close(held[pick(stream)].id);
            }
            Act::Release(stream) => session.release(held.swap_remove(pick(stream)).id),
        }
    }
}

fn receive(session: &mut Session, bytes: &[u8]) {
    if session.ended.is_none()
        && let Err(error) = session.receive(bytes)
    {
        session.end(error.kind());
    }
}
