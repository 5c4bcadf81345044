//! Ends a spare request that must give way while its caller is not reading.
//!
//! A session looks at what it is told only while it is polled. One that does not is dropped from outside, with all of its request.

use std::sync::{Arc, Mutex};

use futures::stream::{self, BoxStream};
use futures::task::AtomicWaker;
use futures::{Stream, StreamExt};
use tokio_util::sync::CancellationToken;

use crate::error::ApiError;
use crate::turns;

/// The same `steps`, until they are `evicted`. They are then dropped at once, and their reader gets an error when it comes back.
pub fn evictable<T: Send + 'static>(
    steps: impl Stream<Item = Result<T, ApiError>> + Send + 'static,
    evicted: CancellationToken,
) -> BoxStream<'static, Result<T, ApiError>> {
    let slot = Arc::new(Mutex::new(steps.boxed()));
    let (lent, guard) = (Arc::downgrade(&slot), evicted.clone().drop_guard());
    let reader = Arc::new(AtomicWaker::new());
    let to_wake = reader.clone();
    tokio::spawn(async move {
        evicted.cancelled().await;
        if let Some(slot) = lent.upgrade() {
            *slot.lock().expect("a task does not panic") = stream::iter([Err(turns::gave_way())]).boxed();
            to_wake.wake();
        }
    });
    stream::poll_fn(move |cx| {
        let _ends_the_watch = &guard;
        reader.register(cx.waker());
        slot.lock().expect("a task does not panic").poll_next_unpin(cx)
    })
    .boxed()
}
