//! What a node keeps of those who have called it. It has a process of its own, so that all allocations can be counted.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering};

use relay_model::{Model, ModelSpec};
use relay_net::{About, NodeOptions, Peer, PeerOptions};
use relay_protocol::{Contact, Holding, Span};

static HELD: AtomicIsize = AtomicIsize::new(0);

#[global_allocator]
static ALLOCATOR: Counting = Counting;

struct Counting;

// SAFETY: it passes each call on to the system's allocator, unchanged.
#[allow(unsafe_code, reason = "nothing else can count what libraries hold")]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.fetch_add(layout.size() as isize, Ordering::Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, memory: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size() as isize, Ordering::Relaxed);
        unsafe { System.dealloc(memory, layout) }
    }
}

/// The least that is held in between so many calls, each by a new identity. Whatever is still being freed adds to it.
async fn least_held(peer: &Contact, calls: usize) -> isize {
    let mut least = isize::MAX;
    for _ in 0..calls {
        About::ask(peer, None).await.unwrap();
        least = least.min(HELD.load(Ordering::Relaxed));
    }
    least
}

#[tokio::test]
async fn callers_that_have_gone_leave_nothing_behind() {
    const CALLERS: usize = 3000;
    let node = NodeOptions::new(Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap()), Vec::new());
    let peer = Peer::start(PeerOptions::new(node, Holding::Pinned(Span::new(0, 8)))).await.unwrap();
    let contact = &peer.address().0;

    least_held(contact, 100).await;
    let before = least_held(contact, 200).await;
    least_held(contact, CALLERS).await;
    let each = (least_held(contact, 200).await - before) / CALLERS as isize;
    assert!(each < 50, "each caller left {each} bytes");
}
