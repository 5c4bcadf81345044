//! Charges a stream for what it keeps of its answer.
//!
//! It waits for room as any answer does (see [`growth`](crate::growth)). But it goes on only as fast as it is read, and
//! others may be waiting for it. So one whose caller has kept it waiting for long makes way for them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use futures::{StreamExt, stream};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::Answer;
use crate::growth::Share;
use crate::socket::WRITE_TIMEOUT;

#[derive(Clone)]
pub struct StreamShare(Arc<Mutex<Kept>>);

struct Kept {
    share: Share,
    by_choice: Vec<usize>,
}

impl StreamShare {
    pub fn new(share: Share, choices: usize) -> StreamShare {
        StreamShare(Arc::new(Mutex::new(Kept { share, by_choice: vec![0; choices] })))
    }

    pub async fn bytes(&self) -> usize {
        self.0.lock().await.share.bytes()
    }

    /// Waits until there is room for `more` of a choice.
    pub async fn grow(&self, choice: usize, more: usize) {
        let mut kept = self.0.lock().await;
        kept.share.grow(more).await;
        kept.by_choice[choice] += more;
    }

    /// Nothing of this choice is kept any more.
    pub async fn release(&self, choice: usize) {
        let Kept { share, by_choice } = &mut *self.0.lock().await;
        share.shrink(std::mem::take(&mut by_choice[choice]));
    }

    /// The same `body`, which holds the share until its end. It goes out in pieces, so that it can be broken off.
    pub fn hold_during(self, body: Body) -> Body {
        let state = (self, body.into_data_stream(), Bytes::new(), Duration::ZERO, Instant::now());
        Body::from_stream(stream::try_unfold(state, async |(share, mut events, mut rest, waited, since)| {
            let waited = waited + since.elapsed();
            // If it is locked, it is waiting for room itself.
            if waited >= WRITE_TIMEOUT && share.0.try_lock().is_ok_and(|kept| kept.share.is_wanted()) {
                return Err(io::Error::from(io::ErrorKind::TimedOut));
            }
            if rest.is_empty() {
                let Some(event) = events.next().await else { return Ok(None) };
                rest = event.map_err(io::Error::other)?;
            }
            let piece = rest.split_to(rest.len().min(Answer::PIECE_BYTES));
            Ok(Some((piece, (share, events, rest, waited, Instant::now()))))
        }))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::budget::MOST_BYTES_EACH;
    use crate::growth::Growth;

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_is_read_slowly_makes_way_only_for_one_that_waits() {
        let growth = Growth::default();
        let [slow, other] = [(); 2].map(|()| StreamShare::new(growth.admit(usize::MAX).unwrap(), 2));
        slow.grow(0, MOST_BYTES_EACH).await;
        let mut body = slow.hold_during(Body::from(vec![0; 10 * Answer::PIECE_BYTES])).into_data_stream();
        for _ in 0..3 {
            tokio::time::sleep(WRITE_TIMEOUT / 2).await;
            assert!(body.next().await.unwrap().is_ok());
        }

        let mut waiting = Box::pin(other.grow(1, MOST_BYTES_EACH));
        assert!(waiting.as_mut().now_or_never().is_none());
        assert!(body.next().await.unwrap().is_err());
        drop(body);
        assert!(waiting.now_or_never().is_some() && growth.admit(usize::MAX).is_err());
        other.release(1).await;
        assert!(growth.admit(usize::MAX).is_ok());
    }
}
