//! Runs a task up to its first output, whether or not its caller is reading.
//!
//! Until then its session has a place in the [line](crate::turns) that others wait behind. A stream is polled only as fast as it is read,
//! so a caller who paused would keep that place.

use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

use futures::channel::mpsc;
use futures::{FutureExt, SinkExt, Stream, StreamExt, stream};
use tokio_util::sync::CancellationToken;

use super::batch::{Step, Task};

/// With so many unread notices, which take far longer than a connection may be silent, it waits for its reader after all.
const MOST_UNREAD: usize = 1024;

/// The same steps. Dropping them drops the task at once, as it would without this.
pub fn head_start<T: Send + 'static>(task: Task<T>) -> Task<T> {
    // Tasks take their places in the line, and their duties, in the order of their starts.
    let mut task = task.peekable();
    tokio::task::unconstrained(Pin::new(&mut task).peek()).now_or_never();
    let (task, (mut early, received)) = (Arc::new(Mutex::new(task)), mpsc::channel(MOST_UNREAD));
    let (lent, dropped) = (Arc::downgrade(&task), CancellationToken::new());
    let mut steps = stream::poll_fn(move |cx| lent.upgrade().map_or(Poll::Ready(None), |it| poll(&it, cx)));
    tokio::spawn(dropped.clone().run_until_cancelled_owned(async move {
        while let Some(step) = steps.next().await {
            let is_notice = matches!(step, Ok(Step::Notice(_)));
            if early.send(step).await.is_err() || !is_notice {
                break;
            }
        }
    }));
    let guard = dropped.drop_guard();
    let rest = stream::poll_fn(move |cx| {
        let _until_dropped = &guard;
        poll(&task, cx)
    });
    received.chain(rest).boxed()
}

fn poll<S: Stream + Unpin>(task: &Mutex<S>, cx: &mut Context<'_>) -> Poll<Option<S::Item>> {
    task.lock().expect("a task does not panic").poll_next_unpin(cx)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::Duration;

    use serde_json::Value;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_unread_task_gets_as_far_as_its_first_output_and_ends_with_its_reader() {
        let taken = Arc::new(AtomicUsize::new(0));
        let start = || {
            let steps = [Step::Notice(Value::Null), Step::Output(1), Step::Output(2)].map(Ok);
            let taken = taken.clone();
            head_start(stream::iter(steps).inspect(move |_| _ = taken.fetch_add(1, Relaxed)).boxed())
        };
        let unread = start();
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(taken.load(Relaxed), 2);
        let outputs = unread.map(|step| if let Ok(Step::Output(it)) = step { it } else { 0 });
        assert_eq!(outputs.collect::<Vec<_>>().await, [0, 1, 2]);

        drop(start());
        assert_eq!(Arc::strong_count(&taken), 1);
    }
}
